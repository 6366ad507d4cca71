package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.netdb.record.BlindedKey;
import org.hollowmere.core.netdb.record.DailyKeys;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.wire.Malformed;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class MidnightReadinessTest {
    private final VirtualNetwork network = new VirtualNetwork(40, 12);
    private final Seed keys = Seed.generate(network.random);
    private final Address address = keys.address(network.crypto);

    /** Readers use only today's key, whose replicas have all just died. */
    @Test
    void anOwnerIsNotReadyByTomorrowsKeyAlone() throws Malformed {
        long midnight = approach(Duration.ofHours(24));
        long today = DailyKeys.day(midnight - 1);
        var key = new BlindedKey(network.crypto.blind(
                address.reveal(), DailyKeys.of(network.crypto, address, today).blindingFactor()));
        network.run(midnight - 50_000 - network.wallClock());
        Machine owner = network.relays.getFirst();
        for (RouterInfo replica : owner.netDb().floodfills().replicas(key.revealPrefix(), 16))
            network.evict(replica.contact().endpoint());
        owner.host(keys);

        assertThat(network.floodfills).anyMatch(floodfill -> floodfill.stored.contains(key));
    }

    /** Restarts the network three minutes before that time, which it returns. */
    private long approach(Duration timeOfDay) {
        long at =
                VirtualNetwork.EPOCH - VirtualNetwork.EPOCH % Duration.ofDays(1).toMillis() + timeOfDay.toMillis();
        network.suspend(at - 180_000 - network.wallClock());
        network.floodfills.forEach(Machine::restart);
        network.relays.forEach(Machine::restart);
        return at;
    }
}
