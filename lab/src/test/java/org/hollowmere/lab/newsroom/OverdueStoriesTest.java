package org.hollowmere.lab.newsroom;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.hollowmere.lab.faults.Log;
import org.hollowmere.lab.machine.SimNetwork;
import org.hollowmere.lab.newsroom.Step.Begin;
import org.hollowmere.lab.newsroom.Step.End;
import org.hollowmere.lab.newsroom.Step.Wait;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What hosts keep past its date, on lines so fast that catching up can overtake a host's own bookkeeping. */
@Tag("slow")
class OverdueStoriesTest {
    private static final Step DONE = new Step.WaitForPeople();
    private static final Step SETTLE = new Wait(60_000);

    @ParameterizedTest
    @ValueSource(ints = {200, 500, 1200})
    void aHostThatMissedARemovalKeepsTheFileOfAWaitingTip(int aloneMillis) throws Exception {
        Log log = play(
                new Step.Tip(0, 1000, 1, 0),
                DONE,
                new Step.Fetch(0, 1),
                DONE,
                SETTLE,
                new Begin(0, new Fault.Kill(1)),
                new Step.Dismiss(0),
                DONE,
                new Step.Skip(33 * 24),
                SETTLE,
                new Begin(1, new Fault.Pause(0)),
                new End(0),
                new Wait(aloneMillis),
                new End(1),
                SETTLE,
                new Begin(0, new Fault.Kill(0)));
        assertThat(log.lines())
                .anyMatch(line -> line.endsWith("sees [tip 0, tip 1]"))
                .anyMatch(line -> line.matches(".* Ben +has the file of tip 0"));
    }

    /** A release is an entry of the roster, and is what makes room on them. */
    @Test
    void hostsThatAreDownToTheirReserveTakeARoster() throws Exception {
        Log log = play(new Begin(0, new Fault.FullDisk(Fault.ALL, 7)), new Step.Renew(30), DONE);
        assertThat(log.lines()).anyMatch(line -> line.contains("Roster 4 is on hosts [1, 2]"));
    }

    @Test
    void aHostThatHearsOfARemovalAfterATipsDateCopiesItBack() throws Exception {
        Log log = play(
                new Step.Tip(0, 1000, 1, 0),
                DONE,
                new Step.Fetch(0, 1),
                DONE,
                SETTLE,
                new Step.Skip(31 * 24 - 1),
                SETTLE,
                new Begin(0, new Fault.Partition(1, true, true, false)),
                new Step.Dismiss(0),
                DONE,
                new Step.Skip(1),
                SETTLE,
                new End(0),
                SETTLE,
                SETTLE,
                new Begin(0, new Fault.Kill(0)));
        assertThat(log.lines()).anyMatch(line -> line.matches(".* Ben +has the file of tip 0"));
    }

    @Test
    void aReplacedHostRevivesNoDeletedTipAfterAPowerCut() throws Exception {
        Log log = play(
                3,
                new Step.Tip(0, 0, 1, 0),
                DONE,
                SETTLE,
                new Begin(0, new Fault.Pause(2)),
                new Step.ChangeHosts(2),
                DONE,
                SETTLE,
                new Begin(1, new Fault.PowerCut(0)),
                new Begin(2, new Fault.PowerCut(1)),
                new End(1),
                new End(2),
                SETTLE,
                new Step.Fetch(0, 1),
                DONE,
                new Step.DeleteThread(0, 0),
                DONE,
                new Step.Dismiss(0),
                DONE,
                new Step.Skip(45 * 24),
                SETTLE);
        assertThat(log.lines()).anyMatch(line -> line.matches(".* Ben +sees .tip 1."));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHostThatIsFullWhenATipIsFetchedErasesItAtItsDate(boolean isDown) throws Exception {
        Log log = play(
                3,
                new Step.Tip(0, 0, 1, 0),
                DONE,
                SETTLE,
                new Begin(0, new Fault.FullDisk(2, 7)),
                isDown ? new Begin(1, new Fault.Kill(2)) : DONE,
                new Step.Fetch(0, 1),
                DONE,
                new Step.Skip(33 * 24),
                SETTLE,
                new Step.Fetch(0, 1),
                DONE,
                new End(1),
                SETTLE,
                SETTLE,
                SETTLE,
                new Step.BackUp(2));
        assertThat(log.lines()).anyMatch(line -> line.endsWith("is backed up, with []"));
    }

    @Test
    void aThirdHostThatTheFolderNeverSawGivesItsOverdueFileAfterALoss() throws Exception {
        Log log = play(
                new Step.Tip(0, 1000, 1, 0),
                DONE,
                new Begin(0, new Fault.Partition(0, false, true, false)),
                new Begin(1, new Fault.Partition(1, false, true, false)),
                new Step.ChangeHosts(0),
                new Wait(1),
                new Begin(2, new Fault.Partition(2, false, true, false)),
                DONE,
                DONE,
                SETTLE,
                new Step.Skip(33 * 24),
                SETTLE,
                new Begin(2, new Fault.Kill(2)),
                new Begin(0, new Fault.EmptyDisk(0)),
                new Begin(1, new Fault.EmptyDisk(1)),
                new Step.Publish(true),
                DONE,
                DONE,
                SETTLE,
                new End(2),
                SETTLE,
                new Begin(2, new Fault.Kill(2)));
        assertThat(log.lines())
                .anyMatch(line -> line.contains("is on hosts [1, 2]. Host 3 has not started"))
                .anyMatch(line -> line.endsWith("has the file of tip 0"));
    }

    private static Log play(Step... steps) throws Exception {
        return play(2, steps);
    }

    private static Log play(int hosts, Step... steps) throws Exception {
        var line = new SimNetwork.Line(Duration.ofMillis(10), 1_000_000);
        Log log = StoryRun.run(new Story(Seeds.of(1), hosts, 2, 1, 30, line, List.of(), List.of(steps)));
        assertThat(log.findings()).as(String.join("\n", log.lines())).isEmpty();
        return log;
    }
}
