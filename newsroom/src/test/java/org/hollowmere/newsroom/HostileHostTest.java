package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Id;
import org.hollowmere.newsroom.admin.Administration;
import org.hollowmere.newsroom.format.BaseEffort;
import org.hollowmere.newsroom.format.Credential;
import org.hollowmere.newsroom.format.FilesKey;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.JournalistId;
import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.format.Letter;
import org.hollowmere.newsroom.format.RosterEntry;
import org.hollowmere.newsroom.format.SealedLetter;
import org.hollowmere.newsroom.format.SourceKeys;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.newsroom.protocol.Records;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.newsroom.rpc.Upload;
import org.hollowmere.newsroom.source.SourceSession;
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
import org.hollowmere.store.record.Selection;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.work.ProofOfWork;
import org.hollowmere.testing.Seeds;
import org.hollowmere.text.Text;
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
        try (var newsroom = new FakeNewsroom(root, 3)) {
            newsroom.hire("Ada");
            Response withoutBen = Wire.directoryNow(newsroom);
            newsroom.hire("Ben");
            newsroom.tamper(1, (request, honest) -> Wire.readsDirectory(request) ? withoutBen : honest);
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
            UnaryOperator<byte[]> alter = bytes -> {
                altered.incrementAndGet();
                byte[] copy = bytes.clone();
                copy[copy.length - 1] ^= 1;
                return copy;
            };
            newsroom.tamper(1, (_, response) -> switch (response) {
                case Response.Records(var each)
                when Wire.parse(newsroom, each.getFirst()).kind() == NewsroomRecord.Kind.LETTER ->
                    new Response.Records(each.stream().map(alter).toList());
                case Response.Chunk(byte[] chunk) -> new Response.Chunk(alter.apply(chunk));
                default -> response;
            });
            newsroom.connect(ada).sync();
            newsroom.connect(ada).download(Upload.ProgressListener.NONE);
            assertThat(altered).hasValueGreaterThan(1);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
            assertThat(FakeNewsroom.attachment(ada, source)).isEqualTo(FILE.bytes());
        }
    }

    @Test
    void itCannotReplayWhatWasDeletedOrHideWhatTheOtherHas(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            JournalistStore ben = newsroom.hire("Ben");
            SourceKeys source = newsroom.newSource();
            newsroom.send(source, "deleted");
            newsroom.awaitCaughtUp();
            var recorded = new ConcurrentHashMap<Class<?>, Response>();
            newsroom.tamper(
                    1,
                    (request, response) -> Wire.listsLetters(request) || request instanceof Request.Get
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
            assertThat(FakeNewsroom.texts(ada)).containsExactly("withheld");
        }
    }

    @Test
    void itCannotHideATipByCallingItDeleted(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.send(newsroom.newSource(), "tip");
            newsroom.awaitCaughtUp();
            newsroom.tamper(1, (request, honest) -> {
                if (Wire.listsLetters(request)) return new Response.Listing(List.of(), Place.START, false);
                return Wire.holdings(
                        honest, held -> new Holding(held.id(), Entry.TOMBSTONE, 0, true, 0, Optional.empty()));
            });

            newsroom.sync(ada);

            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
        }
    }

    @Test
    void norOneThatItSignedForWithoutAWarning(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 3)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.cutOff(3);
            ItemId tip = newsroom.visit(newsroom.newSource())
                    .send("tip", List.of(), Upload.ProgressListener.NONE)
                    .items()
                    .getFirst();
            newsroom.tamper(1, (_, honest) -> Wire.without(newsroom, tip, honest));
            newsroom.tamper(3, (_, honest) -> Wire.without(newsroom, tip, honest));
            newsroom.cutOff(2);

            assertThat(newsroom.sync(ada)).contains(Text.of("warning_incomplete"));
            assertThat(FakeNewsroom.texts(ada)).isEmpty();

            Wire.heal(newsroom);
            newsroom.sync(ada);
            assertThat(FakeNewsroom.texts(ada)).containsExactly("tip");
        }
    }

    @Test
    void itCannotSwapInItsOwnRosterOrGoBackToAnOldOne(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            newsroom.hire("Ada");
            newsroom.hire("Ben");
            Response old = Wire.directoryNow(newsroom);
            newsroom.admin.removeJournalist("Ben");
            newsroom.publish();
            Wire.showDirectory(newsroom, 1, old);
            SourceSession visit = newsroom.visit(newsroom.newSource());
            assertThat(visit.send("tip", List.of(), Upload.ProgressListener.NONE)
                            .readers())
                    .containsExactly("Ada");

            var hiring = new RosterEntry.Hiring(
                    0, new Journalist(JournalistId.of(newsroom.key(1).seed()), "Mallory"));
            Entry own = new Records(newsroom.invitation.newsroom())
                    .entryOf(new NewsroomRecord.OfRoster(
                            RosterEntry.sign(newsroom.key(1).seed(), hiring)));
            newsroom.tamper(
                    1,
                    (_, _) ->
                            new Response.Listing(List.of(new Listed(1, own.id(), 0, own.bytes())), Place.START, false));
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
            List<Listed> junk = IntStream.rangeClosed(1, Entry.MAX_BATCH)
                    .mapToObj(i -> new Listed(i, new RecordId(Bytes.random(random, Id.SIZE)), 0, new byte[0]))
                    .toList();
            newsroom.tamper(1, (request, response) -> switch (request) {
                case Request.ListLog _ when Wire.listsLetters(request) -> new Response.Listing(junk, Place.START, true);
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
            var another = new RecordId(new byte[Id.SIZE]);
            newsroom.tamper(
                    1,
                    (_, response) -> Wire.holdings(
                            response,
                            held -> new Holding(
                                    another, held.version(), held.chunks(), held.whole(), 0, held.refusal())));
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
                    .filter(nonce -> ProofOfWork.effort(item.id(), nonce) < BaseEffort.of(item))
                    .findFirst()
                    .orElseThrow();
            Credential notInRoster = Credential.sign(Seed.generate(new SecureRandom()), self, stranger.newsroom());
            Credential intercepted = Credential.sign(
                    ada.profile().key(), newsroom.dial().network().address(), stranger.newsroom());

            try (HostChannel host = stranger.client().connect(first)) {
                var put = new Request.Put(new byte[0], List.of(new NewsroomRecord.Mail(unpaid, item).toBytes()));
                assertThat(host.ask(put, Response.Holdings.class)
                                .each()
                                .getFirst()
                                .refusal())
                        .hasValue(new Refusal(Refusal.Reason.PRICE, 1));
                assertThatThrownBy(() -> host.ask(
                                new Request.ListLog(new byte[0], Selection.EVERYTHING, Place.START),
                                Response.Listing.class))
                        .hasMessage("not_allowed");
                for (Credential credential : List.of(notInRoster, intercepted)) {
                    var list = new Request.ListLog(Encoding.bytesOf(credential::write), Records.letters(), Place.START);
                    assertThatThrownBy(() -> host.ask(list, Response.Listing.class))
                            .hasMessage("not_allowed");
                }
            }
            assertThat(newsroom.itemsAt(1)).isEmpty();
        }
    }
}
