package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.admin.Administration;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.SealedLetter;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.journalist.Backup;
import org.hollowmere.newsroom.journalist.EarlierDesk;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.source.SourceSession;
import org.hollowmere.newsroom.source.SourceThread;
import org.hollowmere.store.Polling;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.group.Leaving;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.testing.Disks;
import org.hollowmere.text.Text;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A desk is warned whenever two hosts may have lost the same mail, and not otherwise. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class LossWarningTest {
    private static final Upload.ProgressListener QUIET = Upload.ProgressListener.NONE;
    private static final String WARNING = Text.of("warning_may_have_lost");

    @Test
    void aBreakThatAWrongClockDatedAheadIsToldOfOnceAndHidesNoLaterOne(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            long ahead = newsroom.network.now() + Duration.ofDays(3).toMillis();
            for (int breaks = 0; breaks < 2; breaks++) {
                for (int host = 1; host <= 3; host++) restart(newsroom, host);
                for (int host = 1; host <= 3; host++) {
                    newsroom.tamperWithEnvelopes(host, (_, honest) -> {
                        Standing own = honest.standing();
                        return new Response.Envelope(
                                new Standing(
                                        own.view(),
                                        own.state(),
                                        ahead,
                                        own.founding(),
                                        own.hasAllChunks(),
                                        own.percentFull()),
                                honest.response());
                    });
                }
                assertThat(newsroom.sync(ada)).contains(WARNING);
                ada.warnings().onShown(List.of(WARNING));
                ada.close();
                ada = newsroom.unlock(root.resolve("Ada"));
                assertThat(newsroom.sync(ada)).doesNotContain(WARNING);
            }
        }
    }

    @Test
    void aSecondFoundingFromAFileThatWasNeverPublishedIsToldOf(@TempDir Path root) throws Exception {
        int today = Days.of(System.currentTimeMillis());
        Administration admin = Administration.create(root.resolve("admin"), "The Courier", 2, 30, today);
        byte[] unpublished = Files.readAllBytes(admin.folder().roster());
        try (var newsroom = FakeNewsroom.notStarted(root, admin, today, new NewFormatsOnly())) {
            for (int host = 1; host <= 2; host++) newsroom.start(host);
            JournalistStore ada = newsroom.hire("Ada");
            var card = newsroom.admin.roster().terms().journalists().getFirst();
            for (int host = 1; host <= 2; host++) restart(newsroom, host);
            assertThat(newsroom.sync(ada)).doesNotContain(WARNING);
            SourceKeys source = newsroom.newSource();
            newsroom.confirm(source, "lost");
            assertThat(newsroom.visit(source).read().whyNoReplies()).doesNotContain("began with empty disks");

            for (int host = 1; host <= 2; host++) newsroom.stop(host);
            for (int host = 1; host <= 2; host++) newsroom.loseDisk(host);
            Files.write(admin.folder().roster(), unpublished);
            Administration.open(root.resolve("admin"), today).addJournalist(card);
            newsroom.publish();
            for (int host = 1; host <= 2; host++) restart(newsroom, host);
            assertThat(newsroom.sync(ada)).contains(WARNING);
            assertThat(newsroom.visit(source).read().whyNoReplies()).contains("began with empty disks");
        }
    }

    @Test
    void replacingOneDiskAtATimeRaisesNoneHoweverOften(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            for (int host : List.of(1, 2, 3, 1, 2, 3)) {
                Wire.loseDisks(newsroom, host);
                newsroom.awaitCaughtUp();
            }
            assertThat(newsroom.sync(ada)).isEmpty();
        }
    }

    @Test
    void norDoesRestartingAHostAfterAnotherWasReplaced(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            replaceFirstHost(newsroom);
            for (int host : List.of(2, 4, 3, 2)) restart(newsroom, host);

            assertThat(newsroom.sync(ada)).isEmpty();
        }
    }

    @Test
    void norDoesReplacingADiskAfterThat(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            replaceFirstHost(newsroom);
            Wire.loseDisks(newsroom, 2);
            newsroom.awaitCaughtUp();

            assertThat(newsroom.sync(ada)).isEmpty();
        }
    }

    /** It once confirmed a tip with that host, and so had to raise the warning. It now confirms nothing. */
    @Test
    void butADiskThatSharedMailWithTheRemovedHostMeanwhileDoes(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            removeFirstHostUnawares(newsroom, root);
            newsroom.stop(2);

            offerATipToBoth(newsroom, root);

            newsroom.start(2);
            assertNothingConfirmedIsLost(newsroom, ada);
        }
    }

    @Test
    void evenIfTheDeskHasCheckedSinceTheRemoval(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            removeFirstHostUnawares(newsroom, root);
            assertThat(newsroom.sync(ada)).doesNotContain(WARNING);
            newsroom.stop(2);

            offerATipToBoth(newsroom, root);

            newsroom.start(2);
            assertNothingConfirmedIsLost(newsroom, ada);
        }
    }

    @Test
    void orIfTheDiskBeforeItIsRestored(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            removeFirstHostUnawares(newsroom, root);
            newsroom.stop(2);
            Disks.copy(newsroom.disk(2), root.resolve("backup"));

            offerATipToBoth(newsroom, root);

            Disks.copy(root.resolve("backup"), newsroom.disk(2));
            newsroom.start(2);
            assertNothingConfirmedIsLost(newsroom, ada);
        }
    }

    @Test
    void anEmptyDiskConfirmsNothingWithARemovedHostEvenAfterARestart(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            newsroom.hire("Ada");
            removeFirstHostUnawares(newsroom, root);
            newsroom.stop(2);
            Disks.wipe(newsroom.disk(2));

            for (int starts = 0; starts < 2; starts++) {
                startSecondHostAloneWithFirst(newsroom);
                assertThatThrownBy(() -> newsroom.send(newsroom.newSource(), "tip"))
                        .hasMessageStartingWith(Text.of("problem_catching_up"));
                newsroom.stop(2);
            }
        }
    }

    @Test
    void norOnAMachineWhoseClockSays1970(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            newsroom.hire("Ada");
            removeFirstHostUnawares(newsroom, root);
            newsroom.stop(2);
            Disks.wipe(newsroom.disk(2));
            int today = Days.of(newsroom.network.now());
            newsroom.network.networkErrorDays = today;
            newsroom.network.daysAhead = -today;
            startSecondHostAloneWithFirst(newsroom);
            newsroom.network.daysAhead = 0;
            newsroom.network.networkErrorDays = 0;

            assertThatThrownBy(() -> newsroom.send(newsroom.newSource(), "tip"))
                    .hasMessageStartingWith(Text.of("problem_catching_up"));
        }
    }

    /** Its age no longer matters: it counts once it has heard from both others. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2})
    void anAddedHostIsTakenToHaveLostADiskOnlyFromItsThirdDay(int days, @TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            int added = newsroom.admin.addHost();
            newsroom.stop(2);
            newsroom.network.daysAhead = days;
            newsroom.start(added);
            Polling.await(
                    "host 1 to hear of it",
                    () -> newsroom.host(1).store().standing().view().runs().size() == 3);

            assertThatThrownBy(() -> newsroom.send(newsroom.newSource(), "tip"))
                    .hasMessageStartingWith(Text.of("problem_catching_up"));

            newsroom.start(2);
            newsroom.awaitCaughtUp();
            assertThat(newsroom.send(newsroom.newSource(), "tip")).isEqualTo(2);
        }
    }

    @Test
    void itCountsOnceItHasHeardFromEveryPeerEvenAfterARestart(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            newsroom.hire("Ada");
            Wire.loseDisks(newsroom, 2);
            Wire.stopOneAndRestartAnother(newsroom);

            assertThat(newsroom.visit(newsroom.newSource())
                            .send("tip", List.of(), QUIET)
                            .assurance())
                    .isEqualTo(Assurance.TWO_HOSTS);
        }
    }

    @Test
    void orOnceTheSilentOneIsRemoved(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            newsroom.hire("Ada");
            newsroom.stop(3);
            Wire.loseDisks(newsroom, 2);
            newsroom.replace(3, Leaving.LOST);
            newsroom.acceptLoss();

            assertThat(newsroom.send(newsroom.newSource(), "tip")).isEqualTo(2);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aHostDoesNotVouchForARemovedOnesMailOnceItHasLostSome(boolean losesFile, @TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.cutOff(3);
            newsroom.send(newsroom.newSource(), "on hosts 1 and 2", FakeNewsroom.InMemory.random("a", 100));
            newsroom.stop(1);
            newsroom.stop(2);
            if (losesFile) Disks.wipe(newsroom.disk(2).resolve("chunks"));
            else damageBodies(newsroom.disk(2).resolve("store.db"));
            Wire.heal(newsroom);
            newsroom.replace(1, Leaving.LOST);

            newsroom.start(2);
            Polling.await("host 2 to check its disk", () -> newsroom.state(2) != Standing.State.STARTING);
            newsroom.acceptLoss();
            // The second start finds no damage.
            newsroom.awaitState(4, Standing.State.SERVING);
            Wire.restart(newsroom, 2);
            newsroom.awaitState(2, Standing.State.SERVING);

            assertThat(newsroom.sync(ada)).contains(WARNING);
        }
    }

    @Test
    void theOnlyHostThatIsLeftCannotShowThatItsDiskIsNew(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.stop(1);
            Wire.restart(newsroom, 2);
            newsroom.replace(1, Leaving.LOST);
            newsroom.awaitCaughtUp();

            assertThat(newsroom.sync(ada)).contains(WARNING);
        }
    }

    @Test
    void aHostThatWasRemovedDuringAnUploadIsNotASecondCopy(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            newsroom.hire("Ada");
            newsroom.stop(3);
            HostGroup before = newsroom.dial();
            SourceKeys source = newsroom.newSource();
            var letter = new Letter(source.thread(), null, 0, 0, before.dayForWriting(), "tip", List.of(), null);
            Item tip = SealedLetter.tip(letter, source, before.directory(1), false, new SecureRandom());
            Address successor = newsroom.key(newsroom.replace(1, Leaving.LOST)).address();
            Polling.await(
                    "host 2 to hear of it",
                    () -> newsroom.host(2).store().standing().view().hosts().contains(successor));

            assertThat(Upload.store(before, tip, QUIET)).isLessThan(Assurance.CONFIRMED);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 3})
    void oneHostCannotRaiseIt(int hosts, @TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, hosts)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            claimUnbrokenSince(newsroom, 1, Long.MAX_VALUE);

            assertThat(newsroom.sync(ada)).isEmpty();
            assertThat(newsroom.visit(source).read().warnings()).isEmpty();
        }
    }

    @Test
    void oneHostCannotHideWhatTwoOthersHaveLost(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            claimUnbrokenSince(newsroom, 1, 0);
            Wire.loseDisks(newsroom, 2, 3);
            newsroom.acceptLoss();

            assertThat(newsroom.sync(ada)).contains(WARNING);
        }
    }

    @Test
    void norHideALaterLossByDatingAnEarlierOneAhead(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            claimUnbrokenSince(newsroom, 1, Long.MAX_VALUE);

            for (int losses = 0; losses < 2; losses++) {
                Wire.loseDisks(newsroom, 2, 3);
                newsroom.acceptLoss();
                ada = assertWarnedOnce(newsroom, ada, root.resolve("Ada"));
            }
        }
    }

    @Test
    void restartsAfterAPowerCutDoNotRaiseItAgain(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            Wire.restart(newsroom, 1, 2, 3);
            newsroom.awaitCaughtUp();
            ada = assertWarnedOnce(newsroom, ada, root.resolve("Ada"));

            for (int host = 1; host <= 3; host++) restart(newsroom, host);

            assertThat(newsroom.sync(ada)).isEmpty();
            assertThat(newsroom.sync(newsroom.hire("Ben")))
                    .as("a desk that was made since")
                    .isEmpty();
        }
    }

    @Test
    void itIsRaisedWhileAThirdHostIsDown(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            Wire.loseDisks(newsroom, 1, 2);
            newsroom.acceptLoss();
            newsroom.stop(3);

            assertThat(newsroom.sync(ada)).contains(WARNING);
        }
    }

    @Test
    void aHostThatCameAndWentBetweenTwoChecksCounts(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.start(newsroom.admin.addHost());
            newsroom.awaitCaughtUp();
            newsroom.cutOff(2);
            assertThat(newsroom.send(newsroom.newSource(), "on hosts 1 and 3")).isEqualTo(2);

            newsroom.stop(3);
            Wire.loseDisks(newsroom, 1);
            Wire.heal(newsroom);
            newsroom.replace(3, Leaving.LOST);
            newsroom.acceptLoss();

            assertWarnedOfLostTip(newsroom, ada);
        }
    }

    @Test
    void aDiskThatIsLostBetweenTwoReceiptsCounts(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            List<Address> hosts =
                    List.of(newsroom.key(1).address(), newsroom.key(2).address());
            var once = new AtomicBoolean(true);
            var signed = new CompletableFuture<Void>();
            newsroom.tamper(1, (request, honest) -> {
                if (Wire.writesLetter(request)) signed.completeOnTimeout(null, 200, TimeUnit.MILLISECONDS);
                return honest;
            });
            newsroom.network.tap = (from, to, bytes) -> {
                Request request = newsroom.parse(bytes);
                if (from.equals(hosts.getLast()) && request instanceof Request.Get)
                    throw new IOException("copying is slow");
                if (!Wire.writesLetter(request) || !to.equals(hosts.getLast()) || !once.getAndSet(false)) return;
                signed.join();
                assertThatCode(() -> {
                            Wire.loseDisks(newsroom, 1);
                            newsroom.awaitState(1, Standing.State.SERVING);
                        })
                        .doesNotThrowAnyException();
            };
            int copies = newsroom.send(newsroom.newSource(), "tip");
            newsroom.stop(2);
            newsroom.network.tap = (_, _, _) -> {};
            Disks.wipe(newsroom.disk(2));
            newsroom.start(2);
            newsroom.awaitCaughtUp();

            boolean warned = newsroom.sync(ada).contains(WARNING);
            boolean arrived = FakeNewsroom.texts(ada).contains("tip");
            assertThat(copies < 2 || arrived || warned)
                    .as("a tip with two receipts arrives, or the desk is warned")
                    .isTrue();
        }
    }

    /** The host had the tip in a run that has ended, so perhaps never while the other had it. */
    @Test
    void receiptsFromRunsThatKeepChangingAreNotTwoCopies(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            signWithAnEarlierRun(newsroom, 1);

            assertThat(newsroom.send(newsroom.newSource(), "tip")).isOne();
        }
    }

    /** Nothing is inferred from when the changes were signed, or from which copy of the folder signed them. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theAddedHostMayHaveSharedMailWithOneThatStayed(boolean otherLeaves, @TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            int added = newsroom.admin.addHost();
            newsroom.start(added);
            newsroom.awaitCaughtUp();
            int successor = otherLeaves ? newsroom.admin.replaceHost("2", Leaving.LOST) : 2;
            newsroom.cutOff(1);
            assertThat(newsroom.send(newsroom.newSource(), "on hosts 2 and 3")).isEqualTo(2);

            newsroom.stop(2);
            Disks.wipe(newsroom.disk(2));
            newsroom.loseDisk(added);
            Wire.heal(newsroom);
            newsroom.start(successor);
            newsroom.acceptLoss();

            assertWarnedOfLostTip(newsroom, ada);
        }
    }

    @Test
    void renewalsAreNotTakenForAHostThatCameAndWent(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            Wire.loseDisks(newsroom, 1);
            newsroom.awaitCaughtUp();
            for (int renewals = 0; renewals < 4; renewals++) newsroom.admin.renew(35, 30);
            newsroom.publish();
            assertThat(newsroom.sync(ada)).isEmpty();
        }
    }

    @Test
    void anOldDiskThatHasForgottenANewPeerDoesNotHideWhatBothLost(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            snapshot(newsroom, 1, root);
            newsroom.start(newsroom.admin.addHost());
            newsroom.awaitCaughtUp();
            newsroom.cutOff(2);
            assertThat(newsroom.send(newsroom.newSource(), "on hosts 1 and 3")).isEqualTo(2);

            newsroom.stop(3);
            Disks.wipe(newsroom.disk(3));
            rollBack(newsroom, 1, root);
            Wire.heal(newsroom);
            newsroom.awaitState(1, Standing.State.CATCHING_UP);
            newsroom.start(3);

            assertWarnedOfLostTip(newsroom, ada);
        }
    }

    @Test
    void aDeskThatAnEarlierVersionMadeAndNeverOpenedIsNotWarned(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.unlock(addJournalist(newsroom, root));
            EarlierDesk.forgetGeneration(ada);
            assertThat(newsroom.sync(ada)).doesNotContain(WARNING);
        }
    }

    @Test
    void aBackupFromBeforeTheFirstCheckDoesNotHideALoss(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.unlock(addJournalist(newsroom, root));
            Backup.write(ada, root.resolve("backup"));
            assertThat(newsroom.sync(ada)).isEmpty();
            sendAndLoseATip(newsroom);

            Backup.restore(root.resolve("backup"), root.resolve("restored"));
            JournalistStore restored = newsroom.unlock(root.resolve("restored"));
            assertWarnedOfLostTip(newsroom, restored);
            restored.warnings().onShown(List.of(WARNING));
            restored.close();
            assertThat(newsroom.sync(newsroom.unlock(root.resolve("restored")))).isEmpty();
        }
    }

    @Test
    void norDoesACopyOfTheFolderFromThen(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Disks.copy(addJournalist(newsroom, root), root.resolve("copy"));
            newsroom.sync(newsroom.unlock(root.resolve("Ada")));
            for (int host = 1; host <= 2; host++) snapshot(newsroom, host, root);
            assertThat(newsroom.send(newsroom.newSource(), "tip")).isEqualTo(2);
            Wire.leaveHostsApart(newsroom);
            for (int host = 1; host <= 2; host++) rollBack(newsroom, host, root);
            Wire.heal(newsroom);

            assertWarnedOfLostTip(newsroom, newsroom.unlock(root.resolve("copy")));
        }
    }

    @Test
    void evenIfTheHostsHaveLostItsPrekeysToo(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Disks.copy(addJournalist(newsroom, root), root.resolve("copy"));
            newsroom.sync(newsroom.unlock(root.resolve("Ada")));
            sendAndLoseATip(newsroom);

            assertWarnedOfLostTip(newsroom, newsroom.unlock(root.resolve("copy")));
        }
    }

    /** Returns the folder of a desk that has yet to make its first check. */
    private static Path addJournalist(FakeNewsroom newsroom, Path root) throws Exception {
        Path folder = root.resolve("Ada");
        var joining = new BootstrapOptions(List.of(), true, 1);
        newsroom.admin.addJournalist(
                JournalistStore.create(folder, FakeNewsroom.PASSPHRASE, "Ada", newsroom.invitation, joining));
        newsroom.publish();
        return folder;
    }

    private static void sendAndLoseATip(FakeNewsroom newsroom) throws Exception {
        assertThat(newsroom.send(newsroom.newSource(), "tip")).isEqualTo(2);
        Wire.loseDisks(newsroom, 1, 2);
        newsroom.acceptLoss();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aTipSentBetweenTwoLostDisksDoesNotHideThatEarlierMailIsLost(boolean sameVisit, @TempDir Path root)
            throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            SourceKeys source = newsroom.newSource();
            SourceSession first = sendToTwoAndRollBackTheSecond(newsroom, source, root);

            SourceSession second = sameVisit ? first : newsroom.visit(source);
            second.allowProvisional(true);
            second.send("later", List.of(), QUIET);

            assertWarnedOnceTheFirstDiskIsLost(newsroom, source, root);
        }
    }

    @Test
    void norIfTheHostWithTheEarlierTipCameBackOnlyAfterTheVisitHadBegun(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            SourceKeys source = newsroom.newSource();
            SourceSession visit = visitWithoutTheEarlierTip(newsroom, source, root);
            newsroom.network.services.put(newsroom.key(1).address(), newsroom.host(1));
            visit.send("later", List.of(), QUIET);

            assertWarnedOnceTheFirstDiskIsLost(newsroom, source, root);
        }
    }

    @Test
    void butSuchATipRaisesNoneIfTheOtherHostCatchesUpFirst(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            SourceKeys source = newsroom.newSource();
            SourceSession visit = visitWithoutTheEarlierTip(newsroom, source, root);
            newsroom.network.services.put(newsroom.key(1).address(), newsroom.host(1));
            visit.send("later", List.of(), QUIET);
            newsroom.network.tap = (_, _, _) -> {};
            newsroom.awaitCaughtUp();
            Wire.loseDisks(newsroom, 1);
            newsroom.awaitCaughtUp();

            assertThat(newsroom.visit(source).read().warnings()).isEmpty();
        }
    }

    @Test
    void evenIfItsSourceCouldNotSeeTheEarlierTip(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            SourceKeys source = newsroom.newSource();
            visitWithoutTheEarlierTip(newsroom, source, root).send("later", List.of(), QUIET);

            assertWarnedOnceTheFirstDiskIsLost(newsroom, source, root);
        }
    }

    /** That tip is only on host 1, which is silent. */
    private static SourceSession visitWithoutTheEarlierTip(FakeNewsroom newsroom, SourceKeys source, Path root)
            throws Exception {
        var _ = sendToTwoAndRollBackTheSecond(newsroom, source, root);
        newsroom.network.services.remove(newsroom.key(1).address());
        SourceSession visit = newsroom.visit(source);
        assertThat(visit.read().tips()).isZero();
        return visit;
    }

    @Test
    void aTipSentWhileAHostCatchesUpRaisesNoneByItself(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            SourceKeys source = newsroom.newSource();
            var _ = sendToTwoAndRollBackTheSecond(newsroom, source, root);
            newsroom.send(source, "later");

            Wire.heal(newsroom);
            newsroom.awaitCaughtUp();
            Wire.loseDisks(newsroom, 1);
            newsroom.awaitCaughtUp();

            assertThat(newsroom.visit(source).read().warnings()).isEmpty();
        }
    }

    /** The tip is confirmed by hosts 1 and 2. From then on the hosts cannot call each other. */
    private static SourceSession sendToTwoAndRollBackTheSecond(FakeNewsroom newsroom, SourceKeys source, Path root)
            throws Exception {
        newsroom.hire("Ada");
        for (int host = 1; host <= 2; host++) snapshot(newsroom, host, root);
        newsroom.cutOff(3);
        SourceSession visit = newsroom.visit(source);
        assertThat(visit.send("earlier", List.of(), QUIET).isConfirmed()).isTrue();
        Wire.leaveHostsApart(newsroom);
        rollBack(newsroom, 2, root);
        newsroom.awaitState(2, Standing.State.CATCHING_UP);
        return visit;
    }

    private static void assertWarnedOnceTheFirstDiskIsLost(FakeNewsroom newsroom, SourceKeys source, Path root)
            throws Exception {
        rollBack(newsroom, 1, root);
        newsroom.network.tap = (_, _, _) -> {};
        newsroom.awaitCaughtUp();
        SourceThread thread = newsroom.visit(source).read();
        assertThat(thread.tipsStored()).isOne();
        assertThat(thread.warnings()).anyMatch(LossWarningTest::saysMayHaveLost);
    }

    @Test
    void aSourceIsWarnedWhenOnlyTheReplyIsLost(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            newsroom.sync(ada);
            for (int host = 1; host <= 2; host++) snapshot(newsroom, host, root);
            assertThat(newsroom.connect(ada).reply(source.thread().id(), "reply"))
                    .isEqualTo(2);
            assertThat(newsroom.visit(source).read().warnings()).isEmpty();

            Wire.leaveHostsApart(newsroom);
            for (int host = 1; host <= 2; host++) rollBack(newsroom, host, root);
            Wire.heal(newsroom);
            newsroom.awaitCaughtUp();

            SourceThread thread = newsroom.visit(source).read();
            assertThat(thread.tipsStored()).isOne();
            assertThat(thread.replies()).isEmpty();
            assertThat(thread.warnings()).singleElement().matches(LossWarningTest::saysMayHaveLost);

            // By then all that was written before it has expired.
            newsroom.network.daysAhead = 32;
            assertThat(newsroom.visit(source).read().warnings()).isEmpty();
        }
    }

    @Test
    void aSourceIsNotWarnedWhenDisksAndHostsAreReplacedOneAtATime(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            newsroom.start(newsroom.admin.addHost());
            newsroom.awaitCaughtUp();
            replaceFirstHost(newsroom);

            for (int host : List.of(2, 4, 2)) {
                Wire.loseDisks(newsroom, host);
                newsroom.awaitCaughtUp();
                assertThat(newsroom.visit(source).read().warnings()).isEmpty();
            }
        }
    }

    @Test
    void aSourceIsNotWarnedAfterAFortnightOfNightlyRestarts(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            for (int restarts = 0; restarts < 28; restarts++) restart(newsroom, 1 + restarts % 2);
            assertThat(newsroom.visit(source).read().warnings()).isEmpty();
        }
    }

    @Test
    void aSourceWhoMissedOneHostIsNotWarnedWhenTheOtherRestarts(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            newsroom.hire("Ada");
            restart(newsroom, 1);
            newsroom.cutOff(2);
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            Wire.heal(newsroom);
            newsroom.awaitCaughtUp();

            restart(newsroom, 1);

            assertThat(newsroom.visit(source).read().warnings()).isEmpty();
        }
    }

    @Test
    void aSourceWhoMissedTwoHostsIsWarnedOnlyOnceBothHaveRestarted(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            newsroom.hire("Ada");
            Wire.leaveOneWriter(newsroom, 2);
            SourceKeys source = newsroom.newSource();
            assertThat(newsroom.send(source, "tip")).isOne();
            Wire.heal(newsroom);
            newsroom.awaitCaughtUp();
            assertThat(newsroom.visit(source).read().warnings()).isEmpty();

            Wire.loseDisks(newsroom, 2, 3);
            newsroom.acceptLoss();

            assertThat(newsroom.visit(source).read().warnings()).anyMatch(LossWarningTest::saysMayHaveLost);
        }
    }

    @Test
    void oneHostCannotHideFromASourceWhatARemovedHostAndAnotherHaveLost(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            claimUnbrokenSince(newsroom, 3, 0);

            newsroom.stop(2);
            Wire.loseDisks(newsroom, 1);
            newsroom.replace(2, Leaving.LOST);
            newsroom.acceptLoss();

            assertThat(newsroom.visit(source).read().warnings()).anyMatch(LossWarningTest::saysMayHaveLost);
        }
    }

    @Test
    void aFullHostDoesNotVouchForAReplyThatItHadNoRoomFor(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            SourceKeys source = replyWhileTheThirdHostHas(newsroom, 1);
            newsroom.stop(2);
            Wire.loseDisks(newsroom, 1);
            newsroom.replace(2, Leaving.LOST);
            newsroom.acceptLoss();
            for (int host : List.of(1, 4)) newsroom.awaitState(host, Standing.State.SERVING);

            SourceThread thread = newsroom.visit(source).read();

            assertThat(thread.replies()).isEmpty();
            assertThat(thread.warnings()).anyMatch(LossWarningTest::saysMayHaveLost);
        }
    }

    @Test
    void oneThatHadRoomDoes(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            SourceKeys source = replyWhileTheThirdHostHas(newsroom, 1 << 30);
            newsroom.stop(2);
            newsroom.replace(2, Leaving.LOST);
            newsroom.awaitCaughtUp();
            Wire.loseDisks(newsroom, 1);
            newsroom.awaitCaughtUp();

            SourceThread thread = newsroom.visit(source).read();

            assertThat(thread.replies()).hasSize(1);
            assertThat(thread.warnings()).isEmpty();
        }
    }

    private static SourceKeys replyWhileTheThirdHostHas(FakeNewsroom newsroom, long quota) throws Exception {
        JournalistStore ada = newsroom.hire("Ada");
        SourceKeys source = newsroom.newSource();
        newsroom.send(source, "tip");
        newsroom.sync(ada);
        newsroom.awaitCaughtUp();
        newsroom.stop(3);
        newsroom.start(3, quota);
        newsroom.awaitCaughtUp();
        assertThat(newsroom.connect(ada).reply(source.thread().id(), "reply")).isEqualTo(2);
        return source;
    }

    @Test
    void aHostWhoseRunKeepsChangingDoesNotKeepTwoOthersFromCounting(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            newsroom.hire("Ada");
            signWithAnEarlierRun(newsroom, 1);
            // Host 3 has the tip from the others, and is never among the first two to sign.
            newsroom.tamper(
                    3,
                    (request, honest) ->
                            Wire.writesMail(request) ? Response.Declined.as(Refusal.Reason.FAILING) : honest);

            assertThat(newsroom.send(newsroom.newSource(), "tip")).isEqualTo(2);
        }
    }

    private static void restart(FakeNewsroom newsroom, int host) throws Exception {
        newsroom.stop(host);
        newsroom.start(host);
        newsroom.awaitCaughtUp();
    }

    private static void replaceFirstHost(FakeNewsroom newsroom) throws Exception {
        newsroom.stop(1);
        newsroom.replace(1, Leaving.LOST);
        newsroom.awaitCaughtUp();
    }

    private static void snapshot(FakeNewsroom newsroom, int host, Path root) throws Exception {
        newsroom.awaitCaughtUp();
        newsroom.stop(host);
        Disks.copy(newsroom.disk(host), root.resolve("snapshot-" + host));
        newsroom.start(host);
        newsroom.awaitCaughtUp();
    }

    private static void rollBack(FakeNewsroom newsroom, int host, Path root) throws Exception {
        newsroom.stop(host);
        Disks.wipe(newsroom.disk(host));
        Disks.copy(root.resolve("snapshot-" + host), newsroom.disk(host));
        newsroom.start(host);
    }

    /** It goes on running, and never hears that host 4 has its seat. */
    private static void removeFirstHostUnawares(FakeNewsroom newsroom, Path root) throws Exception {
        snapshot(newsroom, 2, root);
        newsroom.cutOff(1);
        newsroom.awaitState(newsroom.replace(1, Leaving.SEIZED), Standing.State.SERVING);
    }

    /** Host 2 forgets the removal with an old disk. It is left stopped, and has lost that too. */
    private static void offerATipToBoth(FakeNewsroom newsroom, Path root) throws Exception {
        Disks.wipe(newsroom.disk(2));
        Disks.copy(root.resolve("snapshot-2"), newsroom.disk(2));
        startSecondHostAloneWithFirst(newsroom);

        SourceSession.Sent sent = newsroom.visit(newsroom.newSource()).send("on hosts 1 and 2", List.of(), QUIET);
        assertThat(sent.describe()).contains("not yet confirmed");

        newsroom.stop(1);
        newsroom.stop(2);
        Disks.wipe(newsroom.disk(2));
        Wire.heal(newsroom);
    }

    private static void assertNothingConfirmedIsLost(FakeNewsroom newsroom, JournalistStore desk) throws Exception {
        newsroom.awaitCaughtUp();
        assertThat(newsroom.sync(desk)).isEmpty();
    }

    private static void startSecondHostAloneWithFirst(FakeNewsroom newsroom) throws Exception {
        Set<Address> silent = Set.of(newsroom.key(3).address(), newsroom.key(4).address());
        newsroom.network.tap = (from, to, _) -> {
            if (silent.contains(from) || silent.contains(to)) throw new IOException("they are cut off");
        };
        newsroom.start(2);
        Polling.await("host 2", () -> newsroom.state(2) != Standing.State.STARTING);
    }

    private static void assertWarnedOfLostTip(FakeNewsroom newsroom, JournalistStore desk) throws Exception {
        newsroom.awaitCaughtUp();
        List<String> warnings = newsroom.sync(desk);
        assertThat(FakeNewsroom.texts(desk)).isEmpty();
        assertThat(warnings).contains(WARNING);
    }

    /** Returns the desk, opened again. */
    private static JournalistStore assertWarnedOnce(FakeNewsroom newsroom, JournalistStore desk, Path folder)
            throws Exception {
        assertThat(newsroom.sync(desk)).containsExactly(WARNING);
        desk.warnings().onShown(List.of(WARNING));
        desk.close();
        JournalistStore again = newsroom.unlock(folder);
        assertThat(newsroom.sync(again)).isEmpty();
        return again;
    }

    private static boolean saysMayHaveLost(String warning) {
        return warning.contains("they may have lost messages and replies");
    }

    private static void damageBodies(Path file) throws Exception {
        try (var database = DriverManager.getConnection("jdbc:sqlite:" + file);
                var statement = database.createStatement()) {
            statement.execute("UPDATE records SET bytes = x'00' WHERE kind = 2");
        }
    }

    private static void claimUnbrokenSince(FakeNewsroom newsroom, int host, long time) throws Exception {
        newsroom.tamperWithEnvelopes(host, (_, honest) -> {
            Standing it = honest.standing();
            return new Response.Envelope(
                    new Standing(it.view(), it.state(), time, it.founding(), it.hasAllChunks(), it.percentFull()),
                    honest.response());
        });
    }

    private static void signWithAnEarlierRun(FakeNewsroom newsroom, int host) throws Exception {
        Standing earlier = newsroom.host(host).store().standing();
        restart(newsroom, host);
        newsroom.tamperWithEnvelopes(
                host,
                (_, honest) -> honest.response() instanceof Response.Holdings
                        ? new Response.Envelope(earlier, honest.response())
                        : honest);
    }
}
