package org.hollowmere.core.tunnel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Endpoint;
import org.junit.jupiter.api.Test;

class RetreatTest {
    private static final Contact ANYONE = new Contact(new RouterId(new byte[32]), Endpoint.ipv4(1, 1), null);

    private final Timers timers = new Timers(0);
    private boolean swamped = true;

    @Test
    void aSwampedHomeLineAmongServersStepsAsideUntilItHasHadARest() {
        Retreat retreat = amongRelaysOf(1_000, 1_000, 100_000, 100_000, 100_000);
        assertThat(retreat.asksToLeave()).isTrue();
        timers.advance(1_000);
        assertThat(retreat.asksToLeave()).isFalse();

        swamped = false;
        timers.advance(20_000);
        assertThat(retreat.asksToLeave()).isFalse();
        assertThat(retreat.isOn()).isTrue();
        timers.advance(32_000);
        assertThat(retreat.isOn()).isFalse();
    }

    @Test
    void itStaysWhereMostLinesAreLikeItsOwnWhateverAFewClaim() {
        Retreat retreat = amongRelaysOf(1_000, 1_000, 2_000, 1_000_000, 1_000_000);
        assertThat(retreat.asksToLeave()).isFalse();
        assertThat(retreat.isOn()).isFalse();
    }

    private Retreat amongRelaysOf(int... kbits) {
        List<RelayList.Entry> relays = IntStream.of(kbits)
                .mapToObj(kbit -> new RelayList.Entry(ANYONE, kbit))
                .toList();
        return new Retreat(timers, () -> swamped, () -> 1_000, () -> relays);
    }
}
