package org.hollowmere.chat;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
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
    void norIsOneThatMayYetCome() throws Exception {
        ada.types("/to ben", "One");
        ada.types("/to ben", "Two");
        var mail = drops.waitingAt(ben.card());
        mail.add(mail.removeFirst());

        assertThat(ben.awaits(2)).doesNotContain("expired");
    }

    private void storeLongAgo(String... lines) throws Exception {
        drops.until = 1000;
        ada.types(lines);
        drops.until = notYet;
    }
}
