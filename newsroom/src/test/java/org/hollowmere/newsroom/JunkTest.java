package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Id;
import org.hollowmere.newsroom.format.FilesKey;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.MailboxTag;
import org.hollowmere.newsroom.format.ProofOfWork;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.protocol.Cursor;
import org.hollowmere.newsroom.protocol.Deletion;
import org.hollowmere.newsroom.protocol.Freshness;
import org.hollowmere.newsroom.protocol.Lineage;
import org.hollowmere.newsroom.protocol.Request;
import org.hollowmere.newsroom.protocol.Response;
import org.hollowmere.newsroom.rpc.HostClient;
import org.hollowmere.newsroom.text.Text;
import org.hollowmere.store.Polling;
import org.hollowmere.store.platform.Days;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** What a stranger, or one hostile host, can make the others store and read. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class JunkTest {
    @Test
    void tombstonesWithoutProofsAreNotCopiedAndEndlessPagesHideNothing(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            int today = Days.of(newsroom.network.now());
            var token = new Seed(new byte[Seed.SIZE]);
            var header = Item.Header.of(Item.Kind.LETTER, new MailboxTag(new byte[Id.SIZE]), today, today + 1, token);
            var random = new SplittableRandom(Seeds.of(1));
            List<Deletion> junk = IntStream.range(0, 100)
                    .mapToObj(_ -> new Deletion(0, new Tombstone(header, Bytes.random(random, Id.SIZE), token)))
                    .toList();
            var offered = new AtomicInteger();
            newsroom.tamper(1, (request, response) -> {
                if (!(response instanceof Response.Listing) || request instanceof Request.ListBoxes) return response;
                if (request instanceof Request.ListAll) offered.incrementAndGet();
                LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
                return new Response.Listing(
                        Cursor.START,
                        true,
                        Freshness.CAUGHT_UP,
                        new Lineage(0, List.of(), Map.of()),
                        0,
                        0,
                        List.of(),
                        junk);
            });
            newsroom.send(newsroom.newSource(), "tip");
            Polling.await("host 2 to be offered the junk twice", () -> offered.get() >= 2);

            // One proof in 32 is good by chance, and the first bad one ends the page.
            assertThat(newsroom.listingAt(2).deletions()).hasSizeLessThan(5);
            assertThat(newsroom.sync(ada)).containsExactly(Text.of("warning_incomplete"));
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
        }
    }

    @Test
    void junkThatIsDeletedWhileADeskFetchesItDoesNotEndTheCheck(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.send(newsroom.newSource(), "on the second page");
            var random = new SplittableRandom(Seeds.of(1));
            List<Response.Listing.Entry> gone = IntStream.range(0, Response.Listing.PAGE)
                    .mapToObj(_ -> new Response.Listing.Entry(new ItemId(Bytes.random(random, Id.SIZE)), 0))
                    .toList();
            for (int host = 1; host <= 2; host++) {
                var first = new AtomicBoolean(true);
                newsroom.tamper(
                        host,
                        (request, response) -> request instanceof Request.ListLetters && first.getAndSet(false)
                                ? new Response.Listing(
                                        Cursor.START,
                                        true,
                                        Freshness.CAUGHT_UP,
                                        new Lineage(0, List.of(), Map.of()),
                                        0,
                                        0,
                                        gone,
                                        List.of())
                                : response);
            }
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("on the second page");
        }
    }

    @Test
    void aDeskListsEachLetterOnceEvenAcrossItsRestarts(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.send(newsroom.newSource(), "first");
            newsroom.sync(ada);
            ada.close();
            newsroom.send(newsroom.newSource(), "second");
            var listed = new AtomicInteger();
            newsroom.tamper(1, (request, response) -> {
                if (request instanceof Request.ListLetters && response instanceof Response.Listing page)
                    listed.addAndGet(page.entries().size());
                return response;
            });
            JournalistStore reopened = newsroom.unlock(root.resolve("Ada"));
            assertThat(newsroom.sync(reopened)).isEmpty();
            assertThat(listed).hasValue(1);
            assertThat(FakeNewsroom.texts(reopened)).containsExactlyInAnyOrder("first", "second");
        }
    }

    @Test
    void filesThatAreOnlyAnnouncedTakeNoRoomAndKeepNoOldPrice(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2, 4_000_000)) {
            newsroom.hire("Ada");
            int today = Days.of(newsroom.network.now());
            var key = new FilesKey(Seed.generate(new SecureRandom()), today, today + 1, 3_000_000);
            FilesKey.Plaintext zeros = (_, length) -> new byte[length];
            Item item = key.describe(newsroom.invitation.newsroom(), zeros);
            long proof = LongStream.iterate(0, nonce -> nonce + 1)
                    .filter(nonce -> ProofOfWork.effort(item.id(), nonce) / ProofOfWork.baseEffort(item) == 1)
                    .findFirst()
                    .orElseThrow();
            try (HostClient host = newsroom.dial().connect(newsroom.key(1).address())) {
                host.ask(new Request.Put(proof, item), Response.Progress.class);
                newsroom.awaitCaughtUp();
                assertThat(newsroom.send(newsroom.newSource(), "tip", FakeNewsroom.InMemory.random("a", 1_900_000)))
                        .isEqualTo(2);
                byte[] chunk = key.chunk(item.manifest(), 0, zeros).orElseThrow();
                assertThat(host.ask(new Request.PutChunk(item.id(), 0, chunk))).isEqualTo(new Response.Price(2));
            }
        }
    }
}
