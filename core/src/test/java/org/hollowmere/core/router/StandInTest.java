package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.netdb.LyingFloodfill;
import org.hollowmere.core.netdb.record.NetDbFrame;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A saved peer that is dialled learns where an unlisted router is, so none may be while its cards and guards are up. */
@Tag("slow")
class StandInTest {
    private static final int CARDS = 3;

    private final VirtualNetwork network = new VirtualNetwork(8, 24);

    @Test
    void aFloodfillCannotMakeTheProxiesSeemDead() {
        var spy = new Spy(network);
        network.floodfills.forEach(spy::announceTo);
        network.run(30_000);
        Machine desk = desk();
        spy.spoils = true;

        List<VirtualNetwork.Packet> packets = network.capture();
        for (int start = 0; start < 5; start++) {
            desk.restart();
            desk.hostUnpublished();
            network.run(60_000);
        }

        assertThat(spy.spoilt).isPositive();
        assertThat(strangersDialled(desk, packets)).isEmpty();
    }

    /** Whoever is dialled as the line comes back can match that with the return of a known address. */
    @Test
    void fewSeeItsLineComeBack() {
        Machine desk = desk();
        var standIns = new HashSet<Endpoint>();
        for (int outage = 0; outage < 5; outage++) {
            int before = standIns.size();
            standIns.addAll(whoSeesItsLineComeBack(desk));
            assertThat(standIns.size() - before).isLessThanOrEqualTo(2);
        }
    }

    @Test
    void norDoTheyAddUpOverOutages() {
        Machine desk = desk();
        for (int outage = 0; outage < 15; outage++) {
            assertThat(whoSeesItsLineComeBack(desk)).hasSizeLessThanOrEqualTo(2);
        }
    }

    @Test
    void aLineThatFailsAgainAndAgainShowsItToTheSameFew() {
        for (int i = 0; i < 30; i++) network.join(network.bootstrap());
        network.run(30_000);
        Machine desk = desk();
        var standIns = new HashSet<Endpoint>();
        for (int outage = 0; outage < 15; outage++) {
            List<VirtualNetwork.Packet> packets = network.capture();
            network.cutOff.add(desk.endpoint);
            network.run(8_000);
            network.cutOff.clear();
            network.run(15_000);
            standIns.addAll(strangersDialled(desk, packets));
        }

        assertThat(standIns).hasSizeBetween(1, 6);
    }

    @Test
    void anOutageBringsNoNewGuards() {
        Machine desk = desk();
        List<Contact> before = desk.guards();
        for (long millis : List.of(4_000L, 7_000L, 20_000L, 90_000L)) {
            network.cutOff.add(desk.endpoint);
            network.run(millis);
            network.cutOff.clear();
            network.run(30_000);
        }

        assertThat(desk.guards()).isEqualTo(before);
    }

    /** Its guards' probes still arrive, until they give up. */
    @Test
    void norDoesAnUplinkThatStalls() throws Refused {
        assertNoNewGuardsAfterStalls(12_000, 12_000, 12_000, 12_000, 12_000);
    }

    /** Their links then fail while others already answer again. */
    @Test
    void evenIfOnlySomeOfItsGuardsGiveUp() throws Refused {
        assertNoNewGuardsAfterStalls(
                IntStream.range(0, 30).map(step -> 4_000 + 200 * step).toArray());
    }

    @Test
    void butGuardsThatAllDieAreReplaced() {
        Machine desk = desk();
        App caller = desk.hostUnpublished();
        desk.guards().forEach(guard -> network.evict(guard.endpoint()));
        network.relays.subList(0, CARDS).forEach(card -> network.evict(card.endpoint));
        List<Contact> dead = desk.guards();
        network.run(20_000);

        assertThat(desk.guards()).hasSizeGreaterThan(dead.size());
        assertThat(caller.destination().isReady()).isTrue();
        assertThat(desk.router().status().knownFloodfills()).isEqualTo(8);
    }

    @Test
    void fewSeeItStartIfItsLineComesLate() {
        Machine desk = desk();
        network.cutOff.add(desk.endpoint);
        desk.restart();
        network.run(30_000);
        network.cutOff.clear();
        List<VirtualNetwork.Packet> packets = network.capture();
        desk.hostUnpublished();

        assertThat(strangersDialled(desk, packets)).hasSizeLessThanOrEqualTo(2);
    }

    @Test
    void orOnlyAFewSecondsLate() {
        Machine desk = desk();
        network.cutOff.add(desk.endpoint);
        desk.restart();
        network.run(7_000);
        network.cutOff.clear();
        List<VirtualNetwork.Packet> packets = network.capture();
        desk.hostUnpublished();

        assertThat(strangersDialled(desk, packets)).hasSizeLessThanOrEqualTo(2);
    }

    /** Its list names every relay, and it goes through all of its peers, for promise 4. */
    @Test
    void norAServerWheneverItsLineComes() {
        Machine server =
                network.join(network.relays.stream().map(Machine::introduction).toList());
        server.becomeHiddenServer();
        server.host();
        network.run(60_000);
        for (long late = 1_000; late < 16_000; late += 730) {
            network.cutOff.add(server.endpoint);
            server.restart();
            network.run(late);
            network.cutOff.clear();
            List<VirtualNetwork.Packet> packets = network.capture();
            server.host();

            assertThat(packets.stream()
                            .filter(packet -> packet.from().equals(server.endpoint))
                            .map(VirtualNetwork.Packet::to)
                            .filter(to -> server.guards().stream()
                                    .noneMatch(guard -> guard.endpoint().equals(to)))
                            .distinct())
                    .as("%d ms late", late)
                    .hasSizeLessThanOrEqualTo(2);
        }
    }

    /** It would have seen where a tunnel led, and then whose it was. */
    @Test
    void noFarEndOfASourceStandsIn() {
        List<RouterInfo> everyRelay =
                network.relays.stream().map(Machine::introduction).toList();
        for (int visit = 0; visit < 5; visit++) {
            Machine laptop = network.join(everyRelay);
            laptop.becomeClient();
            App source = laptop.hostUnpublished();
            network.run(5_000);
            List<Endpoint> farEnds =
                    source.paths.stream().map(path -> path.getLast().endpoint()).toList();

            List<VirtualNetwork.Packet> packets = network.capture();
            network.cutOff.add(laptop.endpoint);
            network.run(90_000);

            assertThat(strangersDialled(laptop, packets)).isNotEmpty().doesNotContainAnyElementsOf(farEnds);
            network.evict(laptop.endpoint);
        }
    }

    @Test
    void itStillFindsStandInsWhenAllRelaysButTheFloodfillsDie() {
        Machine desk = desk();
        desk.restart();
        network.run(30_000);
        network.relays.forEach(relay -> network.evict(relay.endpoint));
        network.addFloodfill();

        network.run(120_000);
        network.runUntil(() -> desk.router().status().knownFloodfills() == 9);
    }

    private void assertNoNewGuardsAfterStalls(int... stallsMillis) throws Refused {
        Machine desk = desk();
        App caller = desk.hostUnpublished();
        App peer = network.relays.getLast().host();
        List<Contact> before = desk.guards();
        for (int millis : stallsMillis) {
            caller.tell(peer, new byte[1]);
            network.stallUplink(desk.endpoint, millis);
            network.run(20_000);
        }

        assertThat(desk.guards()).isEqualTo(before);
    }

    private Machine desk() {
        Machine desk = network.join(network.relays.subList(0, CARDS).stream()
                .map(Machine::introduction)
                .toList());
        desk.becomeClient();
        desk.hostUnpublished();
        network.run(30_000);
        desk.restart();
        desk.hostUnpublished();
        return desk;
    }

    private Set<Endpoint> whoSeesItsLineComeBack(Machine desk) {
        network.cutOff.add(desk.endpoint);
        network.run(60_000);
        network.cutOff.clear();
        List<VirtualNetwork.Packet> packets = network.capture();
        network.run(30_000);
        return strangersDialled(desk, packets);
    }

    private Set<Endpoint> strangersDialled(Machine desk, List<VirtualNetwork.Packet> packets) {
        var dialled = new HashSet<Endpoint>();
        for (VirtualNetwork.Packet packet : packets) {
            if (packet.from().equals(desk.endpoint)) dialled.add(packet.to());
        }
        network.relays.subList(0, CARDS).forEach(card -> dialled.remove(card.endpoint));
        desk.guards().forEach(guard -> dialled.remove(guard.endpoint()));
        return dialled;
    }

    /** It answers a forwarded call with the first of two parts, twice. The proxy is content, and the caller waits. */
    private static final class Spy extends LyingFloodfill {
        boolean spoils;
        int spoilt;

        Spy(VirtualNetwork network) {
            super(network, network.newSubnet());
        }

        @Override
        protected void onFrame(Link link, int type, WireReader body) throws Malformed {
            if (!spoils || type != NetDbFrame.SIGNED_CALL) {
                super.onFrame(link, type, body);
                return;
            }
            spoilt++;
            byte[] part = new WireWriter()
                    .u8(NetDbFrame.RETURN)
                    .i64(body.i64())
                    .u8(0)
                    .u8(2)
                    .u8(0)
                    .toBytes();
            link.send(part);
            link.send(part);
        }
    }
}
