package org.hollowmere.chat;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.hollowmere.client.Event;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Mail expires between two runs of its sender's chat, so that no stream has a gap. */
class ExpiredMailTest extends ThreePeople {
    private static final String NOTICE = "Something from ada has expired unread, or is lost.\n";

    private final long notYet = drops.until;

    ExpiredMailTest(@TempDir Path root) throws Exception {
        super(root);
    }

    @Test
    void theNextMessageSaysSoOnce() throws Exception {
        storeLongAgo("/to ben", "One", "Two");
        drops.waitingAt(ben.card()).clear();
        ada.types("/delete 2", "/to ben", "Three", "Four");
        ada.types("/to ben", "Five");

        assertThat(ben.awaits(3)).isEqualTo(NOTICE + "[1] ada: Three\n[2] ada: Four\n[3] ada: Five");
    }

    @Test
    void alsoIfItWasAChangeOfMembers() throws Exception {
        ada.types("/group #desk ben cem");
        ben.awaits(1);
        storeLongAgo("/group #desk ben");
        drops.waitingAt(ben.card()).clear();
        ada.types("/to ben", "Did you get that?");

        assertThat(ben.awaits(1)).startsWith(NOTICE);
    }

    @Test
    void oneThatWasFetchedInTimeIsNotCalledLostThoughItWasDiscardedOrErased() throws Exception {
        storeLongAgo("/to ben", "Erased");
        ben.awaits(1);
        ben.types("/delete 1", "/block ada");
        storeLongAgo("/to ben", "Blocked");
        cem.types("/add ben " + ben.card(), "After it");
        assertThat(ben.awaits(1)).doesNotContain("expired");
        ben.types("/unblock ada");
        ada.types("/to ben", "Shown");

        assertThat(ben.awaits(1)).isEqualTo("[3] ada: Shown");
    }

    @Test
    void norIsOneWhoseSenderWasForgotten() throws Exception {
        storeLongAgo("/to ben", "Read");
        ben.awaits(1);
        ben.types("/forget ada");
        ada.types("/to ben", "Again");

        assertThat(ben.awaits(1)).doesNotContain("expired").contains("If you did not erase it with /forget");
    }

    @Test
    void forgettingSomeoneElseLeavesNoDoubtOfALossAfterWhatHasCome() throws Exception {
        ada.types("/to ben", "Read");
        ben.awaits(1);
        ben.types("/add cem " + cem.card(), "/forget cem");
        storeLongAgo("/to ben", "Lost");
        drops.waitingAt(ben.card()).clear();
        ada.types("/to ben", "Next");

        assertThat(ben.awaits(1)).startsWith(NOTICE);
    }

    @Test
    void norIsOneThatMayYetCome() throws Exception {
        ada.types("/to ben", "One");
        ada.types("/to ben", "Two");
        var mail = drops.waitingAt(ben.card());
        mail.add(mail.removeFirst());

        assertThat(ben.awaits(2)).doesNotContain("expired");
    }

    @Test
    void aFileWhoseStartHasExpiredIsShownOnceAndKeepsNothingAtTheHosts() throws Exception {
        for (int part = 1; part < 3; part++)
            drops.inject(
                    ben.card(),
                    "x",
                    new Post(
                                    "1",
                                    Post.Kind.FILE,
                                    "",
                                    7,
                                    0,
                                    new Post.Stored(7, 1000),
                                    List.of(),
                                    "a",
                                    part,
                                    3,
                                    new byte[1])
                            .toBytes());

        assertThat(ben.awaits(1)).contains("Only 2 of its 3 parts").doesNotContain("run the chat again");
        assertThat(drops.waitingAt(ben.card())).isEmpty();
    }

    /** Such parts come again in each run, since the others may be in a stream that has yet to come. */
    @Test
    void oneThatMayYetBeWholeIsShownOnceToo() throws Exception {
        drops.inject(
                ben.card(), "x", new Post("1", Post.Kind.FILE, "", 0, List.of(), "a", 1, 2, new byte[1]).toBytes());
        drops.waitingAt(ben.card()).getFirst().put("gap", true);
        assertThat(ben.awaits(1)).contains("Only 1 of its 2 parts");
        ada.types("/to ben", "New");

        assertThat(ben.awaits(1)).contains("ada: New").doesNotContain("parts");
    }

    @Test
    void theMailBehindSuchAFileDoesNotFillTheDrop() {
        var acks = new PendingAcks(8 << 20);
        acks.hold(new Event.Message("stream", "x", 0, new byte[1], false), 1);
        long acknowledged = -1;
        for (long seq = 1; seq <= 100; seq++) {
            acks.add(new Event.Message("stream", "x", seq, new byte[100 << 10], false));
            acknowledged = acks.take().getOrDefault("stream", acknowledged);
            assertThat(seq - acknowledged).as("messages that wait").isLessThanOrEqualTo(11);
            if (seq < 10) assertThat(acknowledged).isEqualTo(-1);
        }
    }

    /** As on a device that sleeps for a month in the middle of it. */
    @Test
    void aFileWhoseStartExpiresWhileItIsBeingSentIsSentAgain() throws Exception {
        Path ledger = Files.write(root.resolve("ledger.bin"), new byte[3 * Post.PART_BYTES]);
        drops.untils.add(1000L);
        assertThat(ada.types("/to ben", "/file " + ledger)).contains("Stored for ben until 2100");
        drops.waitingAt(ben.card()).removeFirst();

        assertThat(ben.typesUntil("keeps a copy")).contains("ledger.bin");
    }

    private void storeLongAgo(String... lines) throws Exception {
        drops.until = 1000;
        ada.types(lines);
        drops.until = notYet;
    }
}
