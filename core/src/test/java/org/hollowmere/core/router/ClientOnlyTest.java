package org.hollowmere.core.router;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import java.util.List;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.netdb.record.NetDbFrame;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.tunnel.cell.TunnelFrame;
import org.hollowmere.core.tunnel.client.Tunnel;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ClientOnlyTest {
    @Test
    void aClientOnAPublicAddressSendsButIsNeverListedAndCarriesNothing() throws Exception {
        var network = new VirtualNetwork(6, 24);
        Machine client = network.join(network.bootstrap());
        client.becomeClient();
        Machine relay = network.join(network.bootstrap());
        network.run(120_000);

        App recipient = network.relays.getFirst().host();
        client.hostUnpublished().tell(recipient, new byte[] {1});
        network.run(5_000);

        assertThat(recipient.received).hasSize(1);
        assertThat(isListed(network, relay)).isTrue();
        assertThat(isListed(network, client)).isFalse();
        assertThat(client.router().status().relayedTunnels()).isZero();
    }

    /** Its hops could otherwise tell that a source has just started. A build and an echo each cross six links of 25 ms. */
    @Test
    void anErrandsFirstTunnelsWaitForTheirEchoesLikeAnyOthers() throws Exception {
        var network = new VirtualNetwork(6, 6);
        App recipient = network.relays.getFirst().host();
        Machine client = network.join(network.bootstrap());
        client.becomeClient();
        client.hostUnpublished();
        network.run(5_000);
        network.uplinkDelays.put(client.endpoint, 400);

        long openedAt = network.now();
        App source = client.hostUnpublished();

        assertThat(network.now() - openedAt).isGreaterThanOrEqualTo(2 * (400 + 6 * 25));
        source.tell(recipient, new byte[] {1});
    }

    /** The error of its wall clock would identify the machine on another network and under another key. */
    @Test
    void aClientAnswersNoQuestionFromARouterThatItDials() {
        var network = new VirtualNetwork(6, 20);
        var spy = new Intruder(network) {
            int questions;
            int answers;

            @Override
            protected void onFrame(Link link, int type, WireReader body) throws Malformed {
                if (type == NetDbFrame.RETURN) answers++;
                if (type != NetDbFrame.SYNC) return;
                questions++;
                link.send(NetDbFrame.of(NetDbFrame.SYNC, body.rest()));
                link.send(NetDbFrame.of(NetDbFrame.PING, Bytes.of(1)));
            }
        };
        RouterInfo spysInfo = RouterInfo.introduction(spy.seed, spy.endpoint, network.crypto);
        network.join(List.of(spysInfo, network.bootstrap().getFirst())).becomeClient();
        network.run(10_000);

        assertThat(spy.questions).isPositive();
        assertThat(spy.answers).isZero();
    }

    @Test
    void aFloodAtItsLeasesGivesAClientMoreTunnelsButNoMoreGuards() {
        var network = new VirtualNetwork(6, 34);
        Machine client = network.join(network.bootstrap());
        client.becomeClient();
        network.run(5_000);
        App source = client.hostUnpublished();
        var flooder = new Intruder(network);
        for (int tick = 0; tick < 3_000; tick++) {
            for (Tunnel.Inbound tunnel : source.tunnels().inbound()) {
                Link link = requireNonNull(flooder.links.dial(tunnel.lease().gateway()));
                byte[] junk = TunnelFrame.start(
                                TunnelFrame.DATAGRAM, tunnel.lease().id())
                        .zeros(600)
                        .toBytes();
                for (int i = 0; i < 4 && link.queued() < 200; i++) link.send(junk);
            }
            network.run(5);
        }

        assertThat(source.tunnels().inbound()).hasSizeGreaterThan(4);
        assertThat(source.paths.stream().map(path -> path.getFirst().id()).distinct())
                .hasSize(4);
    }

    private static boolean isListed(VirtualNetwork network, Machine machine) {
        String id = HexFormat.of().formatHex(machine.contact().id().reveal());
        return network.floodfills.stream()
                .flatMap(floodfill -> floodfill.router().relayRecords().stream())
                .anyMatch(record -> record.containsValue(id));
    }
}
