package org.hollowmere.core.netdb.floodfill;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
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
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
    @ExpectedToFail("A floodfill sheds its answers by the length of all queues, though subnets take turns.")
    void andBesideAFloodOfPings() throws Malformed {
        askBeside(64);
        assertThat(replies).isEqualTo(REQUESTS);
    }

    private void askBeside(int pingsPerLink) throws Malformed {
        Contact floodfill = network.floodfills.getFirst().contact();
        var stranger = new Stranger(new VirtualWorld(network), network.newSubnet());
        List<RawLink> links =
                Stream.generate(() -> stranger.connect(floodfill)).limit(60).toList();
        var lease = new Lease(new Contact(asker.links.id(), asker.endpoint, null), 1, 0);
        for (int step = -40; step < REQUESTS; step++) {
            for (RawLink link : links)
                link.send(Collections.nCopies(pingsPerLink, TunnelFrame.bare(NetDbFrame.PING, 1)));
            if (step >= 0) {
                var request = new NetDbRequest.FindRelays(new ReturnAddress(lease, asker.env.randomKey()));
                for (byte[] part : new RequestEnvelope(asker.env, floodfill.id()).seal(request.toBytes())) {
                    asker.dial(network.floodfills.getFirst()).send(NetDbFrame.of(NetDbFrame.POST, part));
                }
            }
            network.run(100);
        }
        network.run(3_000);
    }
}
