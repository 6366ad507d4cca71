package org.hollowmere.core.netdb.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.netdb.LyingFloodfill;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.RouterStatus;
import org.hollowmere.core.router.VirtualNetwork;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Finding 17 of journal/reviews/internal-reviews.md: floodfills that are on nobody's bootstrap list dial a router that is starting. */
class UninvitedPeersTest {
    private static final long HOUR = 3_600_000;

    private final VirtualNetwork network = new VirtualNetwork(4, 10);

    @ParameterizedTest
    @ValueSource(ints = {6, 12})
    void strangersDoNotSetTheClockOfARouterWhoseBootstrapPeersAreSilent(int inventedRelays) {
        RouterInfo silent = RouterInfo.introduction(Seed.generate(network.random), network.newSubnet(), network.crypto);
        List<LyingFloodfill> gang = gang(3, inventedRelays);
        Machine victim = network.join(List.of(silent));
        gang.forEach(liar -> liar.announceTo(victim));
        for (int step = 0; step < 300; step++) {
            network.run(100);
            RouterStatus status = victim.router().status();
            if (!status.clockSynchronised()) continue;
            assertThat(Math.abs(status.wallClockErrorMillis()))
                    .as("error of a synchronised clock after %d ms, ready=%s", 100 * step, status.ready())
                    .isLessThan(3_000);
        }
    }

    private List<LyingFloodfill> gang(int size, int inventedRelays) {
        List<LyingFloodfill> gang = Stream.generate(() -> new LyingFloodfill(network, network.newSubnet()))
                .limit(size)
                .toList();
        List<RouterInfo> infos = gang.stream().map(liar -> liar.routerInfo).toList();
        List<RouterInfo> relays = Stream.generate(() -> gang.getFirst().invent(network.newSubnet(), false))
                .limit(inventedRelays)
                .toList();
        for (LyingFloodfill liar : gang) {
            liar.clockError = -HOUR;
            liar.floodfills = _ -> infos;
            liar.relays = relays;
        }
        return gang;
    }
}
