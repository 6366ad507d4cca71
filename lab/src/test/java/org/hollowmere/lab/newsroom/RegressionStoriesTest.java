package org.hollowmere.lab.newsroom;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.hollowmere.lab.faults.Log;
import org.hollowmere.lab.machine.SimNetwork;
import org.hollowmere.lab.newsroom.Step.Begin;
import org.hollowmere.lab.newsroom.Step.End;
import org.hollowmere.lab.newsroom.Step.Fetch;
import org.hollowmere.lab.newsroom.Step.Tip;
import org.hollowmere.lab.newsroom.Step.Wait;
import org.hollowmere.newsroom.journalist.HostSync;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the search has found, each cut down to the steps that show it. Every rule is checked in every story. */
@Tag("slow")
class RegressionStoriesTest {
    private static final Step DONE = new Step.WaitForPeople();
    private static final int FILE = 1_000_000;

    /** Ada deletes a thread and leaves. Once its tombstones have expired, both hosts restart, the second from its backup. */
    private static final List<Step> DELETED_AND_RESTORED = List.of(
            new Step.DeleteThread(0, 0),
            DONE,
            new Step.Dismiss(0),
            DONE,
            new Step.Skip(45 * 24),
            new Wait(3_700_000),
            new Begin(0, new Fault.Kill(0)),
            new Begin(1, new Fault.OldDisk(1)),
            new End(0));

    @Test
    void aWrongNetworkTimeIsNotTakenForAnExpiredRoster() throws Exception {
        play(2, new Begin(0, new Fault.WrongNetworkTime(Fault.ALL, Duration.ofDays(45))), new Tip(0, 0, 1, 0), DONE);
    }

    @Test
    void hostsWhoseNetworkTimeIsAheadTakeNoJunkFromTheFuture() throws Exception {
        play(2, new Begin(0, new Fault.WrongNetworkTime(Fault.ALL, Duration.ofDays(45))), new Step.Junk(1), DONE);
    }

    @Test
    void aDirectoryOfLastWeekDoesNotMeanThatNobodyIsReady() throws Exception {
        // After five minutes of writing, the directory is fetched again.
        for (int millis = 310_000; millis <= 312_000; millis += 400) {
            play(2, new Tip(0, 0, 1, 310), new Wait(millis), new Step.Skip(7 * 24), DONE);
        }
    }

    @Test
    void aKeptReplyIsTakenAfterTheRetentionHasBeenShortened() throws Exception {
        play(
                2,
                new Tip(0, 0, 1, 0),
                DONE,
                new Fetch(0, 1),
                DONE,
                new Begin(0, new Fault.FullDisk(Fault.ALL, 4)),
                new Step.Reply(0, 0, 0),
                DONE,
                new Step.Renew(2),
                DONE);
    }

    @Test
    void aFileThatWasHalfCopiedFourDaysAgoIsCopiedAgain() throws Exception {
        // The slow clock puts off erasing abandoned uploads until the hourly pass over the log is over.
        Step cutOff = new Begin(0, new Fault.Partition(0, true, false, false));
        play(
                2,
                new Tip(0, FILE, 1, 0),
                DONE,
                new Begin(0, new Fault.EmptyDisk(0)),
                new Wait(4_000),
                cutOff,
                new Wait(90_000),
                new Begin(1, new Fault.WrongWallClock(Fault.ALL, Duration.ofDays(-5))),
                new Step.Skip(5 * 24),
                new Wait(1),
                new End(0),
                new Wait(8_000),
                cutOff,
                new End(1),
                new Wait(90_000));
    }

    @Test
    void aTipThatMayHaveArrivedIsNeverSaidNotToHaveBeenSent() throws Exception {
        // The second host refuses, the first stores the tip and dies, and the second try fails on the clock.
        play(
                2,
                new Begin(0, new Fault.FullDisk(1, 4)),
                new Begin(1, new Fault.Crash(0, 3)),
                new Tip(0, 0, 2, 0),
                new Wait(30_000),
                new Begin(2, new Fault.WrongNetworkTime(Fault.ALL, Duration.ofDays(3))),
                DONE);
    }

    @Test
    void afterAHostIsRemovedTheOthersWarnUntilTheyHaveCopiedFromEachOther() throws Exception {
        play(
                3,
                new Begin(0, new Fault.Partition(2, true, true, false)),
                new Tip(0, 0, 1, 0),
                DONE,
                new Begin(1, new Fault.Partition(2, true, false, false)),
                new End(0),
                new Step.ChangeHosts(1),
                DONE,
                new Wait(5_000),
                new Begin(2, new Fault.EmptyDisk(0)));
    }

    @Test
    void aDeskSaysWhenEveryHostHasGoneBackToAnOldDisk() throws Exception {
        Step tip = new Tip(0, 0, 1, 0);
        Log log = play(
                2,
                tip,
                DONE,
                new Fetch(0, 1),
                DONE,
                tip,
                DONE,
                new Begin(0, new Fault.OldDisk(0)),
                new Begin(1, new Fault.OldDisk(1)));
        assertThat(told(log, "Ada"))
                .filteredOn(line -> line.contains("may have lost"))
                .hasSize(1);
    }

    @Test
    void aHostWithAnEmptyDiskCannotTellAJournalistThatTheyWereRemoved() throws Exception {
        for (int millis = 1_000; millis <= 3_000; millis += 250) {
            play(
                    2,
                    new Fetch(0, 1),
                    new Wait(millis),
                    new Begin(0, new Fault.EmptyDisk(0)),
                    new Begin(1, new Fault.Kill(1)),
                    DONE);
        }
    }

    @Test
    void aDeskWarnsOfAReplysFilesThatOnlyASilentHostHas() throws Exception {
        play(
                3,
                new Tip(0, 0, 1, 0),
                DONE,
                new Fetch(0, 1),
                DONE,
                new Begin(0, new Fault.FullDisk(2, 10)),
                new Step.Reply(0, 0, FILE),
                DONE,
                new Wait(10_000),
                new Begin(1, new Fault.Kill(0)),
                new Begin(2, new Fault.Kill(1)),
                new Fetch(1, 1),
                DONE);
    }

    @Test
    void aHostThatLearnsOfAnotherWarnsAtOnce() throws Exception {
        // The file is left on the third host alone, which the others, with their old disks, hear of only later.
        var steps = new ArrayList<Step>(List.of(
                new Step.ChangeHosts(0),
                DONE,
                new Tip(0, FILE, 1, 0),
                DONE,
                new Wait(60_000),
                new Begin(0, new Fault.OldDisk(0)),
                new Begin(1, new Fault.OldDisk(1))));
        steps.addAll(Collections.nCopies(700, new Wait(100)));
        play(2, steps.toArray(Step[]::new));
    }

    @Test
    void anEmptyHostWithAWrongNetworkTimeStillCopiesThisWeeksPrekeys() throws Exception {
        // Machines 0 and 1 are the administrator's and the stranger's, and the hosts follow.
        play(
                2,
                new Begin(0, new Fault.WrongNetworkTime(3, Duration.ofDays(400))),
                new Begin(1, new Fault.EmptyDisk(1)),
                new Begin(2, new Fault.Partition(0, false, true, false)),
                new Tip(0, 0, 1, 0),
                DONE);
    }

    @Test
    void twoEmptyHostsCannotSayThatAJournalistIsNotReady() throws Exception {
        // They agree with each other, and only the third host has Ben's prekeys.
        Log log = play(
                2,
                new Step.ChangeHosts(0),
                DONE,
                new Fetch(0, 1),
                DONE,
                new Wait(60_000),
                new Begin(0, new Fault.Kill(2)),
                new Begin(1, new Fault.EmptyDisk(0)),
                new Begin(2, new Fault.EmptyDisk(1)),
                new Wait(30_000),
                new Fetch(0, 1),
                DONE,
                new Tip(0, 0, 1, 0),
                DONE);
        assertThat(told(log, "source 0"))
                .anyMatch(line -> line.contains("cannot yet tell whether they are up to date"));
    }

    @Test
    void aSourceCanSendThroughAHostThatRestartedWhileTheOtherIsDown() throws Exception {
        Log log = playWithTwoSources(
                3,
                new Begin(0, new Fault.Kill(1)),
                new Begin(1, new Fault.Kill(0)),
                new End(1),
                new Tip(1, FILE, 1, 0),
                DONE);
        assertThat(told(log, "source 1"))
                .anyMatch(line -> line.contains("Sent. It is on two disks, not yet confirmed"));
        assertThat(log.lines()).anyMatch(line -> line.matches(".*Ada +sees .*tip 0.*"));
    }

    @Test
    void aHostWithAnOldDiskListsNoProvisionalTipToAJournalistWhoWasDismissed() throws Exception {
        Log log = playWithTwoSources(
                3,
                new Step.Dismiss(1),
                DONE,
                new Begin(0, new Fault.Kill(1)),
                new Begin(1, new Fault.OldDisk(0)),
                new Begin(2, new Fault.OldDisk(2)),
                new Tip(1, 0, 1, 0),
                DONE,
                new Fetch(1, 1),
                DONE);
        assertThat(told(log, "source 1")).anyMatch(line -> line.contains("can open it: Ada, Ben"));
    }

    @Test
    void everyoneIsWarnedWhenOldDisksLoseAReplyAndATipThatNobodyHadFetched() throws Exception {
        Log log = play(
                2,
                new Tip(0, 0, 1, 0),
                DONE,
                new Fetch(0, 1),
                DONE,
                new Step.BackUp(0),
                new Step.BackUp(1),
                new Step.Reply(0, 0, 0),
                new Tip(0, 0, 1, 0),
                DONE,
                new Begin(0, new Fault.OldDisk(0)),
                new Begin(1, new Fault.OldDisk(1)));
        for (String person : List.of("source 0", "Ada", "Ben")) {
            assertThat(told(log, person)).anyMatch(line -> line.contains("may have lost"));
        }
        assertThat(told(log, "source 0"))
                .anyMatch(line -> line.matches(".*with any files: 1\\..*A reply can be lost.*"));
    }

    @Test
    void readersAreWarnedWhenAHostLosesATipBetweenListingItAndGivingIt() throws Exception {
        for (int millis = 600; millis <= 800; millis += 50) {
            play(
                    2,
                    new Tip(0, 0, 1, 0),
                    DONE,
                    new Begin(0, new Fault.EmptyDisk(1)),
                    new Wait(millis),
                    new Begin(1, new Fault.Pause(1)),
                    new Wait(20_000),
                    new Begin(0, new Fault.OldDisk(0)),
                    new Wait(50_000));
        }
    }

    @Test
    void aFileThatIsErasedAsAbandonedWhileItsListingIsHandledIsCopiedAgain() throws Exception {
        for (int writes = 6; writes <= 8; writes++) {
            play(
                    2,
                    new Begin(0, new Fault.Crash(1, writes)),
                    new Tip(0, 556_476, 1, 0),
                    DONE,
                    new Step.Junk(4),
                    DONE,
                    new Begin(0, new Fault.FullDisk(Fault.ALL, 0)),
                    new Wait(4_500),
                    new Step.Skip(126),
                    new Wait(283));
        }
    }

    @Test
    void nobodyIsWarnedWhenATipIsDeletedWhileANewHostCopiesIt() throws Exception {
        for (int millis = 2_200; millis <= 2_600; millis += 200) {
            play(
                    2,
                    new Tip(0, 0, 1, 0),
                    DONE,
                    new Fetch(0, 1),
                    DONE,
                    new Step.DeleteThread(0, 0),
                    new Wait(millis),
                    new Step.ChangeHosts(1),
                    DONE);
        }
    }

    @Test
    void aSourceDeletesAReplyAtAHostThatOldDisksDidNotName() throws Exception {
        play(
                2,
                new Step.ChangeHosts(1),
                new Tip(0, 0, 1, 37),
                DONE,
                new Fetch(0, 1),
                DONE,
                new Step.Reply(0, 0, 0),
                new Wait(100),
                new Begin(0, new Fault.OldDisk(1)),
                new Begin(0, new Fault.OldDisk(0)),
                new Step.ReadReplies(0, 3, true));
    }

    @Test
    void nobodyIsWarnedWhenDisksAreReplacedOneAfterTheOther() throws Exception {
        Log log = play(
                3,
                new Tip(0, FILE, 1, 0),
                DONE,
                new Begin(0, new Fault.EmptyDisk(0)),
                new Wait(90_000),
                new Begin(0, new Fault.OldDisk(1)),
                new Wait(90_000),
                new Begin(0, new Fault.EmptyDisk(2)),
                new Wait(90_000),
                new Fetch(0, 1),
                new Fetch(1, 1),
                DONE,
                new Step.ChangeHosts(0),
                DONE,
                new Wait(90_000),
                new Step.ChangeHosts(0),
                DONE);
        assertThat(log.lines()).noneMatch(line -> line.contains("have lost"));
    }

    @Test
    void nobodyIsWarnedWhenDisksAndThenHostsAreReplacedBetweenTwoChecks() throws Exception {
        Log log = play(
                3,
                new Tip(0, FILE, 1, 0),
                DONE,
                new Begin(0, new Fault.EmptyDisk(0)),
                new Wait(90_000),
                new Begin(0, new Fault.OldDisk(1)),
                new Wait(90_000),
                new Begin(0, new Fault.EmptyDisk(2)),
                new Wait(90_000),
                new Step.ChangeHosts(0),
                DONE,
                new Wait(90_000),
                new Step.ChangeHosts(0),
                DONE);
        assertThat(log.lines()).noneMatch(line -> line.contains("have lost"));
    }

    @Test
    void deletingAThreadDeletesTheRepliesOfADismissedColleague() throws Exception {
        Log log = play(
                2,
                new Tip(0, 0, 1, 0),
                DONE,
                new Fetch(0, 1),
                new Fetch(1, 1),
                DONE,
                new Step.Reply(1, 0, FILE),
                DONE,
                new Step.Dismiss(1),
                DONE,
                new Step.DeleteThread(0, 0),
                DONE);
        assertThat(told(log, "Ada")).anyMatch(line -> line.contains("The hosts have erased it too"));
    }

    @Test
    void publishingIsNotHeldUpByHostsThatHaveLostAnEarlierRemoval() throws Exception {
        Log log = play(
                2,
                new Step.ChangeHosts(0),
                new Wait(30_000),
                new Step.ChangeHosts(0),
                DONE,
                new Begin(0, new Fault.EmptyDisk(0)),
                new Begin(1, new Fault.EmptyDisk(1)),
                // The next host is started, but its roster is not published.
                new Begin(2, new Fault.WrongNetworkTime(0, Duration.ofDays(45))),
                new Step.ChangeHosts(0),
                DONE,
                new End(2),
                new Step.ChangeHosts(0));
        assertThat(told(log, "admin")).last().asString().contains("is on hosts [4, 5, 6]");
    }

    @Test
    void abandonDoesNotDropAHostThatAnswersWithTheLastCopyOfATip() throws Exception {
        Log log = play(
                3,
                new Tip(0, FILE, 1, 0),
                DONE,
                new Wait(30_000),
                new Begin(0, new Fault.Partition(0, true, false, false)),
                new Begin(1, new Fault.EmptyDisk(1)),
                new Begin(2, new Fault.EmptyDisk(2)),
                new Step.ChangeHosts(0),
                DONE,
                new Step.Publish(true),
                DONE);
        assertThat(log.lines()).anyMatch(line -> line.matches(".*Ada +sees .*tip 0.*"));
    }

    @Test
    void aReplyWithAFileIsTheFirstThingToUseANewInvitation() throws Exception {
        var steps = new ArrayList<Step>(List.of(new Tip(0, 0, 1, 0), DONE, new Fetch(0, 1), DONE));
        for (int change = 0; change < 4; change++) steps.addAll(List.of(new Step.ChangeHosts(0), DONE));
        steps.addAll(List.of(new Wait(300_000), new Step.Reply(0, 0, FILE), DONE));
        assertThat(told(play(2, 1, steps), "Ada")).anyMatch(line -> line.contains("Two hosts have confirmed it"));
    }

    @Test
    void aDeskReadsAfterTwoHostsHaveGoneBackToBeforeTheThirdWasReplaced() throws Exception {
        Log log = play(
                3,
                new Step.ChangeHosts(0),
                DONE,
                // These are hosts 2 and 3, whether or not host 1 has been switched off yet.
                new Begin(0, new Fault.OldDisk(9)),
                new Begin(1, new Fault.OldDisk(10)),
                new Step.ChangeHosts(0),
                new End(0),
                new End(1),
                DONE,
                new Fetch(0, 1),
                DONE);
        assertThat(told(log, "Ada")).noneMatch(line -> line.contains("cannot yet tell"));
    }

    @Test
    void aFailedChangeOfHostsAndOnePowerCutWarnNobodyOfALoss() throws Exception {
        Log log = playWithTwoSources(
                2,
                new Step.ChangeHosts(0),
                DONE,
                new Step.ChangeHosts(0),
                new Begin(0, new Fault.WrongNetworkTime(Fault.ALL, Duration.ofDays(-45))),
                new Step.Renew(3),
                new Wait(434),
                new Step.Skip(50),
                new Tip(0, FILE / 2, 1, 0),
                new Wait(162),
                new End(0),
                new Fetch(0, 3),
                DONE,
                new Tip(0, 0, 2, 0),
                DONE,
                new Tip(1, 0, 1, 0),
                new Wait(81_679),
                new Begin(1, new Fault.PowerCut(43)));
        assertThat(told(log, "source 1")).anyMatch(line -> line.contains("have confirmed it"));
        assertThat(log.lines()).noneMatch(line -> line.contains("may have lost"));
    }

    @Test
    void aHostThatReturnsDuringAReadingDoublesNoTip() throws Exception {
        assertThat(StoryRun.run(RandomStory.draw(84)).findings()).isEmpty();
    }

    @Test
    void aTipThatWasDeletedBeforeItsFileCameStaysGoneAfterBothOfTwoHostsRestart() throws Exception {
        var steps = new ArrayList<>(List.of(
                new Tip(0, FILE, 1, 0),
                DONE,
                new Wait(60_000),
                new Step.BackUp(1),
                new Fetch(0, 1),
                new Wait(12_000),
                new Begin(0, new Fault.PersonCrash(0, 0)),
                new End(0),
                DONE));
        steps.addAll(DELETED_AND_RESTORED);
        Log log = play(2, 1, steps);
        assertThat(told(log, "Ada")).anyMatch(line -> line.contains("Thread 0: " + HostSync.describeDeletion(true)));
        assertBenSeesOnlyTheLastTip(log);
    }

    @Test
    void aDeletedTipStaysGoneIfTheHostThatErasedItRestartsAgainWhileCatchingUp() throws Exception {
        for (int millis = 1_500; millis <= 4_500; millis += 750) {
            var steps = new ArrayList<>(List.of(new Tip(0, 0, 1, 0), DONE, new Step.BackUp(1), new Fetch(0, 1), DONE));
            steps.addAll(DELETED_AND_RESTORED);
            steps.addAll(List.of(new Wait(millis), new Begin(0, new Fault.Kill(0))));
            assertBenSeesOnlyTheLastTip(play(2, 1, steps));
        }
    }

    /** A hostile host can say that it has restarted too. */
    @Test
    void aLoneHostThatHasRestartedGetsNoTipEvenWithConsent() throws Exception {
        Log log = playWithTwoSources(
                2,
                new Begin(0, new Fault.Kill(0)),
                new Begin(1, new Fault.Kill(1)),
                new End(1),
                new Wait(5_000),
                new Tip(1, 0, 1, 0),
                DONE);
        assertThat(told(log, "source 1"))
                .anyMatch(line -> line.matches(".*One server alone cannot check.*nothing was sent.*"))
                .noneMatch(line -> line.contains("can open it"));
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/power-cut-counts-as-a-break.md", withExceptions = AssertionError.class)
    void aSharedPowerCutWarnsNobodyOfALoss() throws Exception {
        Log log = play(
                3, new Tip(0, 0, 1, 0), DONE, new Begin(0, new Fault.PowerCut(0)), new Begin(1, new Fault.PowerCut(1)));
        assertThat(log.lines()).noneMatch(line -> line.contains("may have lost"));
    }

    @Test
    void aBreakThatAFastClockHasDatedWarnsNobodyWhoWroteLater() throws Exception {
        playWithTwoSources(
                2,
                new Begin(0, new Fault.Kill(0)),
                new Begin(2, new Fault.OldDisk(1)),
                new Begin(0, new Fault.WrongNetworkTime(3, Duration.ofDays(45))),
                new Wait(90_000),
                new Begin(1, new Fault.Pause(1)),
                new Step.ChangeHosts(0),
                new Tip(1, 0, 1, 0),
                new Wait(180_000));
    }

    @Test
    void aLossIsNotAcceptedWithoutTheThirdHost() throws Exception {
        Log log = play(
                3,
                new Tip(0, 0, 1, 0),
                DONE,
                new Step.Skip(45 * 24),
                new Begin(0, new Fault.Kill(2)),
                new Begin(1, new Fault.EmptyDisk(0)),
                new Begin(2, new Fault.EmptyDisk(1)),
                new Step.Renew(30),
                DONE,
                DONE,
                new Step.Publish(true),
                DONE,
                DONE);
        assertThat(told(log, "admin")).anyMatch(line -> line.contains("until all of them answer"));
        assertThat(log.lines()).anyMatch(line -> line.endsWith("sees [tip 0, tip 1]"));
    }

    @Test
    void publishingSaysThatTwoEmptyDisksHaveClosedTheNewsroomThoughTheThirdServes() throws Exception {
        Log log = play(
                3,
                new Begin(0, new Fault.EmptyDisk(1)),
                new Begin(0, new Fault.EmptyDisk(2)),
                new End(0),
                new Wait(180_000),
                new Step.Publish(false),
                DONE);
        assertThat(told(log, "admin").get(1)).contains("The roster was published", "--accept-loss");
    }

    @Test
    void twoHostsThatOpenedWithoutTheThirdRememberThatWhenTheyRestart() throws Exception {
        for (int millis = 250; millis <= 3_000; millis += 250) {
            Log log = play(
                    2,
                    // The third host is started, but the folder never hears that it has its seat.
                    new Begin(0, new Fault.WrongNetworkTime(0, Duration.ofDays(45))),
                    new Step.ChangeHosts(0),
                    DONE,
                    new End(0),
                    new Wait(120_000),
                    new Tip(0, 0, 1, 0),
                    DONE,
                    new Wait(30_000),
                    new Step.Skip(45 * 24),
                    new Begin(0, new Fault.Kill(2)),
                    new Begin(1, new Fault.EmptyDisk(0)),
                    new Begin(2, new Fault.EmptyDisk(1)),
                    new Step.Renew(30),
                    DONE,
                    new Step.Publish(true),
                    DONE,
                    new End(0),
                    new Wait(millis),
                    new Begin(1, new Fault.Kill(0)),
                    new Begin(2, new Fault.Kill(1)));
            assertThat(told(log, "admin")).anyMatch(line -> line.matches("day 45.*is on hosts \\[1, 2].*"));
            assertThat(log.lines()).anyMatch(line -> line.endsWith("sees [tip 0, tip 1]"));
        }
    }

    @Test
    void aReplyFollowsAColleaguesThoughASecondHostAnswersOnlyAfterItsDeskHasFetched() throws Exception {
        for (int millis = 8_000; millis <= 20_000; millis += 3_000) {
            Log log = play(
                    2,
                    new Tip(0, 0, 1, 0),
                    DONE,
                    new Fetch(0, 1),
                    new Fetch(1, 1),
                    DONE,
                    new Step.Reply(0, 0, 0),
                    DONE,
                    new Begin(0, new Fault.Pause(0)),
                    new Step.Reply(1, 0, 0),
                    new Wait(millis));
            assertThat(told(log, "source 0")).noneMatch(line -> line.contains("The order of the replies"));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aReplyIsNumberedPastOneOfAThreadThatWasDeletedWhileItsSourceWrote(int author) throws Exception {
        Log log = play(
                2,
                new Tip(0, 0, 1, 0),
                DONE,
                new Tip(0, 0, 1, 90),
                new Fetch(0, 1),
                new Wait(20_000),
                new Step.Reply(0, 0, 0),
                new Wait(20_000),
                new Step.DeleteThread(0, 0),
                new Wait(20_000),
                new Fetch(author, 1),
                DONE,
                new Fetch(author, 1),
                DONE,
                new Step.Reply(author, 0, 0),
                DONE);
        assertThat(log.lines()).anyMatch(line -> line.matches(".*source 0 +sees \\[reply 3]"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOverdueTipThatOnlyAReplacedHostHasIsCopiedWithItsFile(boolean isLate) throws Exception {
        Log log = play(
                3,
                new Tip(0, 1000, 1, 0),
                DONE,
                new Wait(60_000),
                new Step.Skip(45 * 24),
                new Wait(60_000),
                new Begin(0, new Fault.Pause(0)),
                new Begin(1, new Fault.EmptyDisk(1)),
                new Begin(2, new Fault.EmptyDisk(2)),
                new Step.ChangeHosts(0),
                DONE,
                DONE,
                isLate ? DONE : new End(0),
                new Wait(120_000),
                new Step.Publish(true),
                DONE,
                DONE);
        assertThat(log.lines())
                .anyMatch(line -> line.endsWith("sees [tip 0, tip 1]"))
                .anyMatch(line -> line.endsWith("switches off host 1"));
        assertThat(log.lines()).anyMatch(line -> line.endsWith("has the file of tip 0"));
    }

    private static void assertBenSeesOnlyTheLastTip(Log log) {
        assertThat(log.lines())
                .filteredOn(line -> line.matches(".* Ben +sees .*"))
                .last()
                .asString()
                .endsWith("sees [tip 1]");
    }

    private static List<String> told(Log log, String person) {
        return log.lines().stream()
                .filter(line -> line.matches(".* " + person + " +is told: .*"))
                .toList();
    }

    private static Log play(int hosts, Step... steps) throws Exception {
        return play(hosts, 1, List.of(steps));
    }

    /** The second sends even when no host can check the roster. */
    private static Log playWithTwoSources(int hosts, Step... steps) throws Exception {
        return play(hosts, 2, List.of(steps));
    }

    private static Log play(int hosts, int sources, List<Step> steps) throws Exception {
        var line = new SimNetwork.Line(Duration.ofMillis(200), 50_000);
        Log log = StoryRun.run(new Story(Seeds.of(1), hosts, 2, sources, 30, line, List.of(), steps));
        assertThat(log.findings()).as(String.join("\n", log.lines())).isEmpty();
        return log;
    }
}
