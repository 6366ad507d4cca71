package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.newsroom.format.Credential;
import org.hollowmere.newsroom.format.FetchMark;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.JournalistId;
import org.hollowmere.newsroom.format.RosterEntry;
import org.hollowmere.newsroom.format.SealedLetter;
import org.hollowmere.newsroom.format.WeeklyPrekey;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.newsroom.protocol.Records;
import org.hollowmere.newsroom.rpc.HostGroup;
import org.hollowmere.store.client.HostChannel;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.protocol.Place;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.record.Listed;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Selection;
import org.hollowmere.store.wire.DecryptionKey;
import org.hollowmere.store.wire.Encoding;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a caller gains if host 1 takes it for host 2. The false address is given, so these tests record facts, and pass. */
@Tag("slow")
class FalseHostTest {
    private final SecureRandom random = new SecureRandom();

    /** Version 2 had no run in its receipts, so its sources would store tips here and never be told of it. */
    @Test
    void aHostRefusesVersion2InAWayThatItCanRead(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            byte[] getDirectory = {2, 1, 0, 0, 0, 0, 0};

            // Every version reads the first byte, and then says that the hosts run another.
            assertThat(newsroom.host(1).answer(newsroom.network.join().address(), getDirectory))
                    .startsWith(Request.VERSION);
        }
    }

    @Test
    void hostsOfAnotherVersionAreNotCalledImpostors(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            byte[] refusalOfVersion1 = {1, 2, 0};
            newsroom.network.services.replaceAll((_, _) -> (_, _) -> refusalOfVersion1);
            assertThatThrownBy(() -> newsroom.dial().directory(0)).hasMessageContaining("another version");
        }
    }

    @Test
    void aRemovedJournalistReadsAndErasesATipThatNoDeskHasFetched(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2);
                HostChannel host = asHost2(newsroom)) {
            JournalistStore ada = newsroom.hire("Ada");
            Seed mallory = Seed.generate(random);
            var prekey = new DecryptionKey(Seed.generate(random));
            newsroom.admin.addJournalist(new Journalist(JournalistId.of(mallory), "Mallory"));
            int week = Days.week(Days.of(newsroom.network.now()));
            var signed = WeeklyPrekey.sign(newsroom.invitation.newsroom(), mallory, week, 0, prekey.publicKey());
            newsroom.publish();
            newsroom.dial()
                    .write(List.of(new NewsroomRecord.Prekey(
                            newsroom.admin
                                    .roster()
                                    .hiringOf(signed.journalist())
                                    .orElseThrow(),
                            signed)));
            assertThat(newsroom.send(newsroom.newSource(), "Mallory is the leak"))
                    .isEqualTo(2);
            newsroom.admin.removeJournalist("Mallory");
            newsroom.publish();

            var credential = Credential.sign(mallory, newsroom.key(2).address(), newsroom.invitation.newsroom());
            var list = new Request.ListLog(Encoding.bytesOf(credential::write), Records.letters(), Place.START);
            assertThatThrownBy(() -> host.ask(list, Response.Listing.class)).hasMessage("not_allowed");
            SealedLetter.Opened opened = SealedLetter.open(firstLetter(newsroom, host), prekey);
            assertThat(opened.letter().text()).isEqualTo("Mallory is the leak");
            assertThat(newsroom.dial().delete(opened.tombstone())).isTrue();

            assertThat(newsroom.sync(ada)).as("warnings").isEmpty();
            assertThat(FakeNewsroom.texts(ada)).isEmpty();
        }
    }

    @Test
    void aStrangerListsAndFetchesButChangesNothing(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2);
                HostChannel host = asHost2(newsroom)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.send(newsroom.newSource(), "a tip");
            Item tip = firstLetter(newsroom, host);
            Seed own = Seed.generate(random);
            RosterEntry hiring =
                    RosterEntry.sign(own, new RosterEntry.Hiring(0, new Journalist(JournalistId.of(own), "Mallory")));
            var mark = FetchMark.sign(
                    newsroom.invitation.newsroom(),
                    own,
                    tip.id(),
                    tip.header().expires(),
                    tip.header().day());
            for (NewsroomRecord forged : List.of(
                    new NewsroomRecord.Deletion(0, tip.tombstone(own)),
                    new NewsroomRecord.OfRoster(hiring),
                    new NewsroomRecord.Fetched(hiring, mark))) {
                var put = new Request.Put(new byte[0], List.of(forged.toBytes()));
                assertThatThrownBy(() -> host.ask(put, Response.Holdings.class)).hasMessage("invalid");
            }
            assertThat(host.ask(new Request.Hello(true), Response.class)).isEqualTo(new Response.Done());

            assertThat(newsroom.sync(ada)).as("warnings").isEmpty();
            assertThat(FakeNewsroom.texts(ada)).containsExactly("a tip");
        }
    }

    private static HostChannel asHost2(FakeNewsroom newsroom) throws Exception {
        var hosts = new HostGroup(newsroom.network.join(newsroom.key(2).address()), newsroom.invitation);
        return hosts.client().connect(newsroom.key(1).address());
    }

    private static Item firstLetter(FakeNewsroom newsroom, HostChannel host) throws Exception {
        List<RecordId> all = host
                .ask(new Request.ListLog(new byte[0], Selection.EVERYTHING, Place.START), Response.Listing.class)
                .lines()
                .stream()
                .map(Listed::id)
                .toList();
        return host.ask(new Request.Get(all), Response.Records.class).each().stream()
                .flatMap(bytes -> Wire.parse(newsroom, bytes) instanceof NewsroomRecord.Mail mail
                        ? Stream.of(mail.item())
                        : Stream.empty())
                .findFirst()
                .orElseThrow();
    }
}
