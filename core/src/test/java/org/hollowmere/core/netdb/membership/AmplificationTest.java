package org.hollowmere.core.netdb.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.link.ZeroRttKey;
import org.hollowmere.core.netdb.LyingFloodfill;
import org.hollowmere.core.netdb.membership.rpc.PeerRpc;
import org.hollowmere.core.netdb.membership.rpc.SignedCall;
import org.hollowmere.core.netdb.membership.server.DialBackServer;
import org.hollowmere.core.netdb.record.AliasSlot;
import org.hollowmere.core.netdb.record.LeaseRecord;
import org.hollowmere.core.netdb.record.NetDbFrame;
import org.hollowmere.core.netdb.record.NetDbRequest;
import org.hollowmere.core.netdb.record.ReturnAddress;
import org.hollowmere.core.router.Intruder;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.tunnel.cell.CellFormat;
import org.hollowmere.core.tunnel.cell.Lease;
import org.hollowmere.core.tunnel.relay.HostileOwner;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each way in which a stranger can have a router dial a bystander, kept up for a while. */
class AmplificationTest {
    private static final int BYSTANDER_PORT = 53;

    private final VirtualNetwork network = new VirtualNetwork(4, 2);
    private final Machine router = network.floodfills.getFirst();
    private final Endpoint bystanders = network.newSubnet();

    private interface Attack {
        void step() throws Malformed;
    }

    @ParameterizedTest
    @ValueSource(ints = {8, 250, CellFormat.MAX_DATAGRAM})
    void datagrams(int size) throws Malformed {
        var owner = new HostileOwner(network, router);
        owner.request(null);
        assertNoGain(
                size + "-byte datagrams",
                owner,
                () -> owner.post(Stream.generate(this::bystander).limit(24).toList(), size));
    }

    @Test
    void builds() throws Malformed {
        var owner = new HostileOwner(network, router);
        assertNoGain("builds", owner, () -> owner.request(bystander()));
    }

    @Test
    void aFloodfillsReplies() throws Malformed {
        var liar = new LyingFloodfill(network, network.newSubnet());
        LeaseRecord longest = liar.junk(LeaseRecord.MAX_CIPHERTEXT);
        liar.post(router.contact(), new NetDbRequest.Store(longest, null));
        long replica = LyingFloodfill.PLACES.position(router.endpoint);
        assertNoGain(
                "lookups",
                liar,
                () -> liar.post(
                        router.contact(),
                        new NetDbRequest.Lookup(longest.freshness().key(), replica, toBystander())));
    }

    @Test
    void aFloodfillsShortestRequest() throws Malformed {
        var liar = new LyingFloodfill(network, network.newSubnet());
        var slot = new AliasSlot(liar.env.randomKey());
        assertNoGain(
                "short requests",
                liar,
                () -> liar.post(router.contact(), new NetDbRequest.FindAlias(slot, toBystander())));
    }

    @Test
    void forwardedCalls() throws Malformed {
        var caller = new Intruder(network);
        assertNoGain("forwarded calls", caller, () -> {
            for (int i = 0; i < 20; i++) {
                var call = new SignedCall(network.random.nextLong(), NetDbFrame.PING, new byte[0]);
                byte[] request = call.requestFor(bystander());
                caller.dial(router).send(PeerRpc.frame(NetDbFrame.FORWARD, call.id(), request));
            }
        });
    }

    @Test
    void probes() throws Malformed {
        var prober = new Intruder(network);
        assertNoGain("probes", prober, () -> {
            for (int i = 0; i < 4; i++)
                prober.dial(router).send(DialBackServer.probe(bystander().endpoint(), i));
        });
    }

    /** The first seconds use up the overdraft, and the rest are measured. */
    private void assertNoGain(String name, Intruder attacker, Attack attack) throws Malformed {
        keepUp(attack, 8);
        List<VirtualNetwork.Packet> packets = network.capture();
        keepUp(attack, 12);
        double reflected = bytes(packets, packet -> packet.to().port() == BYSTANDER_PORT);
        double gain = reflected / bytes(packets, packet -> packet.from().equals(attacker.endpoint));
        System.out.printf("%s: a bystander gets %.2f times what the attacker sends%n", name, gain);
        assertThat(gain).isPositive().isLessThanOrEqualTo(1);
    }

    private void keepUp(Attack attack, int seconds) throws Malformed {
        for (int second = 0; second < seconds; second++) {
            attack.step();
            network.run(1_000);
        }
    }

    private static long bytes(List<VirtualNetwork.Packet> packets, Predicate<VirtualNetwork.Packet> counted) {
        return packets.stream()
                .filter(counted)
                .mapToLong(packet -> packet.bytes().length + 28)
                .sum();
    }

    private ReturnAddress toBystander() {
        return new ReturnAddress(new Lease(bystander(), 1, 0), new byte[32]);
    }

    private Contact bystander() {
        byte[] secret = Bytes.random(network.random, 32);
        var at = new Endpoint(0, bystanders.low() + network.random.nextInt(256), BYSTANDER_PORT);
        return new Contact(
                new RouterId(network.crypto.signer(secret).publicKey()),
                at,
                new ZeroRttKey(network.crypto.agreementPublic(secret)));
    }
}
