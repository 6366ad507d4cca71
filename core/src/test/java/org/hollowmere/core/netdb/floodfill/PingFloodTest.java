package org.hollowmere.core.netdb.floodfill;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.RawLink;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.netdb.record.NetDbFrame;
import org.hollowmere.core.netdb.record.NetDbRequest;
import org.hollowmere.core.netdb.record.RequestEnvelope;
import org.hollowmere.core.netdb.record.ReturnAddress;
import org.hollowmere.core.router.Intruder;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.tunnel.cell.Lease;
import org.hollowmere.core.tunnel.cell.TunnelFrame;
import org.hollowmere.core.tunnel.relay.Stranger;
import org.hollowmere.core.tunnel.relay.VirtualWorld;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One address asks a floodfill for more pongs than its line carries, on many links. */
@Tag("slow")
class PingFloodTest {
    private static final int REQUESTS = 20;

    private final VirtualNetwork network = new VirtualNetwork(2, 12, 4_000, FloodfillPolicy.NEVER);
    private int replies;
    private final Intruder asker = new Intruder(network) {
        @Override
        protected void onFrame(Link link, int type, WireReader body) {
            if (type == TunnelFrame.DATAGRAM) replies++;
        }
    };

    @Test
    void aFloodfillAnswersBesideLinksThatAreQuiet() throws Malformed {
        askBeside(0);
        assertThat(replies).isEqualTo(REQUESTS);
    }

    @Test
    void andBesideAFloodOfPings() throws Malformed {
        askBeside(64);
        assertThat(replies).isEqualTo(REQUESTS);
    }

    /** The flooder's answers are long, and need no more than its share of the floodfill's requests. */
    @Test
    void andBesideAFloodOfRequestsWhoseAnswersFillItsLine() throws Malformed {
        Contact floodfill = network.floodfills.getFirst().contact();
        Endpoint address = network.newSubnet();
        List<Intruder> flooders = IntStream.rangeClosed(1, 20)
                .mapToObj(port -> new Intruder(network, new Endpoint(address.high(), address.low(), port), 100_000))
                .toList();
        for (int step = -40; step < REQUESTS; step++) {
            for (int i = 0; i < 10; i++) {
                for (Intruder flooder : flooders) askForRelays(flooder, floodfill);
                flooders.forEach(Intruder::turn); // So that the asker's request arrives just after the flood.
                if (step >= 0 && i == 0) askForRelays(asker, floodfill);
                asker.turn();
                network.run(10);
            }
        }
        network.run(3_000);
        assertThat(replies).isEqualTo(REQUESTS);
    }

    @Test
    void pingsDoNotTakeTheLine() throws Malformed {
        long before = bytesSent();
        askBeside(64);
        long sentKbit = (bytesSent() - before) * 8 / 1000;
        assertThat(sentKbit).as("in 6 s of pings, on 4,000 kbit/s").isLessThan(6 * 4_000 / 4);
    }

    private long bytesSent() {
        return network.floodfills.getFirst().router().status().counters().getOrDefault("bytes_sent", 0L);
    }

    private void askForRelays(Intruder from, Contact floodfill) throws Malformed {
        var lease = new Lease(new Contact(from.links.id(), from.endpoint, null), 1, 0);
        var request = new NetDbRequest.FindRelays(new ReturnAddress(lease, from.env.randomKey()));
        for (byte[] part : new RequestEnvelope(from.env, floodfill.id()).seal(request.toBytes())) {
            from.dial(network.floodfills.getFirst()).send(NetDbFrame.of(NetDbFrame.POST, part));
        }
    }

    private void askBeside(int pingsPerLink) throws Malformed {
        Contact floodfill = network.floodfills.getFirst().contact();
        var stranger = new Stranger(new VirtualWorld(network), network.newSubnet());
        List<RawLink> links =
                Stream.generate(() -> stranger.connect(floodfill)).limit(60).toList();
        for (int step = -40; step < REQUESTS; step++) {
            for (RawLink link : links)
                link.send(Collections.nCopies(pingsPerLink, TunnelFrame.bare(NetDbFrame.PING, 1)));
            if (step >= 0) askForRelays(asker, floodfill);
            network.run(100);
        }
        network.run(3_000);
    }
}
