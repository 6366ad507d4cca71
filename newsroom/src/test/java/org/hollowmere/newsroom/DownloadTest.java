package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.FakeNewsroom.InMemory;
import org.hollowmere.newsroom.format.Manifest;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.store.Polling;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.rpc.Timeouts;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A host that is dead or slow does not hold up a file that another has. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class DownloadTest {
    private static final InMemory FILE = InMemory.random("a", 24 * Manifest.CHUNK);

    @Test
    void aHostThatFallsSilentIsLeftBeforeItsResponseIsOverdue(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip", FILE);
            Timeouts usual = newsroom.network.timeouts;
            newsroom.network.timeouts =
                    new Timeouts(usual.retry(), usual.straggler(), Duration.ofHours(1), usual.outage());
            var never = new CompletableFuture<Void>();
            onChunkAtFirstHost(newsroom, never::join);

            CompletableFuture<Void> fetched = CompletableFuture.runAsync(
                    () -> assertThatCode(() -> newsroom.sync(ada)).doesNotThrowAnyException(),
                    Thread::startVirtualThread);
            Polling.await("the file", fetched::isDone);
            never.complete(null);
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
        }
    }

    @Test
    void aHostThatAnswersJustInTimeHasOnlyItsTurn(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip", FILE);
            var slowChunks = new AtomicInteger();
            onChunkAtFirstHost(newsroom, () -> {
                slowChunks.incrementAndGet();
                LockSupport.parkNanos(newsroom.network.timeouts.straggler().toNanos() / 2);
            });

            newsroom.sync(ada);
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
            assertThat(slowChunks).hasValueLessThan(24);
        }
    }

    @Test
    void aChunkThatIsStillArrivingIsNotAskedForAgain(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            var small = InMemory.random("a", 1000);
            newsroom.send(source, "tip", small);
            newsroom.awaitCaughtUp();
            Timeouts usual = newsroom.network.timeouts;
            newsroom.network.timeouts =
                    new Timeouts(usual.retry(), usual.straggler(), Duration.ofHours(1), usual.outage());
            var arrived = new AtomicInteger();
            newsroom.network.acknowledged = _ -> arrived.incrementAndGet();
            var asked = new AtomicInteger();
            newsroom.network.tap = (_, _, request) -> {
                if (newsroom.parse(request) instanceof Request.GetChunk && asked.incrementAndGet() == 1)
                    Futures.sleep(usual.straggler().multipliedBy(2));
            };

            newsroom.sync(ada);

            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(small.bytes());
            assertThat(asked).hasValue(1);
        }
    }

    @Test
    void onlyOneChunkIsAskedForUntilTheLineHasShownItsSpeed(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.send(newsroom.newSource(), "tip", InMemory.random("a", 3 * Manifest.CHUNK));
            var asked = new ConcurrentSkipListSet<Integer>();
            newsroom.awaitCaughtUp();
            newsroom.network.onCall = request -> {
                if (newsroom.parse(request) instanceof Request.GetChunk chunk) asked.add(chunk.index());
            };
            newsroom.network.tap = (_, _, request) -> {
                if (newsroom.parse(request) instanceof Request.GetChunk) throw new IOException("it never arrives");
            };

            newsroom.sync(ada);

            assertThat(asked).containsExactly(0);
        }
    }

    private static void onChunkAtFirstHost(FakeNewsroom newsroom, Runnable action) throws Exception {
        newsroom.awaitCaughtUp();
        Address first = newsroom.key(1).address();
        newsroom.network.tap = (_, to, request) -> {
            if (to.equals(first) && newsroom.parse(request) instanceof Request.GetChunk) action.run();
        };
    }
}
