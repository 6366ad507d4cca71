package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.admin.Administration;
import org.hollowmere.newsroom.format.Credential;
import org.hollowmere.newsroom.format.FilesKey;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.JournalistId;
import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.ProofOfWork;
import org.hollowmere.newsroom.format.Receipt;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.format.SealedLetter;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.protocol.Cursor;
import org.hollowmere.newsroom.protocol.Freshness;
import org.hollowmere.newsroom.protocol.Lineage;
import org.hollowmere.newsroom.protocol.Request;
import org.hollowmere.newsroom.protocol.Response;
import org.hollowmere.newsroom.rpc.HostClient;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.source.SourceSession;
import org.hollowmere.newsroom.text.Text;
import org.hollowmere.store.Polling;
import org.hollowmere.store.platform.Days;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Host 1 is hostile. It is the first that anyone fetches from. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class HostileHostTest {
    private static final FakeNewsroom.InMemory FILE = FakeNewsroom.InMemory.random("a", 600_000);

    @Test
    void prekeysThatWereNotAskedForDoNotChooseNextWeeksReaders(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            KeyDirectory withoutBen = newsroom.dial().directory(2);
            newsroom.hire("Ben");
            newsroom.tamper(
                    1,
                    (_, honest) -> honest instanceof Response.Published
                            ? new Response.Published(Freshness.CAUGHT_UP, 0, withoutBen)
                            : honest);
            SourceSession visit = newsroom.visit(newsroom.newSource());
            newsroom.network.daysAhead = 7;
            assertThat(visit.send("tip", List.of(), Upload.ProgressListener.NONE)
                            .readers())
                    .containsExactly("Ada", "Ben");
        }
    }

    @Test
    void whatItAltersIsFetchedFromTheOther(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "tip", FILE);
            var altered = new AtomicInteger();
            newsroom.tamper(1, (_, response) -> {
                boolean letter = response instanceof Response.Found found
                        && found.item().manifest().chunks() == 0;
                if (!letter && !(response instanceof Response.Chunk)) return response;
                altered.incrementAndGet();
                byte[] bytes = response.toBytes();
                bytes[bytes.length - 1] ^= 1;
                return parse(bytes, newsroom);
            });
            newsroom.sync(ada);
            assertThat(altered).hasValueGreaterThan(1);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
        }
    }

    @Test
    void itCannotReplayWhatWasDeletedOrHideWhatTheOtherHas(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            JournalistStore ben = newsroom.hire("Ben");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "deleted");
            var recorded = new ConcurrentHashMap<Class<?>, Response>();
            newsroom.tamper(
                    1,
                    (request, response) -> request instanceof Request.ListLetters || request instanceof Request.Get
                            ? recorded.computeIfAbsent(request.getClass(), _ -> response)
                            : response);
            newsroom.sync(ada);
            ada.delete(source.thread().id());
            newsroom.connect(ada).sendDeletions();
            newsroom.send(newsroom.newSource(), "withheld");

            newsroom.sync(ben);
            assertThat(FakeNewsroom.texts(ben)).containsExactly("withheld");
            newsroom.stop(2);
            newsroom.sync(ada);
            assertThat(ada.inbox().threads()).isEmpty();
        }
    }

    @Test
    void itCannotSwapInItsOwnRosterOrGoBackToAnOldOne(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            newsroom.hire("Ben");
            KeyDirectory old = newsroom.dial().directory(1);
            newsroom.admin.removeJournalist("Ben");
            newsroom.publish();
            newsroom.tamper(
                    1,
                    (_, response) -> response instanceof Response.Published
                            ? new Response.Published(Freshness.CAUGHT_UP, 0, old)
                            : response);
            SourceSession visit = newsroom.visit(newsroom.newSource());
            assertThat(visit.send("tip", List.of(), Upload.ProgressListener.NONE)
                            .readers())
                    .containsExactly("Ada");

            var own = new KeyDirectory(
                    Roster.sign(newsroom.key(1).seed(), old.roster().terms()), List.of());
            newsroom.tamper(1, (_, _) -> new Response.Published(Freshness.CAUGHT_UP, 0, own));
            newsroom.stop(2);
            assertThatThrownBy(() -> newsroom.visit(newsroom.newSource())).hasMessageContaining("has not signed");
        }
    }

    @Test
    void withAnExpiredRosterItsJournalistsRepliesAreShownOnlyWithAWarning(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ben = newsroom.hire("Ben");
            SourceKeys source = newsroom.newSource();
            KeyDirectory old = newsroom.dial().directory(1);
            int expires = old.roster().terms().expires();
            newsroom.network.daysAhead = Administration.DEFAULT_ROSTER_DAYS + 1;
            for (int day : List.of(expires - 1, expires)) {
                JournalistId author = ben.profile().journalist().id();
                var letter = new Letter(source.thread(), author, 0, 0, day, "day " + day, List.of(), null);
                Item reply = SealedLetter.reply(letter, ben.profile().key(), old, new SecureRandom());
                Upload.store(newsroom.dial(), reply, Upload.ProgressListener.NONE);
            }
            assertThat(newsroom.replies(source)).containsExactly("Ben: day " + (expires - 1));
            assertThat(newsroom.visit(source).read().warnings()).anyMatch(warning -> warning.contains("may have left"));
        }
    }

    @Test
    void byListingJunkAndAnsweringSlowlyItCannotBlockWhatTheOtherHas(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.send(newsroom.newSource(), "tip");
            var random = new SplittableRandom(Seeds.of(1));
            List<Response.Listing.Entry> junk = IntStream.range(0, Response.Listing.PAGE)
                    .mapToObj(_ -> new Response.Listing.Entry(new ItemId(Bytes.random(random, Id.SIZE)), 0))
                    .toList();
            newsroom.tamper(1, (request, response) -> switch (request) {
                case Request.ListLetters _ ->
                    new Response.Listing(
                            Cursor.START,
                            false,
                            Freshness.CAUGHT_UP,
                            new Lineage(0, List.of(), Map.of()),
                            0,
                            0,
                            junk,
                            List.of());
                case Request.Get _ -> {
                    if (ada.inbox().threads().isEmpty())
                        LockSupport.parkNanos(Duration.ofSeconds(1).toNanos());
                    yield response;
                }
                default -> response;
            });
            var sync = new FutureTask<>(() -> newsroom.sync(ada));
            Thread.startVirtualThread(sync);
            Polling.await("the tip", () -> !ada.inbox().threads().isEmpty());
            assertThat(sync.get()).contains(Text.of("warning_incomplete"));
        }
    }

    @Test
    void aReceiptThatIsNotItsOwnForThisItemDoesNotCount(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            Receipt forAnother = Receipt.sign(newsroom.key(1).seed(), new ItemId(new byte[Id.SIZE]));
            newsroom.tamper(
                    1,
                    (_, response) ->
                            response instanceof Response.Progress ? new Response.Progress(0, forAnother, 0) : response);
            assertThat(newsroom.send(newsroom.newSource(), "tip")).isEqualTo(1);
        }
    }

    @Test
    void strangersCanNeitherListNorStoreWithoutProofOfWork(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            JournalistStore ada = newsroom.hire("Ada");
            HostGroup stranger = newsroom.dial();
            Address self = stranger.network().address();
            Address first = newsroom.key(1).address();
            int today = Days.of(stranger.now());
            Item item = new FilesKey(Seed.generate(new SecureRandom()), today, today + 1, 1)
                    .describe(stranger.newsroom(), (_, length) -> new byte[length]);
            long unpaid = LongStream.iterate(0, nonce -> nonce + 1)
                    .filter(nonce -> ProofOfWork.effort(item.id(), nonce) < ProofOfWork.baseEffort(item))
                    .findFirst()
                    .orElseThrow();
            Credential notInRoster = Credential.sign(Seed.generate(new SecureRandom()), self, first);
            Credential intercepted = Credential.sign(
                    ada.profile().key(), newsroom.dial().network().address(), first);

            try (HostClient host = stranger.connect(first)) {
                assertThat(host.ask(new Request.Put(unpaid, item))).isEqualTo(new Response.Price(1));
                assertThat(host.ask(new Request.ListAll(Cursor.START))).isInstanceOf(Response.Refused.class);
                for (Credential credential : List.of(notInRoster, intercepted)) {
                    assertThat(host.ask(new Request.ListLetters(Cursor.START, credential)))
                            .isInstanceOf(Response.Refused.class);
                }
            }
            assertThat(newsroom.itemsAt(1)).isEmpty();
        }
    }

    private static Response parse(byte[] bytes, FakeNewsroom newsroom) {
        try {
            return Response.parse(bytes, newsroom.invitation.newsroom());
        } catch (Malformed e) {
            throw new AssertionError(e);
        }
    }
}
