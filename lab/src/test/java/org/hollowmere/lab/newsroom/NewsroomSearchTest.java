package org.hollowmere.lab.newsroom;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import org.hollowmere.lab.faults.Log;
import org.hollowmere.lab.machine.SimNetwork;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class NewsroomSearchTest {
    @Test
    void aBatchOfStoriesBreaksNoRuleAndTestsEach() throws Exception {
        var checked = new HashSet<String>();
        for (int i = 1; i <= 30; i++) {
            Log log = StoryRun.run(RandomStory.draw(Seeds.of(i)));
            assertThat(log.findings()).as("seed " + Seeds.of(i)).isEmpty();
            checked.addAll(log.counts().keySet());
        }
        Log unfetched = StoryRun.run(tipThatNobodyFetches());
        assertThat(unfetched.findings()).isEmpty();
        checked.addAll(unfetched.counts().keySet());
        // Few stories say that something was not sent, or give a reason that can be checked.
        assertThat(EnumSet.complementOf(EnumSet.of(Rule.NOT_SENT, Rule.REASON)))
                .map(Rule::name)
                .isSubsetOf(checked);
    }

    /** Drawn stories hardly ever leave one until its date. */
    private static Story tipThatNobodyFetches() {
        List<Step> steps = List.of(
                new Step.Tip(0, 0, 1, 0), new Step.WaitForPeople(), new Step.Skip(33 * 24), new Step.Wait(3_600_000));
        return new Story(
                Seeds.of(1), 3, 2, 1, 30, new SimNetwork.Line(Duration.ofMillis(200), 50_000), List.of(), steps);
    }

    @Test
    void aHostThatWasSuspendedDuringItsUpkeepGoesOnWithIt() throws Exception {
        assertThat(StoryRun.run(RandomStory.drawWithAbsences(23)).findings()).isEmpty();
    }

    @Test
    void aJournalistWhoseKeysHadLapsedCannotSeeAReplyAndTheSourceIsToldSo() throws Exception {
        Log log = StoryRun.run(RandomStory.drawWithAbsences(8673));

        assertThat(log.findings()).isEmpty();
        assertThat(log.lines()).anyMatch(line -> line.contains("The order of the replies"));
    }

    @Test
    void aRenewalAfterAnAcceptedLossHolds() throws Exception {
        assertThat(StoryRun.run(RandomStory.drawWithAbsences(8690)).findings()).isEmpty();
    }

    @Test
    void aJumpOfTheNetworksTimeDuringAMoveIsNotBlamedOnItsSteps() throws Exception {
        assertThat(StoryRun.run(RandomStory.draw(12_500_049)).findings()).isEmpty();
    }

    @Test
    void aDeskIsAnsweredThoughBothHostsHaveForgottenARemoval() throws Exception {
        assertThat(StoryRun.run(RandomStory.draw(12_501_927)).findings()).isEmpty();
    }

    @Test
    void aSourceIsWarnedOfTheLastHostsRestartsOnlyWithReason() throws Exception {
        assertThat(StoryRun.run(RandomStory.draw(12_505_296)).findings()).isEmpty();
    }

    @Test
    void aHostThatOnceFailedToEraseExpiredMailTriesAgain() throws Exception {
        assertThat(StoryRun.run(RandomStory.draw(20_169)).findings()).isEmpty();
    }

    @Test
    void aRenewalMayBeRefusedIfTheSpareFolderHasPublishedAnotherRetention() throws Exception {
        assertThat(StoryRun.run(RandomStory.draw(6_303_901)).findings()).isEmpty();

        // That seed meets the refusal only with some timings. These steps always do.
        List<Step> steps = List.of(
                new Step.PublishSpare(false), new Step.WaitForPeople(), new Step.Renew(7), new Step.WaitForPeople());
        Log log = StoryRun.run(new Story(
                Seeds.of(1), 3, 2, 1, 30, new SimNetwork.Line(Duration.ofMillis(200), 50_000), List.of(), steps));
        assertThat(log.findings()).isEmpty();
        assertThat(log.lines()).anyMatch(line -> line.contains("renewal does not hold"));
    }

    @Test
    void aHostThatHidesAHiringDoesNotMakeAnAuthorSeemToHaveLeft() throws Exception {
        assertThat(StoryRun.run(RandomStory.draw(6_400_209)).findings()).isEmpty();
    }

    @Test
    void aSeedGivesTheSameHistoryEveryTime() throws Exception {
        for (int i = 1; i <= 5; i++) {
            Story story = RandomStory.draw(Seeds.of(i));
            assertThat(StoryRun.run(story).lines())
                    .hasSizeGreaterThan(40)
                    .isEqualTo(StoryRun.run(story).lines());
        }
    }
}
