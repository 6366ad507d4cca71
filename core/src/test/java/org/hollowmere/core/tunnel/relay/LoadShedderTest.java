package org.hollowmere.core.tunnel.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.path.RelayList;
import org.hollowmere.core.wire.Endpoint;
import org.junit.jupiter.api.Test;

class LoadShedderTest {
    private static final Contact ANYONE = new Contact(new RouterId(new byte[32]), Endpoint.ipv4(1, 1), null);

    private final Timers timers = new Timers(0);
    private boolean backlogged = true;
    private int ownKbit = 1_000;

    @Test
    void aBackloggedReplicaLineAmongServersShedsItsTunnelsForAWhile() {
        LoadShedder shedder = amongRelaysOf(1_000, 1_000, 100_000, 100_000, 100_000);
        assertThat(shedder.shouldAskToLeave()).isTrue();
        timers.advance(1_000);
        assertThat(shedder.shouldAskToLeave()).isFalse();

        backlogged = false;
        timers.advance(20_000);
        assertThat(shedder.shouldAskToLeave()).isFalse();
        assertThat(shedder.isShedding()).isTrue();
        timers.advance(32_000);
        assertThat(shedder.isShedding()).isFalse();
    }

    @Test
    void itStaysWhereMostLinesAreLikeItsOwnWhateverAFewClaim() {
        LoadShedder shedder = amongRelaysOf(1_000, 1_000, 2_000, 1_000_000, 1_000_000);
        assertThat(shedder.shouldAskToLeave()).isFalse();
        assertThat(shedder.isShedding()).isFalse();
    }

    /** Its tunnels would move to other home lines as often as to servers, and fill those in turn. */
    @Test
    void anOrdinaryHomeLineStaysThoughMostRelaysAreServers() {
        ownKbit = 8_000;

        assertThat(amongRelaysOf(8_000, 8_000, 100_000, 100_000, 100_000).shouldAskToLeave())
                .isFalse();
    }

    private LoadShedder amongRelaysOf(int... kbits) {
        List<RelayList.Entry> relays = IntStream.of(kbits)
                .mapToObj(kbit -> new RelayList.Entry(ANYONE, kbit))
                .toList();
        return new LoadShedder(timers, () -> backlogged, () -> ownKbit, () -> relays);
    }
}
