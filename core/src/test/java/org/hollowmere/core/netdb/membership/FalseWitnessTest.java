package org.hollowmere.core.netdb.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.netdb.membership.rpc.PeerRpc;
import org.hollowmere.core.netdb.membership.rpc.Pong;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.netdb.record.NetDbFrame;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.router.Intruder;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.tunnel.relay.HostileOwner;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** One address gets a floodfill to dial it twenty times, and then loses most of what it is sent. */
class FalseWitnessTest {
    private final VirtualNetwork network = new VirtualNetwork(8, 20);
    private final Machine victim = network.floodfills.get(3);

    @Test
    void oneSubnetCannotConvinceARouterThatItsLineHasNarrowed() throws Malformed {
        for (Machine relay : network.relays.subList(0, 8)) relay.host();
        network.run(130_000);
        Endpoint replica = network.newSubnet();
        var mob = new ArrayList<Witness>();
        for (int i = 0; i < 20; i++) mob.add(new Witness(new Endpoint(replica.high(), replica.low(), 8000 + i)));
        for (Witness witness : mob) sync(witness.dial(victim), new byte[0], 1);
        network.run(500);
        // Each claim gets the holder of the subnet's one place pinged, and that one gives the place up.
        for (Witness witness : mob) {
            for (int claim = 0; claim < 2; claim++) {
                sync(witness.dial(victim), witness.routerInfo.toBytes(), 1);
                network.run(300);
            }
        }
        network.run(2_000);
        assertThat(mob).filteredOn(witness -> witness.dialledBack != null).hasSizeGreaterThan(10);

        var owner = new HostileOwner(network, victim);
        long refusedBefore = buildsRefused();
        for (int second = 0; second < 20; second++) {
            mob.forEach(Witness::askForMuch);
            if (second % 5 == 4) owner.request(null);
            network.run(1_000);
        }
        assertThat(buildsRefused()).isEqualTo(refusedBefore);
    }

    private long buildsRefused() {
        return victim.router().status().counters().getOrDefault("builds_refused", 0L);
    }

    private static void sync(Link link, byte[] routerInfo, int buckets) {
        byte[] question = new MembershipSync.Question(0, new int[buckets], false, false, routerInfo).toBytes();
        link.send(new WireWriter().u8(NetDbFrame.SYNC).i64(0).bytes(question).toBytes());
    }

    private final class Witness extends Intruder {
        final RouterInfo routerInfo;

        @Nullable
        Link dialledBack;

        private boolean lying;

        Witness(Endpoint at) {
            super(FalseWitnessTest.this.network, at);
            var contact = new Contact(links.id(), endpoint, null);
            routerInfo = RouterInfo.issue(
                    network.crypto.signer(seed.reveal()),
                    contact,
                    FloodfillPolicy.ALWAYS,
                    100_000,
                    now(),
                    network.crypto);
        }

        void askForMuch() {
            lying = true;
            if (dialledBack != null && dialledBack.isAlive()) sync(dialledBack, new byte[0], 256);
        }

        @Override
        public void hear(VirtualNetwork.Packet packet) {
            if (!lying || packet.bytes().length <= 500 || network.random.nextDouble() >= 0.7) super.hear(packet);
        }

        @Override
        protected void onFrame(Link link, int type, WireReader body) throws Malformed {
            if (type != NetDbFrame.PING) return;
            dialledBack = link;
            PeerRpc.answer(link, body.i64(), new Pong(now(), link.endpoint(), false).toBytes());
        }
    }
}
