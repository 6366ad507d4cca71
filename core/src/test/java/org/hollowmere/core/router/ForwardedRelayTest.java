package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.netdb.membership.Reachability;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A relay at home, whose NAT gives its outgoing flows other ports than the one that it listens on. */
@Tag("slow")
class ForwardedRelayTest {
    private static final int MAPPED_PORT = 40_000;

    private final VirtualNetwork network = new VirtualNetwork(6, 6);
    private final Endpoint outside = network.newSubnet();

    @Test
    void itRelaysAtItsForwardedPortIfEachFlowGetsAnother() {
        Home home = new Home(outside, peer -> MAPPED_PORT + (peer.hashCode() & 0xfff), outside.port());
        network.run(30_000);

        assertThat(home.verdict()).isEqualTo(Reachability.REACHABLE);
        network.runUntil(() -> isListed(home, outside));
    }

    @Test
    void andIfAllGetTheSameOther() {
        Home home = new Home(outside, _ -> MAPPED_PORT, outside.port());
        network.run(30_000);

        assertThat(home.verdict()).isEqualTo(Reachability.REACHABLE);
        network.runUntil(() -> isListed(home, outside));
    }

    @Test
    void aMappingThatAdmitsAnybodyServesWithoutForwarding() {
        Home home = new Home(outside, _ -> MAPPED_PORT, MAPPED_PORT);
        network.run(30_000);

        assertThat(home.verdict()).isEqualTo(Reachability.REACHABLE);
        network.runUntil(() -> isListed(home, outside.withPort(MAPPED_PORT)));
    }

    @Test
    void withNoOpenPortItIsBehindNat() {
        Home home = new Home(outside, peer -> MAPPED_PORT + (peer.hashCode() & 0xfff), 0);
        network.run(90_000);

        assertThat(home.verdict()).isEqualTo(Reachability.BEHIND_NAT);
    }

    /** The neighbour listens on the same port number, which the NAT forwards to the first. */
    @Test
    void aNeighbourBehindTheSameNatDoesNotTakeItsPlace() {
        Home first = new Home(outside, peer -> MAPPED_PORT + (peer.hashCode() & 0xfff), outside.port());
        network.runUntil(() -> isListed(first, outside));
        Home second = new Home(outside, peer -> 50_000 + (peer.hashCode() & 0xfff), 0);

        for (int seconds = 0; seconds < 120; seconds += 2, network.run(2_000))
            assertThat(isListed(second, outside)).isFalse();
        assertThat(second.verdict()).isEqualTo(Reachability.BEHIND_NAT);
        assertThat(isListed(first, outside)).isTrue();
    }

    private boolean isListed(Home home, Endpoint at) {
        return network.relays.stream()
                .flatMap(relay -> relay.netDb().relays().candidates().stream())
                .anyMatch(entry -> entry.contact().id().equals(home.id)
                        && entry.contact().endpoint().equals(at));
    }

    /** The router and its NAT. */
    private final class Home implements VirtualNetwork.Resident {
        final RouterId id;
        private final Router router;
        private final Endpoint address;
        private final ToIntFunction<Endpoint> portOfNewFlow;
        private final int openPort;
        private final Map<Endpoint, Integer> flows = new HashMap<>();

        /** @param openPort the one at which anybody gets in, or 0 */
        Home(Endpoint address, ToIntFunction<Endpoint> portOfNewFlow, int openPort) {
            this.address = address;
            this.portOfNewFlow = portOfNewFlow;
            this.openPort = openPort;
            Seed identity = Seed.generate(network.random);
            id = RouterInfo.introduction(identity, address, network.crypto).id();
            var config = new RouterConfig(
                    Endpoint.ipv4(0, address.port()),
                    Internet.PUBLIC,
                    new RouterProfile.Listed(FloodfillPolicy.NEVER),
                    100_000,
                    RouterConfig.DEFAULT_MAX_TUNNELS);
            var setup = new RouterSetup(
                    config,
                    identity,
                    network.bootstrap(),
                    new byte[0],
                    network.crypto,
                    network.random.split(),
                    this::send,
                    Instruments.NONE);
            router = Router.start(setup, network.now(), network.wallClock());
            network.settle(network.newSubnet(), this); // For its turns.
            if (openPort != 0) listenAt(openPort);
        }

        Reachability verdict() {
            return router.status().reachability();
        }

        @Override
        public void hear(VirtualNetwork.Packet packet) {
            int port = packet.to().port();
            if (port == openPort) flows.putIfAbsent(packet.from(), port);
            else if (flows.getOrDefault(packet.from(), 0) != port) return;
            router.advance(network.now(), network.wallClock());
            router.receive(packet.from(), packet.bytes().clone(), packet.bytes().length);
        }

        @Override
        public void turn() {
            router.advance(network.now(), network.wallClock());
            router.finishTurn();
        }

        private void send(Endpoint to, byte[] packet, int length) {
            int port = flows.computeIfAbsent(to, portOfNewFlow::applyAsInt);
            listenAt(port);
            network.send(address.withPort(port), to, packet, length);
        }

        private void listenAt(int port) {
            network.forward(address.withPort(port), this);
        }
    }
}
