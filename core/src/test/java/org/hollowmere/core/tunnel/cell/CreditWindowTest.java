package org.hollowmere.core.tunnel.cell;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.junit.jupiter.api.Test;

/** How much credit a hop gives a neighbour that always uses it. */
class CreditWindowTest {
    private final Timers timers = new Timers(0);
    private long limit = RateClass.CHAT.burst;
    private final Link link = (Link) Proxy.newProxyInstance(
            Link.class.getClassLoader(), new Class<?>[] {Link.class}, (_, method, arguments) -> {
                if (method.getName().equals("roundTripMillis")) return 100;
                limit = Bytes.i32((byte[]) arguments[0], TunnelFrame.HEADER + Integer.BYTES);
                return null;
            });
    private final CreditWindow window = new CreditWindow(timers, link, 1, RateClass.CHAT, () -> 8_000);
    private long received;
    private long departed;

    @Test
    void theQueueAtASlowHopStaysUnderASecond() {
        for (int tick = 0; tick < 100; tick++) {
            while (received < limit) arrive();
            timers.advance(timers.now() + 100);
            depart();
        }
        assertThat(received - departed).as("cells, at ten a second").isLessThan(10);
    }

    @Test
    void creditThatAFastHopGaveIsWithdrawnWhenItSlowsDown() {
        for (int cell = 0; cell < 500; cell++) {
            arrive();
            depart();
        }
        assertThat(limit - received).isGreaterThan(60);
        for (int tick = 0; tick < 10; tick++) {
            arrive();
            arrive();
            timers.advance(timers.now() + 100);
            depart();
        }
        assertThat(limit - received).isLessThan(10);
    }

    @Test
    void aWideTunnelGetsWhatItsLinkHoldsAndLosesWhatItReturns() throws Malformed {
        var wide = new CreditWindow(timers, link, 1, RateClass.WIDE, () -> 100_000);
        for (int cell = 0; cell < 1_000; cell++) {
            assertThat(wide.admit()).isTrue();
            wide.onDeparted();
        }
        assertThat(limit - 1_000)
                .as("cells, of which 100 Mbit/s are 1,000 a round trip")
                .isBetween(1_500L, 2_500L);

        wide.onReturned(new WireReader(new WireWriter().u32(0xffff_ffffL).toBytes()));

        assertThat(limit - 1_000).isLessThan(2_500L + RateClass.WIDE.burst);
        assertThat(wide.isSpent())
                .as("a sender that returns too much is not left without credit")
                .isFalse();
    }

    @Test
    void anIdleTunnelGetsWhatTheLinePassesInALongRoundTrip() {
        arrive();
        depart();
        assertThat(limit - received).isEqualTo(RateClass.CHAT.window);

        limit = RateClass.CHAT.burst;
        var narrow = new CreditWindow(timers, link, 2, RateClass.CHAT, () -> 1_000);
        for (int cell = 1; cell <= 200; cell++) {
            timers.advance(timers.now() + 1_000);
            assertThat(narrow.admit()).isTrue();
            narrow.onDeparted();
            assertThat(limit - cell).isLessThanOrEqualTo(RateClass.CHAT.burst);
        }
    }

    @Test
    void aSmallTunnelGetsMoreWhileItIsFastAndMayReturnThat() throws Malformed {
        for (int cell = 0; cell < 500; cell++) {
            timers.advance(timers.now() + 1);
            arrive();
            depart();
        }
        assertThat(limit - received).as("cells, of which the link holds 100").isBetween(300L, 400L);

        timers.advance(timers.now() + 2_000);
        long returned = limit - received;
        window.onReturned(new WireReader(new WireWriter().u32(returned).toBytes()));

        assertThat(limit - received - returned).isEqualTo(RateClass.CHAT.window);
    }

    private void arrive() {
        assertThat(window.admit()).isTrue();
        received++;
    }

    private void depart() {
        departed++;
        window.onDeparted();
    }
}
