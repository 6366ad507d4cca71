package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.IntFunction;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.format.Manifest;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.source.SourceSession;
import org.hollowmere.store.client.ChunkPipeline;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.rpc.Timeouts;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class UploadTest {
    private static final int CHUNKS = 40;
    private static final FakeNewsroom.InMemory FILE = FakeNewsroom.InMemory.random("a", CHUNKS * Manifest.CHUNK);

    private final AtomicInteger chunksSent = new AtomicInteger();

    @Test
    void filesAreSentOnceForThreeHostsAndTwoJournalists(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            List<JournalistStore> desks = List.of(newsroom.hire("Ada"), newsroom.hire("Ben"));
            // An upload rightly sends chunks again to another host if one pauses, as any may on a busy machine.
            Duration never = Duration.ofHours(1);
            newsroom.network.timeouts = new Timeouts(newsroom.network.timeouts.retry(), never, never, never);
            onChunk(newsroom, (_, _) -> {});
            SourceKeys source = newsroom.newSource();
            assertThat(newsroom.send(source, "", FILE)).isGreaterThanOrEqualTo(2);
            assertThat(chunksSent).hasValue(CHUNKS);
            for (JournalistStore desk : desks) {
                newsroom.sync(desk);
                assertThat(FakeNewsroom.attachment(desk, source)).isEqualTo(FILE.bytes());
            }
        }
    }

    @Test
    void aLaterVisitResumesTheUploadAndThenDeletesItsNote(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            onChunk(newsroom, (_, _) -> {});
            Attachment unplugged = failing(() -> chunksSent.get() >= CHUNKS / 2, _ -> {
                throw new UncheckedIOException(new EOFException());
            });
            assertThatThrownBy(() -> newsroom.send(source, "", unplugged)).hasMessageContaining("no longer be read");
            newsroom.awaitCaughtUp();

            assertThat(newsroom.send(source, "again", FILE)).isEqualTo(2);
            assertThat(chunksSent).hasValueLessThanOrEqualTo(CHUNKS + ChunkPipeline.LEAST_WINDOW);
            assertThat(newsroom.visit(source).read().notes()).isEmpty();
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("again");
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
        }
    }

    @Test
    void itLeavesAHostThatFallsSilentWithoutWaitingForTheResponseTimeout(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            newsroom.hire("Ada");
            Timeouts usual = newsroom.network.timeouts;
            newsroom.network.timeouts =
                    new Timeouts(usual.retry(), usual.straggler(), Duration.ofHours(1), Duration.ofMinutes(1));
            var end = new CompletableFuture<Void>();
            newsroom.network.tap = (_, _, request) -> {
                if (newsroom.parse(request) instanceof Request.PutChunk && chunksSent.incrementAndGet() == CHUNKS / 2)
                    end.join();
            };
            assertThat(newsroom.send(newsroom.newSource(), "", FILE)).isGreaterThanOrEqualTo(2);
            end.complete(null);
        }
    }

    @Test
    @Timeout(120)
    void itLeavesAHostThatFallsSilentBeforeTheOthersHaveAnswered(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            newsroom.hire("Ada");
            Timeouts usual = newsroom.network.timeouts;
            newsroom.network.timeouts =
                    new Timeouts(usual.retry(), usual.straggler(), Duration.ofHours(1), Duration.ofHours(1));
            Address first = newsroom.invitation.hosts().getFirst();
            var othersAnswer = new CompletableFuture<Boolean>();
            var end = new CompletableFuture<Void>();
            newsroom.network.tap = (_, to, bytes) -> {
                Request request = newsroom.parse(bytes);
                if (to.equals(first) && request instanceof Request.PutChunk) {
                    othersAnswer.completeOnTimeout(true, 1, TimeUnit.SECONDS);
                    end.join();
                }
                if (!to.equals(first) && Wire.writes(request, NewsroomRecord.Kind.FILES)) othersAnswer.join();
            };
            assertThat(newsroom.send(newsroom.newSource(), "", FILE)).isGreaterThanOrEqualTo(2);
            end.complete(null);
        }
    }

    @Test
    void itStaysWithAHostThatAcknowledgesBytesHoweverLongAChunkTakes(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            newsroom.hire("Ada");
            Duration twoStallTimeouts = newsroom.network.timeouts.straggler();
            var acknowledged = new AtomicLong();
            newsroom.network.acknowledged = _ -> acknowledged.incrementAndGet();
            Set<Address> receivers = ConcurrentHashMap.newKeySet();
            newsroom.network.tap = (_, to, request) -> {
                if (newsroom.parse(request) instanceof Request.PutChunk && receivers.add(to))
                    Futures.sleep(twoStallTimeouts);
            };
            newsroom.send(newsroom.newSource(), "", FakeNewsroom.InMemory.random("a", 1000));
            assertThat(receivers).hasSize(1);
        }
    }

    @Test
    void aSecondHostIsGivenTimeToCopyALastChunkThatWasSlowToCome(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            Timeouts usual = newsroom.network.timeouts;
            List<Address> hosts = newsroom.invitation.hosts();
            newsroom.network.tap = (from, _, request) -> {
                Request asked = newsroom.parse(request);
                // Longer than a host may go without progress, and then long enough for a hasty source to send it again.
                if (asked instanceof Request.PutChunk && chunksSent.incrementAndGet() == 1)
                    Futures.sleep(usual.straggler().plus(usual.retry()));
                if (asked instanceof Request.GetChunk && hosts.contains(from))
                    Futures.sleep(usual.retry().multipliedBy(5));
            };
            var acknowledged = new AtomicLong();
            newsroom.network.acknowledged = _ -> acknowledged.incrementAndGet();

            assertThat(newsroom.send(newsroom.newSource(), "", FakeNewsroom.InMemory.random("a", 100)))
                    .isEqualTo(2);
            assertThat(chunksSent).hasValue(1);
        }
    }

    @Test
    void aSourceWhoseOwnLineIsDownIsToldSo(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            SourceSession visit = newsroom.visit(newsroom.newSource());
            Timeouts usual = newsroom.network.timeouts;
            newsroom.network.timeouts =
                    new Timeouts(usual.retry(), usual.retry(), Duration.ofSeconds(2), usual.outage());
            newsroom.network.services.clear();
            assertThatThrownBy(visit::read).hasMessageContaining("newsroom’s servers");

            newsroom.network.offline = true;
            assertThatThrownBy(visit::read).hasMessageContaining("The network cannot be reached");
            var stages = new HashSet<Upload.Stage>();
            assertThatThrownBy(() -> visit.send("The ledger", List.of(), (stage, _, _) -> stages.add(stage)))
                    .hasMessageContaining("This device lost its connection");
            assertThat(stages).contains(Upload.Stage.OFFLINE).doesNotContain(Upload.Stage.WAITING);
        }
    }

    @Test
    void soIsOneThatHasNoSafeRouteLeft(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            SourceSession visit = newsroom.visit(newsroom.newSource());
            newsroom.network.services.clear();
            newsroom.network.lacksSafeRoute = true;

            assertThatThrownBy(visit::read).hasMessageContaining("There is no safe way");
        }
    }

    /** The roster is fetched again between the files and the letter. */
    @Test
    void aSendThatLosesItsSafeRouteAfterItsFilesSaysSoInsteadOfWaiting(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            SourceSession visit = newsroom.visit(newsroom.newSource());
            newsroom.network.tap = (_, _, bytes) -> {
                Request request = newsroom.parse(bytes);
                if (request instanceof Request.PutChunk) chunksSent.incrementAndGet();
                if (Wire.readsDirectory(request) && chunksSent.get() > 0) {
                    newsroom.network.lacksSafeRoute = true;
                    throw new IOException("no safe route");
                }
            };
            Upload.ProgressListener listener = (stage, _, _) -> {
                if (newsroom.network.lacksSafeRoute) assertThat(stage).isNotEqualTo(Upload.Stage.WAITING);
            };

            assertThatThrownBy(
                            () -> visit.send("The ledger", List.of(FakeNewsroom.InMemory.random("a", 5_000)), listener))
                    .hasMessageContaining("There is no safe way");
        }
    }

    @Test
    @Timeout(120)
    void soDoesOneThatLosesItAmidItsFilesAndALaterTryResumes(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceSession visit = newsroom.visit(newsroom.newSource());
            Timeouts usual = newsroom.network.timeouts;
            newsroom.network.timeouts =
                    new Timeouts(usual.retry(), usual.straggler(), usual.response(), Duration.ofHours(1));
            newsroom.network.tap = (_, _, request) -> {
                if (newsroom.parse(request) instanceof Request.PutChunk && chunksSent.incrementAndGet() == CHUNKS / 2)
                    newsroom.network.lacksSafeRoute = true;
                if (newsroom.network.lacksSafeRoute) throw new IOException("no safe route");
            };
            assertThatThrownBy(() -> visit.send("The ledger", List.of(FILE), Upload.ProgressListener.NONE))
                    .hasMessageContaining("no safe way");

            newsroom.network.tap = (_, _, _) -> {};
            newsroom.network.lacksSafeRoute = false;
            visit.send("The ledger", List.of(FILE), Upload.ProgressListener.NONE);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("The ledger");
        }
    }

    /** Without a line, a router cannot tell which routes it will have. */
    @Test
    void butOneThatIsOfflineTooWaitsForItsLine(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            SourceSession visit = newsroom.visit(newsroom.newSource());
            Timeouts usual = newsroom.network.timeouts;
            newsroom.network.timeouts =
                    new Timeouts(usual.retry(), usual.straggler(), usual.response(), Duration.ofHours(1));
            newsroom.network.tap = (_, _, bytes) -> {
                Request request = newsroom.parse(bytes);
                if (request instanceof Request.PutChunk) chunksSent.incrementAndGet();
                if (Wire.readsDirectory(request) && chunksSent.get() > 0 && newsroom.network.offline)
                    throw new IOException("no line");
            };
            newsroom.network.offline = newsroom.network.lacksSafeRoute = true;
            Upload.ProgressListener listener = (stage, bytes, total) -> {
                if (stage == Upload.Stage.OFFLINE && bytes == total)
                    newsroom.network.offline = newsroom.network.lacksSafeRoute = false;
            };

            assertThat(visit.send("The ledger", List.of(FakeNewsroom.InMemory.random("a", 5_000)), listener)
                            .copies())
                    .isPositive();
        }
    }

    @Test
    void aReceiptFromOneHostBecomesTwoOnceTheOtherHasCopiedIt(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            newsroom.hire("Ada");
            Wire.leaveOneWriter(newsroom, 2);
            SourceSession session = newsroom.visit(newsroom.newSource());
            SourceSession.Sent sent = session.send("The ledger", List.of(), Upload.ProgressListener.NONE);
            assertThat(session.recount(sent).copies()).isOne();
            Wire.heal(newsroom);
            newsroom.awaitCaughtUp();
            assertThat(newsroom.network.withRealRetry(
                            () -> session.recount(sent).copies()))
                    .isEqualTo(2);
        }
    }

    @Test
    void aFileThatChangesIsNotSent(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            onChunk(newsroom, (_, _) -> {});
            Attachment edited = failing(() -> chunksSent.get() > 0, byte[]::new);
            assertThatThrownBy(() -> newsroom.send(newsroom.newSource(), "", edited))
                    .hasMessageContaining("changed");
            newsroom.sync(ada);
            assertThat(ada.inbox().threads()).isEmpty();
        }
    }

    @Test
    void whenTheReceivingHostDiesAnotherTakesTheRest(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            onChunk(newsroom, (host, count) -> {
                if (count == CHUNKS / 2) newsroom.network.services.remove(host);
            });
            SourceKeys source = newsroom.newSource();
            assertThat(newsroom.send(source, "", FILE)).isEqualTo(2);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
        }
    }

    @Test
    void hostsThatCannotReplicateAreEachSentTheFiles(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            newsroom.network.tap = (from, _, _) -> {
                if (newsroom.invitation.hosts().contains(from)) throw new IOException("cut");
            };
            assertThat(newsroom.send(newsroom.newSource(), "", FILE)).isEqualTo(2);
        }
    }

    @Test
    void sendingAgainAfterOneReceiptDoesNotDuplicateTheTip(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            Wire.leaveOneWriter(newsroom, 2);
            SourceSession visit = newsroom.visit(newsroom.newSource());
            SourceSession.Sent first = visit.send("once", List.of(), Upload.ProgressListener.NONE);
            assertThat(first.describe()).contains("only one");
            Wire.heal(newsroom);
            assertThat(visit.send("once", List.of(), Upload.ProgressListener.NONE)
                            .copies())
                    .isEqualTo(2);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("once");
        }
    }

    private void onChunk(FakeNewsroom newsroom, BiConsumer<Address, Integer> action) {
        newsroom.network.tap = (_, to, request) -> {
            if (newsroom.parse(request) instanceof Request.PutChunk) action.accept(to, chunksSent.incrementAndGet());
        };
    }

    /** {@link #FILE}, until the condition holds. */
    private static Attachment failing(BooleanSupplier condition, IntFunction<byte[]> instead) {
        return new Attachment() {
            @Override
            public String name() {
                return FILE.name();
            }

            @Override
            public long length() {
                return FILE.length();
            }

            @Override
            public byte[] read(long offset, int length) throws IOException {
                try {
                    return condition.getAsBoolean() ? instead.apply(length) : FILE.read(offset, length);
                } catch (UncheckedIOException e) {
                    throw new IOException(e);
                }
            }
        };
    }
}
