package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.newsroom.format.Credential;
import org.hollowmere.newsroom.format.DecryptionKey;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.Journalist;
import org.hollowmere.newsroom.format.JournalistId;
import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.format.SealedLetter;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.newsroom.format.WeeklyPrekey;
import org.hollowmere.newsroom.journalist.JournalistStore;
import org.hollowmere.newsroom.protocol.Cursor;
import org.hollowmere.newsroom.protocol.Deletion;
import org.hollowmere.newsroom.protocol.Request;
import org.hollowmere.newsroom.protocol.Response;
import org.hollowmere.newsroom.rpc.HostClient;
import org.hollowmere.store.platform.Days;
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
            assertThat(newsroom.host(1).answer(newsroom.network.join().address(), getDirectory))
                    .containsExactly(2, 2, Response.Refusal.NOT_ALLOWED.ordinal());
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
                HostClient host = asHost2(newsroom)) {
            JournalistStore ada = newsroom.hire("Ada");
            Seed mallory = Seed.generate(random);
            var prekey = new DecryptionKey(Seed.generate(random));
            newsroom.admin.addJournalist(new Journalist(JournalistId.of(mallory), "Mallory"));
            int week = Days.week(Days.of(newsroom.network.now()));
            var signed = WeeklyPrekey.sign(newsroom.invitation.newsroom(), mallory, week, 0, prekey.publicKey());
            var directory = new Request.PutDirectory(new KeyDirectory(newsroom.admin.roster(), List.of(signed)));
            newsroom.dial().askAll(each -> each.ask(directory));
            assertThat(newsroom.send(newsroom.newSource(), "Mallory is the leak"))
                    .isEqualTo(2);
            newsroom.admin.removeJournalist("Mallory");
            newsroom.publish();

            var credential = Credential.sign(mallory, newsroom.key(2).address(), host.address());
            assertThat(host.ask(new Request.ListLetters(Cursor.START, credential)))
                    .isEqualTo(new Response.Refused(Response.Refusal.NOT_ALLOWED));
            SealedLetter.Opened opened = SealedLetter.open(firstItem(host), prekey);
            assertThat(opened.letter().text()).isEqualTo("Mallory is the leak");
            assertThat(newsroom.dial().delete(opened.tombstone())).isTrue();

            assertThat(newsroom.sync(ada)).as("warnings").isEmpty();
            assertThat(FakeNewsroom.texts(ada)).isEmpty();
        }
    }

    @Test
    void aStrangerListsAndFetchesButChangesNothing(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2);
                HostClient host = asHost2(newsroom)) {
            JournalistStore ada = newsroom.hire("Ada");
            newsroom.send(newsroom.newSource(), "a tip");
            Item tip = firstItem(host);
            var bad = new Response.Refused(Response.Refusal.BAD_REQUEST);
            Seed own = Seed.generate(random);

            Tombstone guessed = tip.tombstone(own);
            assertThat(host.ask(new Request.Delete(new Deletion(0, guessed)))).isEqualTo(bad);
            var roster = Roster.sign(own, newsroom.admin.roster().terms());
            assertThat(host.ask(new Request.PutDirectory(new KeyDirectory(roster, List.of()))))
                    .isEqualTo(bad);
            var credential = Credential.sign(own, newsroom.key(2).address(), host.address());
            assertThat(host.ask(new Request.Acknowledge(Cursor.START, credential, List.of())))
                    .isEqualTo(new Response.Refused(Response.Refusal.NOT_ALLOWED));
            assertThat(host.ask(new Request.Changed())).isEqualTo(new Response.Done());

            assertThat(newsroom.sync(ada)).as("warnings").isEmpty();
            assertThat(FakeNewsroom.texts(ada)).containsExactly("a tip");
        }
    }

    private static HostClient asHost2(FakeNewsroom newsroom) throws Exception {
        return new HostClient(
                newsroom.network.join(newsroom.key(2).address()),
                newsroom.invitation.newsroom(),
                newsroom.key(1).address());
    }

    private static Item firstItem(HostClient host) throws Exception {
        Response.Listing all = host.ask(new Request.ListAll(Cursor.START), Response.Listing.class);
        return host.ask(new Request.Get(all.entries().getFirst().item()), Response.Found.class)
                .item();
    }
}
