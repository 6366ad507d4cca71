package org.hollowmere.lab.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.hollowmere.lab.faults.Log;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A host's router restarts on a machine that stays up, while another host is down. */
@Tag("slow")
class RestartTest {
    private static final Step.Wait SETTLE = new Step.Wait(60_000);
    private static final Step THIRD_GOES_DOWN = new Step.Stop(2, Step.Disk.POWER_CUT);

    @Test
    void mailIsConfirmedAndReadWithinFifteenSeconds() throws Exception {
        Log log = run(THIRD_GOES_DOWN, new Step.Stop(1, Step.Disk.INTACT), new Step.Start(1), new Step.Wait(15_000));

        assertThat(linesDuringFaults(log))
                .anyMatch(line -> line.endsWith("has written [0]: CONFIRMED"))
                .anyMatch(line -> line.endsWith("has read [0]: CONFIRMED"));
    }

    @Test
    void soItIsIfBothRestartAgainAndAgain() throws Exception {
        var steps = new ArrayList<Step>(List.of(THIRD_GOES_DOWN));
        for (int millis : List.of(50, 2_000, 20_000)) {
            for (int machine = 0; machine < 2; machine++)
                Collections.addAll(steps, new Step.Stop(machine, Step.Disk.INTACT), new Step.Start(machine));
            steps.add(new Step.Wait(millis));
        }

        assertThat(isLastWriteConfirmed(run(steps.toArray(Step[]::new)))).isTrue();
    }

    /** The host that is down has the only other copy of a record. */
    @ParameterizedTest
    @EnumSource(names = {"OLD", "EMPTY", "FLIPPED_BIT"})
    void butNotIfItsDiskHasLostSomething(Step.Disk disk) throws Exception {
        Log log = run(
                new Step.CutHost(0, ~0),
                new Step.CutClient(0, 0b1),
                new Step.Write(0, 1),
                SETTLE,
                THIRD_GOES_DOWN,
                new Step.Stop(1, disk),
                new Step.CutHost(0, 0),
                new Step.CutClient(0, 0),
                new Step.Start(1),
                SETTLE);

        assertThat(log.lines()).anyMatch(line -> line.endsWith("has written [0]: CONFIRMED"));
        assertThat(isLastWriteConfirmed(log)).isFalse();
    }

    @Test
    void norIfItWasAwayForOverAnHour() throws Exception {
        Log log = run(
                THIRD_GOES_DOWN,
                new Step.Stop(1, Step.Disk.INTACT),
                new Step.Wait(3_700_000),
                new Step.Start(1),
                SETTLE);

        assertThat(isLastWriteConfirmed(log)).isFalse();
    }

    @Test
    @ExpectedToFail("journal/bugs/reboot-beside-a-dead-host.md")
    void mailIsConfirmedAfterARebootToo() throws Exception {
        Log log = run(THIRD_GOES_DOWN, SETTLE, new Step.Stop(1, Step.Disk.POWER_CUT), new Step.Start(1), SETTLE);

        assertThat(isLastWriteConfirmed(log)).isTrue();
    }

    @Test
    void drawnStoriesBreakNoRule() throws Exception {
        for (int i = 1; i <= 100; i++) {
            Log log = StoryRun.run(Seeds.of(i), RandomStory.drawWithBootMemory(Seeds.of(i)));
            assertThat(log.findings()).as("seed " + Seeds.of(i)).isEmpty();
        }
    }

    /** After those steps a client writes a record, and then reads. */
    private static Log run(Step... faults) throws Exception {
        var steps = new ArrayList<Step>(List.of(new Step.HaveBootMemory()));
        Collections.addAll(steps, faults);
        Collections.addAll(steps, new Step.Write(0, 1), SETTLE, new Step.Read(0, false), SETTLE);
        Log log = StoryRun.run(1, steps, false);
        assertThat(log.findings()).isEmpty();
        return log;
    }

    private static List<String> linesDuringFaults(Log log) {
        return log.lines().stream()
                .takeWhile(line -> !line.endsWith("the faults have ended"))
                .toList();
    }

    private static boolean isLastWriteConfirmed(Log log) {
        return linesDuringFaults(log).stream()
                .filter(line -> line.contains("has written"))
                .toList()
                .getLast()
                .endsWith("CONFIRMED");
    }
}
