package org.hollowmere.core.netdb.membership.proxy;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.netdb.LyingFloodfill;
import org.hollowmere.core.netdb.membership.MembershipSync;
import org.hollowmere.core.netdb.membership.rpc.PeerRpc;
import org.hollowmere.core.netdb.membership.rpc.Pong;
import org.hollowmere.core.netdb.membership.rpc.SignedCall;
import org.hollowmere.core.netdb.record.NetDbFrame;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.router.App;
import org.hollowmere.core.router.Intruder;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class ProxiedRpcTest {
    private final VirtualNetwork network = new VirtualNetwork(12, 36);
    private final List<RouterInfo> cards = network.bootstrap().subList(2, 5);

    @Test
    void aSourceSendsOnlyToItsCardsAndGuardsAlsoAfterItsCardsHaveDied() throws Exception {
        App newsroom = network.relays.getFirst().host();
        List<VirtualNetwork.Packet> packets = network.capture();
        Machine laptop = joinAsClient(cards);
        App source = laptop.hostUnpublished();
        source.tell(newsroom, new byte[1]);
        cards.forEach(card -> network.evict(card.contact().endpoint()));
        network.addFloodfill();
        network.run(120_000);
        source.tell(newsroom, new byte[1]);

        assertThat(laptop.netDb().floodfills().all())
                .as("the table is still kept current")
                .hasSize(10);
        Set<Endpoint> allowed = new HashSet<>();
        cards.forEach(card -> allowed.add(card.contact().endpoint()));
        laptop.guards().forEach(guard -> allowed.add(guard.endpoint()));
        assertThat(allowed)
                .containsAll(packets.stream()
                        .filter(packet -> packet.from().equals(laptop.endpoint))
                        .map(VirtualNetwork.Packet::to)
                        .collect(Collectors.toSet()));
    }

    @Test
    void aDeskWhoseCardsAndGuardsHaveAllLeftJoinsByItsSavedPeers() {
        Machine desk = joinAsClient(cards);
        desk.hostUnpublished();
        cards.forEach(card -> network.evict(card.contact().endpoint()));
        desk.guards().forEach(guard -> network.evict(guard.endpoint()));
        network.run(90_000);
        desk.restart();
        long startedAt = network.now();
        desk.hostUnpublished();
        assertThat(network.now() - startedAt).isLessThan(30_000);
    }

    /** It says that every router is dead, or answers for each with a wrong time. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLyingProxyNeitherEmptiesTheTableNorSetsTheClock(boolean forges) {
        var liar = new Intruder(network) {
            int forwards;

            @Override
            protected void onFrame(Link link, int type, WireReader body) throws Malformed {
                if (type == NetDbFrame.PING)
                    PeerRpc.answer(link, body.i64(), new Pong(now(), link.endpoint(), false).toBytes());
                if (type != NetDbFrame.FORWARD) return;
                forwards++;
                byte[] pong = new Pong(now() + 3_600_000, link.endpoint(), false).toBytes();
                byte[] forged =
                        new WireWriter().bytes(pong).zeros(Crypto.SIGNATURE).toBytes();
                PeerRpc.answer(link, body.i64(), forges ? forged : new byte[0]);
            }
        };
        var withLiar = new ArrayList<>(cards.subList(0, 1));
        withLiar.add(RouterInfo.introduction(liar.seed, liar.endpoint, network.crypto));
        Machine laptop = joinAsClient(withLiar);
        laptop.hostUnpublished();
        for (int second = 0; second < 60; second++) {
            network.run(1_000);
            assertThat(laptop.router().status().knownFloodfills()).isEqualTo(12);
            assertThat(laptop.router().status().wallClockErrorMillis()).isBetween(-1_500L, 1_500L);
        }
        assertThat(liar.forwards).isGreaterThan(5);
    }

    /** A floodfill in its first minute takes an announcement without a ping, if it comes from the address that it names. */
    @Test
    void nobodyAnnouncesAFloodfillAtAProxysAddress() {
        Machine proxy = network.relays.getFirst();
        Machine target = network.floodfills.getFirst();
        var attacker = new LyingFloodfill(network, network.newSubnet());
        RouterInfo posing = attacker.invent(proxy.endpoint, true);
        var question = new MembershipSync.Question(0, new int[1], false, false, posing.toBytes());
        var call = new SignedCall(1, NetDbFrame.SYNC, question.toBytes());
        requireNonNull(attacker.links.dial(proxy.contact()))
                .send(PeerRpc.frame(NetDbFrame.FORWARD, 1, call.requestFor(target.contact())));
        network.run(500);
        assertThat(target.netDb().floodfills().all()).doesNotContain(posing);
    }

    private Machine joinAsClient(List<RouterInfo> bootstrap) {
        Machine machine = network.join(bootstrap);
        machine.becomeClient();
        return machine;
    }
}
