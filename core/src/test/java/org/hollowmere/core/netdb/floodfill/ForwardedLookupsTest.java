package org.hollowmere.core.netdb.floodfill;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Set;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.netdb.LyingFloodfill;
import org.hollowmere.core.netdb.record.LeaseRecord;
import org.hollowmere.core.netdb.record.NetDbRequest;
import org.hollowmere.core.netdb.record.ReturnAddress;
import org.hollowmere.core.router.Intruder;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.tunnel.cell.Lease;
import org.hollowmere.core.tunnel.cell.TunnelFrame;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ForwardedLookupsTest {
    private static final int LOOKUPS = 200;

    private final VirtualNetwork network = new VirtualNetwork(4, 8);
    private final Machine cacheNode = network.keepers().get(0);
    private final Machine replica = network.keepers().get(1);
    private final LyingFloodfill endpoint = new LyingFloodfill(network, network.newSubnet());
    private final Set<Long> answered = new HashSet<>();
    private final Intruder gateway = new Intruder(network) {
        @Override
        protected void onFrame(Link link, int type, WireReader body) throws Malformed {
            if (type != TunnelFrame.DATAGRAM) return;
            body.skip(Long.BYTES);
            answered.add(body.i64());
        }
    };

    /** Each is for another record, so that the cache node is given no copy. The answers would take four times the line. */
    @Test
    void everyReaderHearsThoughTheReplicasLineHasNarrowed() throws Malformed {
        var records = new LeaseRecord[LOOKUPS];
        for (int i = 0; i < LOOKUPS; i++) {
            records[i] = endpoint.junk(1_600);
            endpoint.post(replica.contact(), new NetDbRequest.Store(records[i], null));
            network.run(5);
        }
        network.run(1_000);
        replica.router().limitUplink(256);

        var asked = new HashSet<Long>();
        var lease = new Lease(new Contact(gateway.links.id(), gateway.endpoint, null), 1, 0);
        for (LeaseRecord record : records) {
            var replyTo = new ReturnAddress(lease, endpoint.env.randomKey());
            long position = LyingFloodfill.PLACES.position(replica.endpoint);
            endpoint.post(
                    cacheNode.contact(),
                    new NetDbRequest.Lookup(record.freshness().key(), position, replyTo));
            asked.add(replyTo.name(network.crypto));
            network.run(15);
        }
        network.run(3_000);

        assertThat(answered.size()).isEqualTo(LOOKUPS);
        assertThat(answered).isEqualTo(asked);
    }
}
