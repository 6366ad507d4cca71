package org.hollowmere.core.tunnel.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import org.hollowmere.core.flow.SharedBuffer;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.cell.CellSender;
import org.hollowmere.core.tunnel.cell.CreditWindow;
import org.hollowmere.core.tunnel.cell.RateClass;
import org.junit.jupiter.api.Test;

class HopCreditTest {
    private static final RateClass CHAT = RateClass.CHAT;

    private final Timers timers = new Timers(0);
    private final Link link = (Link) Proxy.newProxyInstance(
            Link.class.getClassLoader(),
            new Class<?>[] {Link.class},
            (_, method, _) -> method.getName().equals("roundTripMillis") ? 100 : null);

    @Test
    void aSenderWhoseCellsAllWaitForTheLineGetsCreditBeforeItWouldEndTheTunnel() {
        HopCredit credit = creditFrom(new SharedBuffer(0));
        assertThat(fill(credit)).isEqualTo(CHAT.burst);

        timers.advance(CellSender.STALL_MILLIS / 2);
        timers.run();

        assertThat(fill(credit)).isOne();
    }

    @Test
    void hopsTogetherPromiseNoMoreThanTheyHaveReservedAndCanBorrow() {
        var loans = new SharedBuffer(1_000_000);
        long promised = 0;
        for (int hop = 0; hop < 100; hop++) {
            HopCredit credit = creditFrom(loans);
            for (int cell = 0; cell < 200; cell++) {
                assertThat(credit.admit()).isTrue();
                credit.onDeparted();
            }
            promised += (long) fill(credit) * HopMemory.CELL_BYTES;
        }

        assertThat(promised)
                .isBetween(
                        100L * CHAT.burst * HopMemory.CELL_BYTES / 2,
                        100L * (CHAT.burst + 1) * HopMemory.CELL_BYTES + loans.capacity());
        assertThat(loans.used()).isBetween(loans.capacity() / 2, loans.capacity());
    }

    @Test
    void idleTunnelsLeaveHalfOfWhatCanBeBorrowed() {
        var loans = new SharedBuffer(10_000_000);
        for (int hop = 0; hop < 500; hop++) {
            HopCredit credit = creditFrom(loans);
            assertThat(credit.admit()).isTrue();
            credit.onDeparted();
        }

        assertThat(loans.used()).isBetween(4_800_000L, 5_200_000L);
    }

    private HopCredit creditFrom(SharedBuffer loans) {
        var memory = new HopMemory(loans.open(), CHAT, true, HopMemory.endpointState(CHAT), CHAT.window);
        return new HopCredit(timers, new CreditWindow(timers, link, 1, CHAT, () -> 8_000, memory));
    }

    private static int fill(HopCredit credit) {
        int cells = 0;
        while (credit.admit()) cells++;
        return cells;
    }
}
