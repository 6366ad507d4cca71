package org.hollowmere.lab.newsroom;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.hollowmere.lab.faults.Log;
import org.hollowmere.lab.newsroom.Step.Begin;
import org.hollowmere.lab.newsroom.Step.End;
import org.hollowmere.lab.newsroom.Step.Wait;
import org.hollowmere.lab.newsroom.machine.SimNetwork;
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

    private static Log play(Step... steps) throws Exception {
        var line = new SimNetwork.Line(Duration.ofMillis(10), 1_000_000);
        Log log = StoryRun.run(new Story(Seeds.of(1), 2, 2, 1, 30, line, List.of(), List.of(steps)));
        assertThat(log.findings()).as(String.join("\n", log.lines())).isEmpty();
        return log;
    }
}
