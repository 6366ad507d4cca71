package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.format.Handover;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.SealedLetter;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.journalist.Backup;
import org.hollowmere.newsroom.journalist.EarlierDesk;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.protocol.Freshness;
import org.hollowmere.newsroom.protocol.Lineage;
import org.hollowmere.newsroom.protocol.Request;
import org.hollowmere.newsroom.protocol.Response;
import org.hollowmere.newsroom.rpc.BootstrapOptions;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.source.SourceSession;
import org.hollowmere.newsroom.source.SourceThread;
import org.hollowmere.newsroom.text.Text;
import org.hollowmere.store.Polling;
import org.hollowmere.store.platform.Days;
import org.hollowmere.testing.Disks;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A desk is warned whenever two hosts may have lost the same mail, and not otherwise. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class LossWarningTest {
    private static final String WARNING = Text.of("warning_may_have_lost");

    @Test
    void replacingOneDiskAtATimeRaisesNoneHoweverOften(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            for (int host : List.of(1, 2, 3, 1, 2, 3)) {
                loseDisks(newsroom, host);
                newsroom.awaitCaughtUp();
            }
            assertThat(newsroom.sync(ada)).isEmpty();
        }
    }

    @Test
    void norDoesRestartingAHostAfterAnotherWasReplaced(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            replaceFirstHost(newsroom);
            for (int host : List.of(2, 3, 2)) {
                newsroom.stop(host);
                newsroom.start(host);
                newsroom.awaitCaughtUp();
            }
            assertThat(newsroom.sync(ada)).isEmpty();
        }
    }

    @Test
    @ExpectedToFail("A host with a new disk has only a third host's word for what it shared with a removed one")
    void norDoesReplacingADiskAfterThat(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            replaceFirstHost(newsroom);
            loseDisks(newsroom, 2);
            newsroom.awaitCaughtUp();
            assertThat(newsroom.sync(ada)).isEmpty();
        }
    }

    /** Hosts 2 and 3 and the desk end up knowing just what they know above, but here a tip is lost. */
    @Test
    void butADiskThatSharedMailWithTheRemovedHostMeanwhileDoes(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            removeFirstHostUnawares(newsroom, root);
            newsroom.stop(2);
            loseATipSharedWithIt(newsroom, root);
            newsroom.start(2);
            assertWarnedOfLostTip(newsroom, ada);
        }
    }

    @Test
    @ExpectedToFail("journal/bugs/loss-beside-a-removed-host.md")
    void evenIfTheDeskHasCheckedSinceTheRemoval(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            removeFirstHostUnawares(newsroom, root);
            assertThat(newsroom.sync(ada)).doesNotContain(WARNING);
            newsroom.stop(2);
            loseATipSharedWithIt(newsroom, root);
            newsroom.start(2);
            assertWarnedOfLostTip(newsroom, ada);
        }
    }

    @Test
    @ExpectedToFail("journal/bugs/loss-beside-a-removed-host.md")
    void orIfTheDiskBeforeItIsRestored(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            removeFirstHostUnawares(newsroom, root);
            newsroom.stop(2);
            Disks.copy(newsroom.disk(2), root.resolve("backup"));
            loseATipSharedWithIt(newsroom, root);
            Disks.copy(root.resolve("backup"), newsroom.disk(2));
            newsroom.start(2);
            assertWarnedOfLostTip(newsroom, ada);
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
                startSecondHostWithoutThird(newsroom);
                assertThat(newsroom.send(newsroom.newSource(), "on hosts 1 and 2"))
                        .isOne();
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
            startSecondHostWithoutThird(newsroom);
            newsroom.network.daysAhead = 0;
            newsroom.network.networkErrorDays = 0;
            assertThat(newsroom.send(newsroom.newSource(), "on hosts 1 and 2")).isOne();
        }
    }

    @ParameterizedTest
    @CsvSource({"0, 2", "2, 1"})
    void anAddedHostIsTakenToHaveLostADiskOnlyFromItsThirdDay(int days, int copies, @TempDir Path root)
            throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            int added = newsroom.admin.addHost();
            newsroom.stop(2);
            newsroom.network.daysAhead = days;
            newsroom.start(added);
            newsroom.publish();
            newsroom.awaitCaughtUp();
            assertThat(newsroom.send(newsroom.newSource(), "tip")).isEqualTo(copies);
        }
    }

    @Test
    void itCountsOnceItHasHeardFromEveryPeerEvenAfterARestart(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            newsroom.hire("Ada");
            newsroom.stop(2);
            Disks.wipe(newsroom.disk(2));
            startSecondHostWithoutThird(newsroom);
            newsroom.network.tap = (_, _, _) -> {};
            newsroom.awaitCaughtUp();
            newsroom.stop(2);
            startSecondHostWithoutThird(newsroom);
            assertThat(newsroom.send(newsroom.newSource(), "tip")).isEqualTo(2);
        }
    }

    @Test
    void orOnceTheSilentOneIsRemoved(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            newsroom.hire("Ada");
            newsroom.stop(3);
            newsroom.stop(2);
            Disks.wipe(newsroom.disk(2));
            startSecondHostWithoutThird(newsroom);
            newsroom.admin.removeHost(3);
            newsroom.publish();
            newsroom.awaitCaughtUp();
            assertThat(newsroom.send(newsroom.newSource(), "tip")).isEqualTo(2);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aHostDoesNotVouchForARemovedOnesMailOnceItHasLostSome(boolean losesFile, @TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.awaitCaughtUp();
            Address third = newsroom.key(3).address();
            newsroom.network.tap = (from, to, _) -> {
                if (from.equals(third) || to.equals(third)) throw new IOException("host 3 is cut off");
            };
            newsroom.send(newsroom.newSource(), "on hosts 1 and 2", FakeNewsroom.InMemory.random("a", 100));
            newsroom.stop(1);
            newsroom.admin.removeHost(1);
            newsroom.publish();
            newsroom.stop(2);
            if (losesFile) Disks.wipe(newsroom.disk(2).resolve("files"));
            else damageBodies(newsroom.disk(2).resolve("host.db"));
            newsroom.network.tap = (_, _, _) -> {};
            // The second start finds no damage.
            for (int starts = 0; starts < 2; starts++) {
                if (starts > 0) newsroom.stop(2);
                newsroom.start(2);
                newsroom.awaitCaughtUp();
            }
            assertThat(newsroom.sync(ada)).contains(WARNING);
        }
    }

    @Test
    void theOnlyHostThatIsLeftCannotShowThatItsDiskIsNew(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.admin.removeHost(1);
            newsroom.publish();
            newsroom.stop(1);
            newsroom.stop(2);
            newsroom.start(2);
            newsroom.vouch();
            assertThat(newsroom.sync(ada)).contains(WARNING);
        }
    }

    /** No lineage covers what a host signs for once its peer has removed it. */
    @Test
    void aHostThatWasRemovedDuringAnUploadIsNotASecondCopy(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            newsroom.hire("Ada");
            newsroom.stop(3);
            HostGroup before = newsroom.dial();
            SourceKeys source = newsroom.newSource();
            var letter = new Letter(source.thread(), null, 0, 0, before.dayForWriting(), "tip", List.of(), null);
            Item tip = SealedLetter.tip(letter, source, before.directory(1), false, new SecureRandom());
            newsroom.admin.removeHost(1);
            newsroom.publish();

            assertThat(Upload.store(before, tip, Upload.ProgressListener.NONE)).isEqualTo(1);
        }
    }

    @Test
    void oneHostCannotRaiseIt(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            claim(newsroom, 1, new Lineage(Long.MAX_VALUE, List.of(), Map.of()));
            assertThat(newsroom.sync(ada)).isEmpty();
        }
    }

    @Test
    void oneHostCannotHideWhatTwoOthersHaveLost(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            Lineage boast = newsroom.listingAt(1).lineage();
            var runs = new ArrayList<Long>();
            for (int host = 1; host <= 3; host++)
                runs.add(newsroom.listingAt(host).lineage().run());
            for (Address host : newsroom.invitation.hosts()) boast = boast.inheriting(host, runs);
            claim(newsroom, 1, boast);
            loseDisks(newsroom, 2, 3);
            newsroom.awaitCaughtUp();
            assertThat(newsroom.sync(ada)).contains(WARNING);
        }
    }

    @Test
    void itIsRaisedWhileAThirdHostIsDown(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.stop(2);
            newsroom.stop(3);
            loseDisks(newsroom, 1);
            Disks.wipe(newsroom.disk(2));
            newsroom.start(2);
            newsroom.start(3);
            newsroom.awaitCaughtUp();
            newsroom.stop(3);
            assertThat(newsroom.sync(ada)).contains(WARNING);
        }
    }

    @Test
    void aHostThatCameAndWentBetweenTwoChecksCounts(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.start(newsroom.admin.addHost());
            newsroom.publish();
            Address second = newsroom.key(2).address();
            newsroom.network.tap = (from, to, _) -> {
                if (from.equals(second) || to.equals(second)) throw new IOException("host 2 is cut off");
            };
            assertThat(newsroom.send(newsroom.newSource(), "on hosts 1 and 3")).isEqualTo(2);
            newsroom.stop(3);
            newsroom.admin.removeHost(3);
            loseDisks(newsroom, 1);
            newsroom.network.tap = (_, _, _) -> {};
            newsroom.publish();
            newsroom.awaitCaughtUp();
            assertThat(newsroom.sync(ada)).contains(WARNING);
        }
    }

    @Test
    void aDiskThatIsLostBetweenTwoReceiptsCounts(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            List<Address> hosts =
                    List.of(newsroom.key(1).address(), newsroom.key(2).address());
            var firstPut = new CompletableFuture<Thread>();
            var once = new AtomicBoolean(true);
            newsroom.network.tap = (from, to, bytes) -> {
                Request request = newsroom.parse(bytes);
                if (hosts.contains(from) && request instanceof Request.Get) throw new IOException("copying is slow");
                if (!(request instanceof Request.Put)) return;
                if (to.equals(hosts.getFirst())) firstPut.complete(Thread.currentThread());
                else if (once.getAndSet(false))
                    assertThatCode(() -> {
                                // That thread ends when the source has host 1's receipt.
                                firstPut.get().join();
                                loseDisks(newsroom, 1);
                                newsroom.awaitCaughtUp();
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

    /** Each host has the tip whenever it is asked, but after a restart, so perhaps never while the other has it. */
    @Test
    void receiptsFromRunsThatKeepChangingAreNotTwoCopies(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            var runs = new AtomicLong();
            newsroom.tamper(
                    1,
                    (_, honest) -> honest instanceof Response.Progress it
                            ? new Response.Progress(it.chunks(), it.receipt(), runs.incrementAndGet())
                            : honest);
            assertThat(newsroom.send(newsroom.newSource(), "tip")).isOne();
        }
    }

    @Test
    void renewalsAreNotTakenForAHostThatCameAndWent(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            loseDisks(newsroom, 1);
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
            Address second = newsroom.key(2).address();
            newsroom.network.tap = (from, to, _) -> {
                if (from.equals(second) || to.equals(second)) throw new IOException("host 2 is cut off");
            };
            newsroom.start(newsroom.admin.addHost());
            newsroom.publish();
            assertThat(newsroom.send(newsroom.newSource(), "on hosts 1 and 3")).isEqualTo(2);
            newsroom.stop(3);
            Disks.wipe(newsroom.disk(3));
            loseDisks(newsroom, 1);
            newsroom.network.tap = (_, _, _) -> {};
            Polling.await("host 1", () -> newsroom.listingAt(1).freshness() == Freshness.CAUGHT_UP);
            newsroom.start(3);
            newsroom.awaitCaughtUp();
            assertThat(newsroom.sync(ada)).contains(WARNING);
        }
    }

    @Test
    @ExpectedToFail("journal/bugs/unopened-desk-warns-after-upgrade.md")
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
            var prekeys = new Request.PutDirectory(newsroom.dial().directory(1));
            sendAndLoseATip(newsroom);
            // Disks from just before the tip.
            var _ = newsroom.dial().askAll(host -> host.ask(prekeys));

            assertWarnedOfLostTip(newsroom, newsroom.unlock(root.resolve("copy")));
        }
    }

    @Test
    @ExpectedToFail("journal/bugs/loss-with-no-earlier-checkpoint.md")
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
        loseDisks(newsroom, 1, 2);
        newsroom.publish();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aTipSentBetweenTwoLostDisksDoesNotHideThatEarlierMailIsLost(boolean sameVisit, @TempDir Path root)
            throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            SourceSession first = newsroom.visit(source);
            first.send("earlier", List.of(), Upload.ProgressListener.NONE);
            loseSecondDiskAndCopyNothing(newsroom, ada);
            SourceSession second = sameVisit ? first : newsroom.visit(source);
            second.send("later", List.of(), Upload.ProgressListener.NONE);

            assertWarnedOnceTheFirstDiskIsLost(newsroom, source);
        }
    }

    @Test
    void norIfTheHostWithTheEarlierTipCameBackOnlyAfterTheVisitHadBegun(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            SourceKeys source = newsroom.newSource();
            SourceSession visit = visitWithoutTheEarlierTip(newsroom, source);
            newsroom.network.services.put(newsroom.key(1).address(), newsroom.host(1));
            visit.send("later", List.of(), Upload.ProgressListener.NONE);

            assertWarnedOnceTheFirstDiskIsLost(newsroom, source);
        }
    }

    @Test
    void butSuchATipRaisesNoneIfTheOtherHostCatchesUpFirst(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            SourceKeys source = newsroom.newSource();
            SourceSession visit = visitWithoutTheEarlierTip(newsroom, source);
            newsroom.network.services.put(newsroom.key(1).address(), newsroom.host(1));
            visit.send("later", List.of(), Upload.ProgressListener.NONE);
            newsroom.network.tap = (_, _, _) -> {};
            newsroom.awaitCaughtUp();
            loseDisks(newsroom, 1);
            newsroom.awaitCaughtUp();

            assertThat(newsroom.visit(source).read().warnings()).isEmpty();
        }
    }

    @Test
    @ExpectedToFail("journal/bugs/loss-with-no-earlier-checkpoint.md")
    void evenIfItsSourceCouldNotSeeTheEarlierTip(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            SourceKeys source = newsroom.newSource();
            visitWithoutTheEarlierTip(newsroom, source).send("later", List.of(), Upload.ProgressListener.NONE);

            assertWarnedOnceTheFirstDiskIsLost(newsroom, source);
        }
    }

    /** That tip is only on host 1, which is silent. */
    private static SourceSession visitWithoutTheEarlierTip(FakeNewsroom newsroom, SourceKeys source) throws Exception {
        JournalistStore ada = newsroom.hire("Ada");
        newsroom.send(source, "earlier");
        loseSecondDiskAndCopyNothing(newsroom, ada);
        newsroom.network.services.remove(newsroom.key(1).address());
        HostGroup hosts = newsroom.dial();
        var visit = new SourceSession(hosts, hosts.viewDirectory(1), source);
        assertThat(visit.canRead()).isFalse();
        visit.allowProvisional(true);
        return visit;
    }

    @Test
    void aTipSentWhileAHostCatchesUpRaisesNoneByItself(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "earlier");
            loseSecondDiskAndCopyNothing(newsroom, ada);
            newsroom.send(source, "later");
            newsroom.network.tap = (_, _, _) -> {};
            newsroom.awaitCaughtUp();
            loseDisks(newsroom, 1);
            newsroom.awaitCaughtUp();

            assertThat(newsroom.visit(source).read().warnings()).isEmpty();
        }
    }

    private static void loseSecondDiskAndCopyNothing(FakeNewsroom newsroom, JournalistStore desk) throws Exception {
        newsroom.network.tap = (_, _, request) -> {
            if (newsroom.parse(request) instanceof Request.ListAll) throw new IOException("the hosts are cut apart");
        };
        loseDisks(newsroom, 2);
        newsroom.sync(desk);
    }

    private static void assertWarnedOnceTheFirstDiskIsLost(FakeNewsroom newsroom, SourceKeys source) throws Exception {
        loseDisks(newsroom, 1);
        newsroom.network.tap = (_, _, _) -> {};
        newsroom.awaitCaughtUp();
        SourceThread thread = newsroom.visit(source).read();
        assertThat(thread.tipsStored()).isOne();
        assertThat(thread.warnings()).contains(Text.of("source_may_have_lost"));
    }

    @Test
    void aSourceIsWarnedWhenOnlyTheReplyIsLost(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            newsroom.sync(ada);
            var tip = newsroom.dial()
                    .connect(newsroom.key(1).address())
                    .getItem(
                            ada.inbox().letters(source.thread().id()).getFirst().id());
            assertThat(newsroom.connect(ada).reply(source.thread().id(), "reply"))
                    .isEqualTo(2);
            assertThat(newsroom.visit(source).read().warnings()).isEmpty();

            // Disks from before the reply.
            loseDisks(newsroom, 1, 2);
            newsroom.publish();
            Upload.store(newsroom.dial(), tip, Upload.ProgressListener.NONE);
            newsroom.awaitCaughtUp();
            SourceThread thread = newsroom.visit(source).read();
            assertThat(thread.tipsStored()).isOne();
            assertThat(thread.replies()).isEmpty();
            assertThat(thread.warnings()).containsExactly(Text.of("source_may_have_lost"));
        }
    }

    @Test
    void aSourceIsNotWarnedWhenDisksAndHostsAreReplacedOneAtATime(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            newsroom.start(newsroom.admin.addHost());
            newsroom.publish();
            newsroom.awaitCaughtUp();
            newsroom.admin.removeHost(2);
            newsroom.publish();
            newsroom.stop(2);
            newsroom.awaitCaughtUp();
            for (int host : List.of(1, 3, 1)) {
                loseDisks(newsroom, host);
                newsroom.publish();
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
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            restart(newsroom, 1);
            Address first = newsroom.key(1).address();
            newsroom.network.tap = (from, to, _) -> {
                if (!from.equals(first) && !to.equals(first)) throw new IOException("host 2 is slow");
            };
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            newsroom.network.tap = (_, _, _) -> {};
            newsroom.awaitCaughtUp();
            restart(newsroom, 1);
            assertThat(newsroom.visit(source).read().warnings()).isEmpty();
        }
    }

    @Test
    void aSourceWhoMissedTwoHostsIsWarnedOnlyOnceBothHaveRestarted(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            newsroom.hire("Ada");
            newsroom.awaitCaughtUp();
            Address first = newsroom.key(1).address();
            newsroom.network.tap = (from, to, _) -> {
                if (!from.equals(first) && !to.equals(first)) throw new IOException("hosts 2 and 3 are slow");
            };
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            newsroom.network.tap = (_, _, _) -> {};
            newsroom.awaitCaughtUp();
            assertThat(newsroom.visit(source).read().warnings()).isEmpty();

            loseDisks(newsroom, 2, 3);
            newsroom.awaitCaughtUp();
            assertThat(newsroom.visit(source).read().warnings()).contains(Text.of("source_may_have_lost"));
        }
    }

    @Test
    void oneHostCannotHideFromASourceWhatARemovedHostAndAnotherHaveLost(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip");
            newsroom.awaitCaughtUp();
            Lineage before = newsroom.listingAt(1).lineage();
            newsroom.stop(2);
            loseDisks(newsroom, 1);
            newsroom.admin.removeHost(2);
            newsroom.publish();
            newsroom.awaitCaughtUp();
            assertThat(newsroom.visit(source).read().warnings()).contains(Text.of("source_may_have_lost"));

            Lineage honest = newsroom.listingAt(3).lineage();
            Handover own = Handover.sign(newsroom.key(3), newsroom.key(2).address(), List.of(before.run()));
            claim(newsroom, 3, honest.takingOver(List.of(own)));
            assertThat(newsroom.visit(source).read().warnings()).contains(Text.of("source_may_have_lost"));
            var forged = new Handover(newsroom.key(1).address(), own.removed(), own.runs(), own.signature());
            claim(newsroom, 3, honest.takingOver(List.of(forged)));
            assertThat(newsroom.visit(source).read().warnings()).contains(Text.of("source_may_have_lost"));
        }
    }

    @Test
    void aFullHostDoesNotVouchForAReplyThatItHadNoRoomFor(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            SourceKeys source = handOverAReplyLate(newsroom, 1);
            loseDisks(newsroom, 1);
            newsroom.publish();

            SourceThread thread = newsroom.visit(source).read();
            assertThat(thread.replies()).isEmpty();
            assertThat(thread.warnings()).contains(Text.of("source_may_have_lost"));
        }
    }

    @Test
    void oneThatHadRoomDoes(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            SourceKeys source = handOverAReplyLate(newsroom, 1 << 30);
            loseDisks(newsroom, 1);
            newsroom.publish();
            newsroom.awaitCaughtUp();

            SourceThread thread = newsroom.visit(source).read();
            assertThat(thread.replies()).hasSize(1);
            assertThat(thread.warnings()).isEmpty();
        }
    }

    /** Host 3 hears first that host 2 is removed, and catches up. Hosts 1 and 2 take a reply before they hear of it. */
    private static SourceKeys handOverAReplyLate(FakeNewsroom newsroom, long quotaOfThird) throws Exception {
        JournalistStore ada = newsroom.hire("Ada");
        SourceKeys source = newsroom.newSource();
        newsroom.send(source, "tip");
        newsroom.sync(ada);
        newsroom.awaitCaughtUp();
        newsroom.stop(3);
        newsroom.start(3, quotaOfThird);
        newsroom.awaitCaughtUp();

        Address first = newsroom.key(1).address();
        Address third = newsroom.key(3).address();
        newsroom.network.tap = (_, to, _) -> {
            if (to.equals(third)) throw new IOException("nobody reaches host 3");
        };
        newsroom.admin.removeHost(2);
        var removal = new KeyDirectory(newsroom.admin.roster(), List.of());
        newsroom.host(3).answer(first, new Request.PutDirectory(removal).toBytes());
        Polling.await("host 3", () -> newsroom.listingAt(3).freshness() == Freshness.CAUGHT_UP);
        assertThat(newsroom.connect(ada).reply(source.thread().id(), "reply")).isEqualTo(2);

        newsroom.stop(2);
        newsroom.publish();
        var listings = new AtomicLong();
        newsroom.network.tap = (from, _, request) -> {
            if (from.equals(third) && newsroom.parse(request) instanceof Request.ListAll) listings.incrementAndGet();
        };
        Polling.await("host 3 to have read the handover twice", () -> {
            newsroom.host(3).answer(first, new Request.Changed().toBytes());
            return listings.get() > 2;
        });
        return source;
    }

    @Test
    void aHostWhoseRunKeepsChangingDoesNotKeepTwoOthersFromCounting(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            newsroom.hire("Ada");
            var runs = new AtomicLong();
            newsroom.tamper(
                    1,
                    (_, honest) -> honest instanceof Response.Progress it
                            ? new Response.Progress(it.chunks(), it.receipt(), runs.incrementAndGet())
                            : honest);
            // Host 3 has the tip from the others, and is never among the first two to sign.
            newsroom.tamper(
                    3,
                    (request, honest) -> request instanceof Request.Put
                            ? new Response.Refused(Response.Refusal.STORAGE_FAILED)
                            : honest);
            newsroom.network.tap = (_, _, request) -> {
                if (newsroom.parse(request) instanceof Request.GetProgress)
                    LockSupport.parkNanos(Duration.ofMillis(200).toNanos());
            };
            SourceSession visit = newsroom.visit(newsroom.newSource());
            assertThat(visit.send("tip", List.of(), Upload.ProgressListener.NONE)
                            .copies())
                    .isEqualTo(2);
        }
    }

    private static void restart(FakeNewsroom newsroom, int host) throws Exception {
        newsroom.stop(host);
        newsroom.start(host);
        newsroom.awaitCaughtUp();
    }

    private static void replaceFirstHost(FakeNewsroom newsroom) throws Exception {
        newsroom.start(newsroom.admin.addHost());
        newsroom.publish();
        newsroom.awaitCaughtUp();
        newsroom.admin.removeHost(1);
        newsroom.publish();
        newsroom.stop(1);
        newsroom.awaitCaughtUp();
    }

    private static void removeFirstHostUnawares(FakeNewsroom newsroom, Path root) throws Exception {
        newsroom.awaitCaughtUp();
        newsroom.stop(2);
        Disks.copy(newsroom.disk(2), root.resolve("before"));
        newsroom.start(2);
        newsroom.awaitCaughtUp();
        cutOff(newsroom, 1);
        newsroom.admin.removeHost(1);
        newsroom.publish();
        for (int host : List.of(2, 3))
            Polling.await("host " + host, () -> newsroom.listingAt(host).freshness() == Freshness.CAUGHT_UP);
    }

    /** Host 3 keeps silent, so host 2 forgets the removal with an old disk. It is left stopped, and has lost that too. */
    private static void loseATipSharedWithIt(FakeNewsroom newsroom, Path root) throws Exception {
        Disks.wipe(newsroom.disk(2));
        Disks.copy(root.resolve("before"), newsroom.disk(2));
        startSecondHostWithoutThird(newsroom);
        assertThat(newsroom.send(newsroom.newSource(), "on hosts 1 and 2")).isEqualTo(2);
        newsroom.stop(1);
        newsroom.stop(2);
        Disks.wipe(newsroom.disk(2));
        newsroom.network.tap = (_, _, _) -> {};
    }

    private static void startSecondHostWithoutThird(FakeNewsroom newsroom) throws Exception {
        cutOff(newsroom, 3);
        newsroom.start(2);
        Polling.await("host 2", () -> newsroom.listingAt(2).freshness() != Freshness.STALE);
    }

    private static void assertWarnedOfLostTip(FakeNewsroom newsroom, JournalistStore desk) throws Exception {
        newsroom.awaitCaughtUp();
        List<String> warnings = newsroom.sync(desk);
        assertThat(FakeNewsroom.texts(desk)).isEmpty();
        assertThat(warnings).contains(WARNING);
    }

    private static void cutOff(FakeNewsroom newsroom, int host) throws Exception {
        Address address = newsroom.key(host).address();
        newsroom.network.tap = (from, to, _) -> {
            if (from.equals(address) || to.equals(address)) throw new IOException("it is cut off");
        };
    }

    private static void damageBodies(Path file) throws Exception {
        try (var database = DriverManager.getConnection("jdbc:sqlite:" + file);
                var statement = database.createStatement()) {
            statement.execute("UPDATE bodies SET item = x'00'");
        }
    }

    private static void loseDisks(FakeNewsroom newsroom, int... hosts) throws Exception {
        for (int host : hosts) newsroom.stop(host);
        for (int host : hosts) Disks.wipe(newsroom.disk(host));
        for (int host : hosts) newsroom.start(host);
    }

    private static void claim(FakeNewsroom newsroom, int host, Lineage lineage) throws Exception {
        newsroom.tamper(
                host,
                (_, honest) -> honest instanceof Response.Listing page
                        ? new Response.Listing(
                                page.next(),
                                page.more(),
                                page.freshness(),
                                lineage,
                                page.percentFull(),
                                page.directoryDigest(),
                                page.entries(),
                                page.deletions())
                        : honest);
    }
}
