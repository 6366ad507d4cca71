package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.tunnel.client.Tunnel;
import org.hollowmere.core.tunnel.client.Tunnels;
import org.hollowmere.core.wire.Endpoint;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
class BusyHiddenAddressTest {
    private static final int CHUNK = 256 << 10;
    private static final int PUBLISHED = 2;
    private static final int FOR_TRANSFERS = 2;

    private final VirtualNetwork network = new VirtualNetwork(4, 20);

    /** Each middle hop of a new tunnel learns one of the guards. */
    @Test
    void strangersCannotMakeItKeepMoreTunnels() throws Refused {
        Machine hidden = network.join(network.bootstrap());
        hidden.becomeHiddenServer();

        App address = hidden.host();
        assertThat(inboundTunnelsUnderLoad(address, Integer.MAX_VALUE)).isLessThanOrEqualTo(PUBLISHED + FOR_TRANSFERS);
        assertThat(inboundTunnelsUnderLoad(network.relays.getLast().host(), PUBLISHED + FOR_TRANSFERS))
                .isGreaterThan(PUBLISHED + FOR_TRANSFERS);
    }

    @Test
    @ExpectedToFail("journal/bugs/uploads-draw-more-middle-hops.md")
    void notEvenForTransfers() throws Refused {
        Machine hidden = network.join(network.bootstrap());
        hidden.becomeHiddenServer();

        assertThat(inboundTunnelsUnderLoad(hidden.host(), PUBLISHED)).isEqualTo(PUBLISHED);
    }

    @Test
    @ExpectedToFail("journal/bugs/middle-hops-are-unbounded.md")
    void fewRelaysEverLearnItsGuards() {
        Machine hidden = network.join(network.bootstrap());
        hidden.becomeHiddenServer();
        App address = hidden.host();
        network.run(1_500_000);

        assertThat(address.paths.stream().map(path -> path.get(1).endpoint()).distinct())
                .hasSizeLessThanOrEqualTo(4);
    }

    /** Its first tunnels are drawn from the router's relays, and the next four from its own. */
    @Test
    void itsPublishedTunnelsKeepTheirMiddleHopsUntilThoseDie() throws Refused {
        Machine hidden = network.join(network.bootstrap());
        hidden.becomeHiddenServer();
        App address = hidden.host();
        network.run(600_000);
        var middles = new HashSet<Endpoint>();
        for (int minute = 0; minute < 20; minute++, network.run(60_000)) middles.addAll(publishedMiddlesOf(address));
        assertThat(middles).hasSize(4);

        middles.forEach(network::evict);
        Machine visitor = network.relays.stream()
                .filter(relay -> !middles.contains(relay.endpoint))
                .findFirst()
                .orElseThrow();
        assertThat(visitor.hostUnpublished().tell(address, new byte[1])).isLessThan(20_000);
    }

    private static List<Endpoint> publishedMiddlesOf(App address) {
        Tunnels tunnels = address.tunnels();
        return address.paths.stream()
                .filter(path -> tunnels.outbound().stream().anyMatch(own -> follows(own, own.endpoint(), path))
                        || tunnels.inbound().stream()
                                .anyMatch(own -> follows(own, own.lease().gateway(), path)))
                .map(path -> path.get(1).endpoint())
                .toList();
    }

    private static boolean follows(Tunnel tunnel, Contact farEnd, List<Contact> path) {
        return tunnel.hasInnerHop(path.get(0))
                && tunnel.hasInnerHop(path.get(1))
                && farEnd.endpoint().equals(path.get(2).endpoint());
    }

    /** The most that it has had at once, published or not. The load ends early once that is over {@code enough}. */
    private int inboundTunnelsUnderLoad(App address, int enough) throws Refused {
        var streams = new ArrayList<Stream>();
        for (Machine stranger : network.relays.subList(0, 3))
            streams.add(stranger.host().connect(address));
        int most = 0;
        for (long end = network.now() + 40_000; network.now() < end && most <= enough; network.run(100)) {
            for (Stream stream : streams) while (stream.hasRoomFor(CHUNK)) stream.send(new Message(new byte[CHUNK]));
            while (address.received.size() > 1) address.received.removeLast(); // They would fill the heap.
            assertThat(address.tunnels().inbound()).hasSizeLessThanOrEqualTo(PUBLISHED);
            most = Math.max(
                    most,
                    address.tunnels().inbound().size()
                            + address.tunnels().forTransfers().size());
        }
        assertThat(address.received).isNotEmpty();
        return most;
    }
}
