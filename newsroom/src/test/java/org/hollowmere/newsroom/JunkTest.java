package org.hollowmere.newsroom;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.LinkedHashMap;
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
import org.hollowmere.newsroom.format.BaseEffort;
import org.hollowmere.newsroom.format.FilesKey;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.MailboxTag;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.newsroom.protocol.Records;
import org.hollowmere.store.Polling;
import org.hollowmere.store.client.HostChannel;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.protocol.Place;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.Listed;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.work.ProofOfWork;
import org.hollowmere.testing.Seeds;
import org.hollowmere.text.Text;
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
            var records = new Records(newsroom.invitation.newsroom());
            Map<RecordId, Listed> junk = new LinkedHashMap<>();
            for (int i = 1; i <= 100; i++) {
                Entry entry = records.entryOf(
                        new NewsroomRecord.Deletion(0, new Tombstone(header, Bytes.random(random, Id.SIZE), token)));
                junk.put(entry.id(), new Listed(i, entry.id(), entry.version(), entry.bytes()));
            }
            var offered = new AtomicInteger();
            newsroom.tamper(1, (request, response) -> {
                if (request instanceof Request.Get(var _, var ids)
                        && junk.keySet().containsAll(ids))
                    return new Response.Records(ids.stream()
                            .map(id -> requireNonNull(junk.get(id)).bytes())
                            .toList());
                if (!(response instanceof Response.Listing) || Wire.listsBoxes(request) || Wire.readsDirectory(request))
                    return response;
                if (!Wire.listsLetters(request)) offered.incrementAndGet();
                LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
                return new Response.Listing(List.copyOf(junk.values()), Place.START, true);
            });

            newsroom.send(newsroom.newSource(), "tip");
            Polling.await("host 2 to be offered the junk twice", () -> offered.get() >= 2);

            // One proof in 32 is good by chance, and the first bad one ends the page.
            var held = (Response.Holdings) Wire.ask(newsroom, 2, new Request.Check(List.copyOf(junk.keySet())));
            assertThat(held.each()).filteredOn(Holding::isDeleted).hasSizeLessThan(5);
            assertThat(newsroom.sync(ada)).contains(Text.of("warning_incomplete"));
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
        }
    }

    @Test
    void junkThatIsDeletedWhileADeskFetchesItDoesNotEndTheCheck(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.send(newsroom.newSource(), "on the second page");
            var random = new SplittableRandom(Seeds.of(1));
            List<Listed> gone = IntStream.rangeClosed(1, Entry.MAX_BATCH)
                    .mapToObj(i -> new Listed(i, new RecordId(Bytes.random(random, Id.SIZE)), 0, new byte[0]))
                    .toList();
            for (int host = 1; host <= 2; host++) {
                var first = new AtomicBoolean(true);
                newsroom.tamper(
                        host,
                        (request, response) -> Wire.listsLetters(request) && first.getAndSet(false)
                                ? new Response.Listing(gone, Place.START, true)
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
                if (Wire.listsLetters(request) && response instanceof Response.Listing page)
                    listed.addAndGet(page.lines().size());
                return response;
            });
            JournalistStore reopened = newsroom.unlock(root.resolve("Ada"));
            assertThat(newsroom.sync(reopened)).isEmpty();
            assertThat(listed).as("the second tip, and its receipt mark").hasValue(2);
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
                    .filter(nonce -> ProofOfWork.effort(item.id(), nonce) / BaseEffort.of(item) == 1)
                    .findFirst()
                    .orElseThrow();
            try (HostChannel host =
                    newsroom.dial().client().connect(newsroom.key(1).address())) {
                host.ask(
                        new Request.Put(new byte[0], List.of(new NewsroomRecord.Mail(proof, item).toBytes())),
                        Response.Holdings.class);
                newsroom.awaitCaughtUp();
                assertThat(newsroom.send(newsroom.newSource(), "tip", FakeNewsroom.InMemory.random("a", 1_900_000)))
                        .isEqualTo(2);
                byte[] chunk = key.chunk(item.manifest(), 0, zeros).orElseThrow();
                var put = new Request.PutChunk(new byte[0], Records.idOf(item.id()), 0, chunk);
                assertThat(host.ask(put, Response.Holdings.class)
                                .each()
                                .getFirst()
                                .refusal())
                        .hasValue(new Refusal(Refusal.Reason.PRICE, 2));
            }
        }
    }
}
