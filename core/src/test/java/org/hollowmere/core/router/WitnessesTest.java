package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.core.router.VirtualNetwork.EPOCH;

import java.util.List;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;
import org.junit.jupiter.api.Test;

/** Two programs of one user run at once, and save their witnesses in one place. */
class WitnessesTest {
    private static final Endpoint ONE = Endpoint.ipv4(0x0b000001, 7117);
    private static final Endpoint OTHER = Endpoint.ipv4(0x0c000001, 7117);
    private static final long MINUTE = 60_000;

    @Test
    void theOneThatWritesLastKeepsTheOthersWitnesses() throws Malformed {
        byte[] merged = Router.mergeWitnesses(seen(ONE, EPOCH), seen(OTHER, EPOCH - 9 * MINUTE));

        assertThat(remembered(merged, EPOCH)).containsExactlyInAnyOrder(ONE, OTHER);
        assertThat(remembered(merged, EPOCH + 2 * MINUTE)).containsExactly(ONE);
    }

    @Test
    void theLaterSightingCounts() throws Malformed {
        byte[] merged = Router.mergeWitnesses(seen(ONE, EPOCH), seen(ONE, EPOCH + 20_000));

        assertThat(remembered(merged, EPOCH + 10 * MINUTE + 10_000)).containsExactly(ONE);
    }

    @Test
    void whatIsOldOrUnreadableIsNotHandedOn() {
        byte[] own = seen(ONE, EPOCH);

        assertThat(Router.mergeWitnesses(own, seen(OTHER, EPOCH - 11 * MINUTE))).isEqualTo(own);
        assertThat(Router.mergeWitnesses(own, new byte[3])).isEqualTo(own);
    }

    @Test
    void aClockThatWasSetBackKeepsNoWitnessForHours() throws Malformed {
        byte[] merged = Router.mergeWitnesses(seen(ONE, EPOCH), seen(OTHER, EPOCH + 600 * MINUTE));

        assertThat(remembered(merged, EPOCH + 11 * MINUTE)).isEmpty();
    }

    private static byte[] seen(Endpoint witness, long wallClock) {
        var witnesses = new Witnesses(new Timers(0));
        witnesses.onSending(witness);
        return witnesses.save(wallClock);
    }

    private static List<Endpoint> remembered(byte[] saved, long wallClock) throws Malformed {
        var witnesses = new Witnesses(new Timers(0));
        witnesses.restore(saved, wallClock);
        return witnesses.relays();
    }
}
