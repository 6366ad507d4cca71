package org.hollowmere.core.netdb.membership.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.netdb.LyingFloodfill;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.membership.MembershipSync;
import org.hollowmere.core.netdb.membership.ShortIds;
import org.hollowmere.core.netdb.membership.rpc.PeerRpc;
import org.hollowmere.core.netdb.membership.rpc.SignedCall;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.netdb.record.NetDbFrame;
import org.hollowmere.core.router.Intruder;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.WireReader;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** One machine asks short questions whose answers are long or costly. */
@Tag("slow")
class SyncFloodTest {
    private static final byte[] FOR_EVERYTHING =
            new MembershipSync.Question(0, new int[FloodfillTable.BUCKETS], true, false, new byte[0]).toBytes();

    private final VirtualNetwork network = new VirtualNetwork(12, 36, 4_000, FloodfillPolicy.NEVER);
    private int answers;
    private int emptyAnswers;
    private long nextId;
    private int nextPort = 10_000;
    private final Intruder attacker = attackerIn(network);

    @Test
    void aSourceStartsWhileOneAddressAsksItsCardsForAllThatTheyServe() {
        List<Machine> cards = network.floodfills.subList(0, 3);
        byte[] frame = PeerRpc.frame(NetDbFrame.SYNC, 0, FOR_EVERYTHING);
        Runnable flood = () -> {
            cards.forEach(card -> attacker.dial(card).send(frame));
            network.run(5);
        };
        while (network.now() < 40_000) flood.run();

        Machine laptop = network.join(cards.stream().map(Machine::introduction).toList());
        laptop.becomeClient();
        for (long end = network.now() + 5_000; network.now() < end; ) flood.run();
        assertThat(laptop.netDb().awaited()).isNull();
    }

    /** It leaves each port before the answers come, so they cost it nothing. */
    @Test
    void oneAddressCannotHaveTheFloodfillsFillAProxysLine() {
        Machine proxy = network.relays.getFirst();
        askEveryFloodfillThrough(proxy, 20);
        List<VirtualNetwork.Packet> packets = network.capture();
        askEveryFloodfillThrough(proxy, 20);
        long answered = packets.stream()
                .filter(packet ->
                        packet.to().equals(proxy.endpoint) && packet.from().low() != attacker.endpoint.low())
                .mapToLong(packet -> packet.bytes().length)
                .sum();
        assertThat(answered / 20).as("bytes a second").isLessThan(20_000);
    }

    @Test
    void oneAddressCannotKeepARouterSigning() {
        Link link = attacker.dial(network.relays.getFirst());
        for (long end = network.now() + 10_000; network.now() < end; network.run(5)) {
            for (int i = 0; i < 20; i++) link.send(new SignedCall(nextId++, NetDbFrame.PING, new byte[0]).frame());
        }
        assertThat(answers).isBetween(1_000, 8_000);
    }

    /** Ids were charged only for their bytes, so on a wide line thousands of answers a second were given, at 400 hashes each. */
    @Test
    void oneAddressCannotKeepARouterHashingItsTable() {
        var wide = new VirtualNetwork(2, 1, 100_000, FloodfillPolicy.NEVER);
        Machine router = wide.relays.getFirst();
        var issuer = new LyingFloodfill(wide, wide.newSubnet());
        FloodfillTable table = router.netDb().floodfills();
        while (table.size() < 500) table.put(issuer.invent(wide.newSubnet(), true));
        var ids = new ShortIds(new byte[ShortIds.SALT], List.of(), List.of(0L));
        var question = new MembershipSync.Question(0, new int[FloodfillTable.BUCKETS], false, false, new byte[0], ids);
        Link link = attackerIn(wide).dial(router);
        for (long end = wide.now() + 2_000; wide.now() < end; wide.run(5)) {
            for (int i = 0; i < 10; i++) link.send(PeerRpc.frame(NetDbFrame.SYNC, nextId++, question.toBytes()));
        }
        assertThat(emptyAnswers).as("searches for the unknown id").isBetween(100, 1_000);
    }

    @Test
    void oneAddressCannotKeepARouterCheckingSignatures() {
        Machine router = network.relays.getFirst();
        byte[] question = withForgedRouterInfo();
        Link link = attacker.dial(router);
        for (long end = network.now() + 4_000; network.now() < end; network.run(5)) {
            for (int i = 0; i < 10; i++) link.send(PeerRpc.frame(NetDbFrame.SYNC, 0, question));
        }
        assertThat(router.router().status().counters().get("frames_malformed"))
                .isBetween(1_000L, 8L * MembershipServer.CHECKS_PER_SECOND);
    }

    @Test
    void theSitesOfOneSubnetLeaveTheReserveOfChecksToOthers() {
        Machine router = network.floodfills.getFirst();
        byte[] frame = PeerRpc.frame(NetDbFrame.SYNC, 0, withForgedRouterInfo());
        var links = new ArrayList<Link>();
        for (int site = 1; site <= 32; site++) {
            var at = new Endpoint(attacker.endpoint.high(), attacker.endpoint.low() + (site << 8), nextPort);
            links.add(new Intruder(network, at).dial(router));
        }
        long start = network.now();
        while (network.now() < start + 3_000) {
            links.forEach(link -> link.send(frame));
            network.run(5);
        }
        // Three seconds' worth, and a burst of four. Nearly half of that burst must be left.
        assertThat(router.router().status().counters().get("frames_malformed"))
                .isBetween(1_000L, 11L * MembershipServer.CHECKS_PER_SECOND / 2);
    }

    private Intruder attackerIn(VirtualNetwork where) {
        return new Intruder(where) {
            @Override
            protected void onFrame(Link link, int type, WireReader body) {
                if (type == NetDbFrame.RETURN) answers++;
                if (type == NetDbFrame.RETURN && body.remaining() < 24) emptyAnswers++;
            }
        };
    }

    private byte[] withForgedRouterInfo() {
        byte[] forged = network.relays.getFirst().introduction().toBytes().clone();
        forged[forged.length - 1] ^= 1;
        return new MembershipSync.Question(0, new int[1], false, false, forged).toBytes();
    }

    private void askEveryFloodfillThrough(Machine proxy, int seconds) {
        for (long end = network.now() + 1000L * seconds; network.now() < end; ) {
            var at = new Endpoint(attacker.endpoint.high(), attacker.endpoint.low(), nextPort++);
            Link link = new Intruder(network, at).dial(proxy);
            network.run(150);
            for (int i = 0; i < 120; i++) {
                var question = new MembershipSync.Question(0, new int[1], true, false, new byte[0]);
                var call = new SignedCall(nextId++, NetDbFrame.SYNC, question.toBytes());
                byte[] request = call.requestFor(network.floodfills.get(i % 12).contact());
                link.send(PeerRpc.frame(NetDbFrame.FORWARD, call.id(), request));
            }
            network.run(20);
            network.evict(at);
        }
    }
}
