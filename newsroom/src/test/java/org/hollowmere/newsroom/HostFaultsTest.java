package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.format.Manifest;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.source.SourceSession;
import org.hollowmere.store.Polling;
import org.hollowmere.store.group.Leaving;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.testing.Disks;
import org.hollowmere.testing.Seeds;
import org.hollowmere.text.Problem;
import org.hollowmere.text.Text;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Hosts that stop, or come back with an old, empty or damaged disk. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class HostFaultsTest {
    private static final FakeNewsroom.InMemory FILE = FakeNewsroom.InMemory.random("a", 600_000);

    @Test
    void aHostThatCannotEraseWhatHasExpiredStillUpdatesItsWarnings(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.confirm(newsroom.newSource(), "tip", FILE);
            newsroom.awaitCaughtUp();
            newsroom.sync(ada);
            Path file = Disks.files(newsroom.disk(1).resolve("chunks")).getFirst();
            Files.delete(file);
            Files.createDirectories(file.resolve("cannot/be/erased"));
            newsroom.network.daysAhead = 32;
            Polling.await(
                    "a warning", () -> newsroom.host(1).warnings().toString().contains("may still be on its disk"));
            assertThat(newsroom.host(1).warnings()).anyMatch(warning -> warning.contains("roster is out of date"));
        }
    }

    @Test
    void aHostFollowsARosterThatItCopiesWhileItStarts(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            newsroom.stop(1);
            newsroom.replace(1, Leaving.RETIRED);
            newsroom.awaitCaughtUp();
            newsroom.loseDisk(2);

            newsroom.awaitState(2, Standing.State.SERVING);
            Address removed = newsroom.key(1).address();
            Polling.await(
                    "it no longer waits for the removed host",
                    () -> !newsroom.host(2).isMember(removed));
        }
    }

    @Test
    void anEmptyHostIsNotTrustedUntilItHasCaughtUpAndThenServesAlone(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.stop(3);
            newsroom.confirm(source, "tip", FILE);
            newsroom.stop(1);
            newsroom.loseDisk(2);
            newsroom.start(3);
            newsroom.awaitState(2, Standing.State.EMPTY);
            assertThatThrownBy(() -> newsroom.sync(ada)).isInstanceOf(Problem.class);
            assertThat(newsroom.state(2)).isEqualTo(Standing.State.EMPTY);
            newsroom.start(1);
            newsroom.awaitCaughtUp();

            newsroom.stop(1);
            assertThat(newsroom.sync(ada)).contains(Text.of("warning_incomplete"));
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
            newsroom.confirm(newsroom.newSource(), "it has the prekeys too");
        }
    }

    @Test
    void anEmptyHostThatIsAloneDoesNotClaimThatThereIsNoMail(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            newsroom.network.tap = (from, _, _) -> {
                if (newsroom.invitation.hosts().contains(from)) throw new IOException("cut");
            };
            newsroom.loseDisk(2);
            assertThatThrownBy(() -> newsroom.visit(newsroom.newSource())).isInstanceOf(Problem.class);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itIsNotBelievedBeforeAHostThatItHasForgottenCanCall(boolean emptyDisk, @TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            for (String name : List.of("Ada", "Ben")) newsroom.hire(name);
            newsroom.stop(1);
            Disks.copy(newsroom.disk(1), root.resolve("old"));
            newsroom.start(1);
            newsroom.start(newsroom.admin.addHost());
            newsroom.awaitCaughtUp();
            newsroom.admin.removeJournalist("Ben");
            newsroom.publish();
            for (int host = 1; host <= 3; host++) newsroom.stop(host);
            Disks.wipe(newsroom.disk(1));
            if (!emptyDisk) Disks.copy(root.resolve("old"), newsroom.disk(1));
            newsroom.start(1);
            assertThatThrownBy(() -> newsroom.visit(newsroom.newSource())).isInstanceOf(Problem.class);

            for (int host = 2; host <= 3; host++) newsroom.start(host);
            newsroom.awaitCaughtUp();
            assertThat(newsroom.publishedJournalists()).containsExactly("Ada");
        }
    }

    @Test
    void anOldDiskConfirmsNothingWithAHostThatWasReplacedUnawares(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            newsroom.hire("Ada");
            newsroom.stop(2);
            Disks.copy(newsroom.disk(2), root.resolve("old"));
            newsroom.start(2);
            newsroom.awaitCaughtUp();
            SourceSession visit = newsroom.visit(newsroom.newSource());
            visit.allowProvisional(true);
            newsroom.cutOff(1);
            int successor = newsroom.replace(1, Leaving.RETIRED);
            newsroom.awaitState(successor, Standing.State.SERVING);
            for (int host : List.of(2, 3, successor)) newsroom.stop(host);
            Disks.copy(root.resolve("old"), newsroom.disk(2));
            newsroom.network.tap = (_, _, _) -> {};
            newsroom.start(2);
            newsroom.awaitState(2, Standing.State.CATCHING_UP);

            assertThat(FakeNewsroom.isConfirmed(() -> visit.send("tip", List.of(), Upload.ProgressListener.NONE)))
                    .isFalse();
            assertThat(newsroom.state(1)).isEqualTo(Standing.State.SERVING);
            assertThat(newsroom.state(2)).isEqualTo(Standing.State.CATCHING_UP);
        }
    }

    @Test
    void anOldDiskRestoresNothingDeletedAndLosesNothing(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            JournalistStore ben = newsroom.hire("Ben");
            SourceKeys deleted = newsroom.newSource();
            newsroom.send(deleted, "deleted", FILE);
            newsroom.awaitCaughtUp();
            newsroom.stop(2);
            Disks.copy(newsroom.disk(2), root.resolve("old"));
            newsroom.start(2);
            newsroom.awaitCaughtUp();
            newsroom.sync(ada);
            ada.delete(deleted.thread().id());
            assertThat(newsroom.connect(ada).sendDeletions()).isTrue();
            newsroom.send(newsroom.newSource(), "newer");

            newsroom.stop(2);
            Disks.copy(root.resolve("old"), newsroom.disk(2));
            newsroom.start(2);
            newsroom.awaitCaughtUp();
            newsroom.stop(1);
            newsroom.sync(ben);
            assertThat(FakeNewsroom.texts(ben)).containsExactly("newer");
            assertThat(newsroom.disk(2).resolve("chunks")).isEmptyDirectory();
        }
    }

    @Test
    void chunksThatADiskHasDamagedOrLostAreNotServedAndAreCopiedAgain(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip", FILE);
            newsroom.awaitCaughtUp();
            Path file = Disks.files(newsroom.disk(1).resolve("chunks")).getFirst();
            byte[] intact = Files.readAllBytes(file);
            byte[] damaged = intact.clone();
            damaged[Manifest.SEALED_CHUNK + 5] ^= 1;
            Files.write(file, damaged);
            newsroom.stop(2);
            Disks.wipe(newsroom.disk(2).resolve("chunks"));

            newsroom.sync(ada);
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
            newsroom.start(2);
            newsroom.host(1).store().check();
            newsroom.awaitCaughtUp();
            for (int host = 1; host <= 3; host++)
                assertThat(Disks.hold(newsroom.disk(host), intact)).isTrue();
        }
    }

    @Test
    void aHostThatIsAddedLaterCopiesEverythingAndIsFoundFromAnOldInvitation(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.send(newsroom.newSource(), "before");
            newsroom.start(newsroom.admin.addHost());
            newsroom.awaitCaughtUp();
            newsroom.publish();
            newsroom.stop(1);
            newsroom.replace(1, Leaving.RETIRED);
            newsroom.awaitCaughtUp();
            newsroom.confirm(newsroom.newSource(), "after");
            newsroom.awaitCaughtUp();
            assertThat(newsroom.itemsAt(3)).hasSize(2);
            assertThat(newsroom.sync(ada)).isEmpty();
        }
    }

    @Test
    void noTipWithTwoReceiptsIsLostOrDuplicatedWhileHostsRestartFromOldOrEmptyDisks(@TempDir Path root)
            throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2);
                var sources = Executors.newVirtualThreadPerTaskExecutor()) {
            JournalistStore ada = newsroom.hire("Ada");
            var confirmed = new ConcurrentHashMap<String, SourceKeys>();
            var done = new AtomicBoolean();
            var work = new ArrayList<Future<?>>();
            for (int i = 0; i < 3; i++) work.add(sources.submit(() -> keepSending(newsroom, confirmed, done)));
            try {
                var random = new SplittableRandom(Seeds.of(1));
                for (int round = 0; round < 8; round++) {
                    int before = confirmed.size();
                    Polling.await("more tips", () -> confirmed.size() > before);
                    Thread.sleep(random.nextInt(200));
                    int host = 1 + random.nextInt(2);
                    newsroom.stop(host);
                    Path old = root.resolve("old-" + host);
                    if (Files.notExists(old)) Disks.copy(newsroom.disk(host), old);
                    else if (random.nextBoolean()) Disks.copy(old, newsroom.disk(host));
                    else Disks.wipe(newsroom.disk(host));
                    newsroom.start(host);
                    newsroom.awaitCaughtUp(); // One fault at a time: that is all that two copies allow.
                }
            } finally {
                done.set(true);
            }
            for (Future<?> each : work) each.get();

            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).doesNotHaveDuplicates().containsAll(confirmed.keySet());
            for (SourceKeys source : confirmed.values()) {
                assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
            }
        }
    }

    private static void keepSending(FakeNewsroom newsroom, Map<String, SourceKeys> confirmed, AtomicBoolean done) {
        while (!done.get()) {
            SourceKeys source = newsroom.newSource();
            String text = Encoding.hex(source.thread().id());
            try {
                if (newsroom.send(source, text, FILE) == 2) confirmed.put(text, source);
            } catch (Problem _) {
                // A source who is told of a failure has been promised nothing.
            }
        }
    }
}
