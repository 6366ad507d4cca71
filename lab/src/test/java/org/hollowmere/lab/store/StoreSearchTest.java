package org.hollowmere.lab.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import org.hollowmere.lab.faults.Log;
import org.hollowmere.lab.faults.Search;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The store's fault search. docs/lab.md says how to run many seeds, or to see one. */
@org.junit.jupiter.api.Tag("slow")
class StoreSearchTest {
    private static final Search<Step> SEARCH = new Search<>(StoreSearchTest::draw, StoryRun::run);

    private static final List<Step> SPLIT = List.of(
            new Step.CutHost(0, ~0),
            new Step.CutHost(1, ~0),
            new Step.CutClient(0, 0b11),
            new Step.Twin(0, true),
            new Step.Twin(1, true),
            new Step.Wait(120_000),
            new Step.Write(0, 1),
            new Step.Wait(60_000));

    private static final List<Step> OLDER_HALF_CONFIRMS = List.of(
            new Step.CutHost(0, ~0b11),
            new Step.CutHost(1, ~0b11),
            new Step.CutClient(1, ~0b11),
            new Step.Twin(0, true),
            new Step.Twin(1, true),
            new Step.Wait(600_000),
            new Step.Write(1, 1),
            new Step.Write(1, 1),
            new Step.Write(1, 1),
            new Step.Write(1, 1),
            new Step.Wait(60_000));

    /** With a first seed and a count, it searches. With one seed, it prints that story, shrunk if it fails. */
    static void main(String[] arguments) throws Exception {
        long seed = Long.parseLong(arguments[0]);
        var out = new PrintWriter(System.out, true, StandardCharsets.UTF_8);
        if (arguments.length > 1)
            System.exit(Math.min(
                    1,
                    SEARCH.run(
                            seed,
                            Integer.parseInt(arguments[1]),
                            Runtime.getRuntime().availableProcessors(),
                            out)));
        StoryRun.run(seed, SEARCH.shrunk(seed)).lines().forEach(out::println);
    }

    private static List<Step> draw(long seed) {
        return switch (System.getProperty("stories", "")) {
            case "retired-twins" -> RandomStory.drawWithTwinsRetired(seed);
            case "boot-memory" -> RandomStory.drawWithBootMemory(seed);
            case "cramped" -> RandomStory.drawWithCrampedHosts(seed);
            case "no-arbiters" -> RandomStory.drawWithoutArbiters(seed);
            default -> RandomStory.draw(seed);
        };
    }

    @Test
    void aBatchOfStoriesBreaksNoRuleAndTestsEach() throws Exception {
        var checked = new HashSet<String>();
        for (int i = 1; i <= 100; i++) {
            Log log = StoryRun.run(Seeds.of(i), RandomStory.draw(Seeds.of(i)));
            assertThat(log.findings()).as("seed " + Seeds.of(i)).isEmpty();
            checked.addAll(log.counts().keySet());
        }
        assertThat(EnumSet.complementOf(EnumSet.of(Judge.Rule.RUNS, Judge.Rule.WARNED, Judge.Rule.HANDED_OVER)))
                .map(Judge.Rule::name)
                .isSubsetOf(checked);
    }

    @Test
    void norDoStoriesInWhichTwoHostsLackTheRoomToCatchUp() throws Exception {
        var checked = new HashSet<String>();
        for (int i = 1; i <= 40; i++) {
            Log log = StoryRun.run(Seeds.of(i), RandomStory.drawWithCrampedHosts(Seeds.of(i)));
            assertThat(log.findings()).as("seed " + Seeds.of(i)).isEmpty();
            checked.addAll(log.counts().keySet());
        }
        assertThat(checked).contains(Judge.WITH_ARBITER);
    }

    @Test
    void norDoTheyWhereNoHostMayBeAnArbiter() throws Exception {
        for (int i = 41; i <= 56; i++) {
            Log log = StoryRun.run(Seeds.of(i), RandomStory.drawWithoutArbiters(Seeds.of(i)));
            assertThat(log.findings()).as("seed " + Seeds.of(i)).isEmpty();
            assertThat(log.counts()).isNotEmpty().doesNotContainKey(Judge.WITH_ARBITER);
        }
    }

    /** Drawn stories hardly ever come to this, and without it nothing shows that two answers must name each other's runs. */
    @Test
    void aReplacedHostThatStillServesMakesNoReadWithOneThatHasMissedAWrite() throws Exception {
        Step.Wait settle = new Step.Wait(60_000);
        List<Step> steps = List.of(
                new Step.CutHost(0, ~0),
                new Step.Replace(0, false, false),
                settle,
                new Step.CutHost(1, ~0),
                new Step.CutClient(0, 0b11),
                new Step.Write(0, 1),
                settle);
        Log log = StoryRun.run(1, steps);
        assertThat(log.findings()).isEmpty();
        assertThat(log.lines()).anyMatch(line -> line.endsWith("has written [0]: CONFIRMED"));
    }

    /** Two machines that are cut off from their twins cannot tell that from the third host's being down. */
    @Test
    @ExpectedToFail("journal/bugs/split-group-gives-no-warning.md")
    void aReaderOfTwoMachinesThatHaveNotHeardOfTheirTwinsIsWarned() throws Exception {
        assertThat(StoryRun.run(1, SPLIT, false).findings()).isEmpty();
    }

    /** Two old disks forget a replacement or a twin, and open beside the first host. Its successor has served all the while. */
    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void aHostThatTwoOldDisksForgotMakesNoReadUntilAllHaveCaughtUp(boolean isTwin, boolean thirdRestarts)
            throws Exception {
        forgetSuccessor(List.of(isTwin ? new Step.Twin(0, false) : new Step.Replace(0, false, false)), thirdRestarts);
    }

    @Test
    void norDoesOneWhoseClockWasAheadWhenItStarted() throws Exception {
        forgetSuccessor(
                List.of(
                        new Step.Replace(0, false, false),
                        new Step.WrongClock(3, true, 5),
                        new Step.Stop(3, Step.Disk.INTACT),
                        new Step.Start(3),
                        new Step.Wait(60_000),
                        new Step.WrongClock(3, true, 0)),
                false);
    }

    private static void forgetSuccessor(List<Step> succession, boolean thirdRestarts) throws Exception {
        Step.Wait settle = new Step.Wait(120_000);
        var steps = new ArrayList<Step>(List.of(new Step.CutHost(0, ~0)));
        steps.addAll(succession);
        Collections.addAll(
                steps,
                settle,
                new Step.CutHost(3, ~0),
                new Step.Stop(1, Step.Disk.OLD),
                new Step.Stop(2, Step.Disk.OLD),
                new Step.CutHost(0, 0),
                new Step.Start(1),
                new Step.Start(2),
                settle,
                new Step.CutHost(2, 0b11),
                new Step.CutClient(0, 0b1100),
                new Step.Write(0, 1),
                settle,
                new Step.CutHost(3, 0b11),
                settle,
                thirdRestarts ? new Step.Stop(1, Step.Disk.INTACT) : settle);
        Log log = StoryRun.run(1, steps, false);
        assertThat(log.lines()).anyMatch(line -> line.endsWith("has written [0]: CONFIRMED"));
        assertThat(log.findings()).isEmpty();
        assertThat(log.counts())
                .containsKey("reads that ended ALL")
                .doesNotContainKey("losses that the operator had to accept");
    }

    @Test
    void aHostWhoseClockIsBehindTheLastBreakCatchesUp() throws Exception {
        Step.Wait settle = new Step.Wait(60_000);
        List<Step> steps = List.of(
                new Step.Stop(1, Step.Disk.INTACT),
                new Step.Stop(2, Step.Disk.INTACT),
                new Step.Heal(),
                settle,
                new Step.WrongClock(0, true, -5),
                new Step.Stop(0, Step.Disk.INTACT),
                new Step.Start(0),
                settle,
                new Step.CutClient(0, 0b100),
                new Step.Write(0, 1),
                settle);
        Log log = StoryRun.run(1, steps, false);
        assertThat(log.findings()).isEmpty();
        assertThat(log.lines()).anyMatch(line -> line.endsWith("has written [0]: CONFIRMED"));
    }

    @Test
    void aGroupThatHasSplitComesTogetherAgain() throws Exception {
        Log log = StoryRun.run(1, SPLIT);
        assertThat(log.findings()).isEmpty();
        assertThat(log.lines()).anyMatch(line -> line.endsWith("has written [0]: CONFIRMED"));
    }

    /** Reads have lacked what the older twins confirmed after the break that the new twins tell of. */
    @ParameterizedTest
    @ValueSource(longs = {1, 3, 4})
    void whenItsHalvesHaveMetAReaderIsToldOfABreakSinceTheOlderOneConfirmed(long seed) throws Exception {
        var steps = new ArrayList<Step>(OLDER_HALF_CONFIRMS);
        steps.add(new Step.Heal());
        steps.add(new Step.Wait(100_000));
        Log log = StoryRun.run(seed, steps);
        assertThat(log.findings()).isEmpty();
        assertThat(log.counts()).containsKey(Judge.SPLIT_TOLD).doesNotContainKey(Judge.SPLIT_UNTOLD);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 3, 4})
    void alsoIfTheOlderHalfHasRestartedAndServedNobodySince(long seed) throws Exception {
        var steps = new ArrayList<Step>(OLDER_HALF_CONFIRMS);
        steps.add(new Step.HaveBootMemory());
        for (int machine = 0; machine < 2; machine++)
            Collections.addAll(steps, new Step.Stop(machine, Step.Disk.INTACT), new Step.Start(machine));
        Collections.addAll(steps, new Step.Wait(60_000), new Step.Heal(), new Step.Wait(100_000));
        Log log = StoryRun.run(seed, steps);

        assertThat(log.findings()).isEmpty();
        assertThat(log.counts()).containsKey(Judge.SPLIT_TOLD).doesNotContainKey(Judge.SPLIT_UNTOLD);
    }

    /** The older twins confirm records that only they have, and are switched off once they have heard of the new. */
    @ParameterizedTest
    @ValueSource(longs = {1, 3, 4})
    void whenItsHalvesHaveMetTheGroupHasWhatTheOlderOneConfirmed(long seed) throws Exception {
        var steps = new ArrayList<Step>(OLDER_HALF_CONFIRMS);
        steps.add(new Step.RetireTwins());
        Log log = StoryRun.run(seed, steps);

        assertThat(log.findings()).isEmpty();
        assertThat(log.counts()).containsKey(Judge.Rule.HANDED_OVER.name()).doesNotContainKey(Judge.SPLIT_LACKED);
        assertThat(log.counts().get(Judge.RETIRED_TWINS)).isEqualTo(2);
    }

    @Test
    void noDrawnStoryLosesARecordWithATwinThatMayBeSwitchedOff() throws Exception {
        var checked = new HashSet<String>();
        for (int i = 1; i <= 100; i++) {
            List<Step> steps = RandomStory.drawWithTwinsRetired(Seeds.of(i));
            if (steps.stream().noneMatch(Step.Twin.class::isInstance)) continue;

            Log log = StoryRun.run(Seeds.of(i), steps);
            assertThat(log.findings()).as("seed " + Seeds.of(i)).isEmpty();
            checked.addAll(log.counts().keySet());
        }
        assertThat(checked).contains(Judge.Rule.HANDED_OVER.name());
    }

    @Test
    void aSeedGivesTheSameHistoryEveryTime() throws Exception {
        for (int i = 1; i <= 5; i++) {
            List<Step> steps = RandomStory.draw(Seeds.of(i));
            assertThat(StoryRun.run(Seeds.of(i), steps).lines())
                    .hasSizeGreaterThan(15)
                    .isEqualTo(StoryRun.run(Seeds.of(i), steps).lines());
        }
    }
}
