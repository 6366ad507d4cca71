package org.hollowmere.core.netdb.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.hollowmere.core.router.App;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.router.VirtualNetwork.Packet;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.wire.Endpoint;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A router is wiped, and is then tested by the peers of its previous run, which a NAT would still admit. */
@Tag("slow")
class StaleMappingTest {
    private static final long MAPPING_MILLIS = 120_000;

    private final VirtualNetwork network = new VirtualNetwork(4, 9);
    private final List<Packet> sent = network.capture();
    private final Map<List<Endpoint>, Long> mappedAt = new HashMap<>();
    private final Map<Endpoint, ToIntFunction<Endpoint>> ports = new HashMap<>();

    @Test
    void behindNatItDoesNotStayARelay() {
        Machine wiped = behindNat(
                afterARun(behindNat(network.join(network.bootstrap()))).wipe());
        for (int second = 0; second < 200; second++) {
            network.run(1_000);
            assertThat(reachability(wiped)).isNotEqualTo(Reachability.REACHABLE);
        }
        assertThat(reachability(wiped)).isEqualTo(Reachability.BEHIND_NAT);
    }

    @Test
    void withoutNatItIsARelayAtOnceAndStaysOne() {
        Machine wiped = afterARun(network.join(network.bootstrap())).wipe();
        network.run(10_000);
        assertThat(reachability(wiped)).isEqualTo(Reachability.REACHABLE);
        for (int second = 0; second < 1_500; second += 10) {
            network.run(10_000);
            sent.clear();
            assertThat(reachability(wiped)).isEqualTo(Reachability.REACHABLE);
        }
    }

    @Test
    void aRelayThatMovesBehindNatFindsOutWithoutARestart() {
        Machine moved = behindNat(network.relays.getFirst());
        assertThat(reachability(moved)).isEqualTo(Reachability.REACHABLE);
        network.run(25 * 60_000);
        assertThat(reachability(moved)).isEqualTo(Reachability.BEHIND_NAT);
    }

    /** No test can tell these from open servers once they have sent to everyone. To a newcomer they are dead relays. */
    @Test
    void relaysWhoseNatAdmitsEveryPortOfAKnownAddressOnlyCostANewcomerTime() throws Refused {
        var restricted = new ArrayList<Machine>();
        while (restricted.size() < 5) restricted.add(behindNat(network.join(network.bootstrap()), _ -> 0));
        network.run(60_000);
        assertThat(restricted).anyMatch(router -> reachability(router) == Reachability.REACHABLE);
        App prober = network.relays.getFirst().hostUnpublished();

        for (int start = 0; start < 5; start++) {
            long startedAt = network.now();
            Machine newcomer = network.join(network.bootstrap());
            newcomer.becomeHiddenServer();
            prober.tell(newcomer.host(), new byte[100]);
            assertThat(network.now() - startedAt).isLessThan(45_000);
        }
    }

    /** Its guards and the holders of its backups are then all the routers there are. */
    private Machine afterARun(Machine router) {
        router.host();
        network.run(20_000);
        return router;
    }

    private Machine behindNat(Machine router) {
        return behindNat(router, Endpoint::port);
    }

    /** @param port what the NAT remembers of a peer's port */
    private Machine behindNat(Machine router, ToIntFunction<Endpoint> port) {
        ports.put(router.endpoint, port);
        network.settle(router.endpoint, new VirtualNetwork.Resident() {
            @Override
            public void hear(Packet packet) {
                for (Packet out : sent) mappedAt.put(mapping(out.from(), out.to()), out.sentAt());
                sent.clear();
                long since = mappedAt.getOrDefault(mapping(packet.to(), packet.from()), -MAPPING_MILLIS);
                if (network.now() < since + MAPPING_MILLIS) router.hear(packet);
            }

            @Override
            public void turn() {
                router.turn();
            }
        });
        return router;
    }

    private List<Endpoint> mapping(Endpoint inside, Endpoint peer) {
        int port = ports.getOrDefault(inside, Endpoint::port).applyAsInt(peer);
        return List.of(inside, new Endpoint(peer.high(), peer.low(), port));
    }

    private static Reachability reachability(Machine router) {
        return router.router().status().reachability();
    }
}
