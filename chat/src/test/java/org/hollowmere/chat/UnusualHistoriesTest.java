package org.hollowmere.chat;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import org.hollowmere.client.Event;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Encoding;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the search does not draw: backups, small drops, and mail from before an upgrade. */
class UnusualHistoriesTest extends ThreePeople {
    UnusualHistoriesTest(@TempDir Path root) throws Exception {
        super(root);
    }

    @Test
    void anOlderMessageThatComesLateBringsBackNoOldCard() throws Exception {
        try (var file = ChatFile.open(ben.file(), InstantSource.system(), ChatLock.PLAIN)) {
            for (long number : new long[] {8, 7}) {
                var post = new Post("" + number, Post.Kind.TEXT, "", number, List.of(), "Hi", 0, 1, new byte[0]);
                new Receiver(file)
                        .receive(
                                new Event.Message("" + number, "x", 0, post.toBytes(), false), "card " + number, false);
            }

            assertThat(file.book.withKey("x").orElseThrow().card()).isEqualTo(new Card("card 8", "x"));
        }
    }

    @Test
    void aDiscardedMessageIsNotCalledReceivedForHavingTheNumberOfOneFromBeforeARestore() throws Exception {
        ada.types("/to ben", "One");
        byte[] backup = Files.readAllBytes(ada.file());
        ada.types("/to ben", "Two");
        ben.awaits(2);
        Files.write(ada.file(), backup);
        ada.types("/to ben", "Lost");
        drops.waitingAt(ben.card()).clear();
        ada.types("/to ben", "Three");
        ben.awaits(1);
        ben.types("/to ada", "Thanks");
        ada.awaits(1);

        assertThat(ada.types("/to ben", "/history")).contains("Lost\n    Stored", "Three\n    Received");
    }

    @Test
    void aFileBehindOneThatNeverEndsDoesNotFillTheDrop() throws Exception {
        drops.inject(
                ben.card(), "x", new Post("0", Post.Kind.FILE, "", 0, List.of(), "cut", 0, 2, new byte[1]).toBytes());
        sendLedgerToASmallDrop(2);
    }

    @Test
    void anUnfinishedFileNeverFillsTheDrop() throws Exception {
        sendLedgerToASmallDrop(1);
    }

    private void sendLedgerToASmallDrop(int number) throws Exception {
        drops.quota = 16 * Post.PART_BYTES;
        for (int part = 0; part < 9; part++) {
            var post = new Post("1", Post.Kind.FILE, "", 0, List.of(), "ledger", part, 9, new byte[Post.PART_BYTES]);
            assertThat(drops.waitingAt(ben.card())).hasSizeLessThan(4);
            drops.inject(ben.card(), "x", post.toBytes());
            drops.inject(ben.card(), "y", "Now".getBytes(UTF_8));
            ben.awaits(part < 8 ? 1 : 2);
        }

        ben.types("/save " + number + " " + root);
        assertThat(root.resolve("ledger")).hasSize(9L * Post.PART_BYTES);
    }

    @Test
    void aMemberWhoLeftAndCameBackBeforeTheUpgradeIsAMember() throws Exception {
        var cards = new WireWriter();
        Encoding.writeList(cards, List.of(ada, ben, cem), (member, _) -> Encoding.writeText(cards, member.card()));
        sendOfVersionOne(ada, Post.Kind.MEMBERS, cards.toBytes());
        sendOfVersionOne(ben, Post.Kind.LEAVE, new byte[0]);
        sendOfVersionOne(ada, Post.Kind.MEMBERS, cards.toBytes());

        assertThat(cem.awaits(3)).endsWith("members are now ada, stranger-3, you.");
    }

    private void sendOfVersionOne(Person from, Post.Kind kind, byte[] data) throws Exception {
        var post =
                new WireWriter().bytes(new byte[] {-1, 'c', 'h', 'a', 't', 1}).u8(kind.ordinal());
        for (String field : List.of(Post.newId(), FakeDrops.addressOf(ada.card()) + "/1", "", "#desk"))
            Encoding.writeText(post, field);
        drops.inject(
                cem.card(),
                FakeDrops.addressOf(from.card()),
                post.u8(0).u8(1).bytes(data).toBytes());
    }
}
