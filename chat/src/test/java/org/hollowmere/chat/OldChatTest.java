package org.hollowmere.chat;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Encoding;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Ada's file is one that bac96f4a wrote, with a text unsent, and a file of which one part is stored. */
class OldChatTest extends ThreePeople {
    OldChatTest(@TempDir Path root) throws Exception {
        super(root);
        try (var in = new GZIPInputStream(OldChatTest.class.getResourceAsStream("bac96f4a.db.gz"))) {
            Files.write(ada.file(), in.readAllBytes());
        }
    }

    @Test
    void itShowsWhatThatReleaseShowed() throws Exception {
        drops.waitsForWake = "send";

        String shown = ada.typesUntil(
                "Saved",
                "/contacts",
                "/to #desk",
                "/history",
                "/to #lunch",
                "/history",
                "/to ben",
                "/history",
                "/save 4 " + root);

        assertThat(shown)
                .containsSubsequence(
                        "#desk: you, ben, cem",
                        "#lunch: you, ben",
                        "ben: " + FakeDrops.addressOf(ben.card()),
                        "stranger-5: x (blocked)",
                        "[1] you to #desk, whose members are now you, ben, cem.",
                        "[2] you to #desk: Welcome\n    Stored for cem until 2100",
                        "Received by ben.",
                        "[8] you to #desk: Unsent\n    Not yet confirmed for ben, cem.",
                        "[5] ben to #lunch, whose members are now ben, you.",
                        "[3] ben: Hello",
                        "[4] ben, a file: agenda.txt");
        assertThat(root.resolve("agenda.txt")).hasContent("The agenda");
    }

    @Test
    void itStillOwesTheReceiptsOfWhatItHadRead() throws Exception {
        try (var file = ChatFile.open(ada.file(), InstantSource.system(), ChatLock.PLAIN)) {
            assertThat(file.receipts.owedTo(file.book.named("ben").orElseThrow()))
                    .hasSize(3)
                    .contains(new Post.Seen(file.history.get(3).orElseThrow().post(), 1));
        }
    }

    @Test
    void whatItHadBegunToSendArrivesWhole() throws Exception {
        byte[] ledger = "0123456789".repeat(30_000).getBytes(StandardCharsets.UTF_8);
        var firstPart = new WireWriter().bytes(new byte[] {-1, 'c', 'h', 'a', 't', 1, 1});
        try (var file = ChatFile.open(ada.file(), InstantSource.system(), ChatLock.PLAIN)) {
            for (String field : List.of(file.history.get(7).orElseThrow().post(), "", "", "ledger.txt"))
                Encoding.writeText(firstPart, field);
        }
        firstPart.u8(0).u8(2).bytes(Arrays.copyOf(ledger, 256 << 10));
        drops.inject(cem.card(), FakeDrops.addressOf(ada.card()), firstPart.toBytes());

        ada.types("/group #desk cem");

        assertThat(cem.awaits(3)).containsSubsequence("ledger.txt", "Unsent", "members are now ada, you.");
        cem.types("/save 1 " + root);
        assertThat(root.resolve("ledger.txt")).hasBinaryContent(ledger);
    }
}
