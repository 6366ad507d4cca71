package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.membership.Reachability;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.tunnel.path.RelayList;
import org.hollowmere.core.tunnel.path.SavedGuards;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A source or a desk with every relay's card should seldom be left without a safe route, and never for good. */
@Tag("slow")
class SafeRouteTest {
    private static final int RELAYS = 12;
    private static final int VISITS = 8;

    private final VirtualNetwork network = new VirtualNetwork(RELAYS, 0);
    private final List<Machine> lowestFirst = network.floodfillsByPosition();

    @Test
    void aSourceWhoseLineComesLateCalls() throws Refused {
        App host = host();
        for (long late = 5_000; late < 25_000; late += 2_900) {
            Machine laptop = laptop();
            network.cutOff.add(laptop.endpoint);
            network.run(late);
            network.cutOff.clear();
            App source = laptop.hostUnpublished();

            assertThat(source.destination().lacksSafeRoute()).as("%d ms", late).isFalse();
            source.tell(host, new byte[100]);
            network.evict(laptop.endpoint);
        }
    }

    @Test
    void soDoesADeskThatStayedOpenThroughAnOutageOfAQuarterOfAnHour() throws Refused {
        App host = host();
        Machine laptop = laptop();
        App desk = laptop.hostUnpublished();
        network.run(20_000);
        network.cutOff.add(laptop.endpoint);
        network.run(900_000);
        network.cutOff.clear();
        network.run(45_000);

        assertThat(desk.destination().lacksSafeRoute()).isFalse();
        desk.tell(host, new byte[100]);
    }

    /** The lowest third are every desk's guards. Those that take their place are drawn, so several desks take part. */
    @Test
    void andADeskThatIsOpenedAgainTwoMinutesAfterAShortPartition() throws Refused, Malformed {
        assertThat(refusedAfterAPartitionHides(RELAYS / 3)).containsOnly(false);
    }

    /** It cannot tell this from their death, which it must outlive. */
    @Test
    @ExpectedToFail("journal/bugs/partition-hides-the-lower-half.md")
    void evenIfThatHidAllButOneOfTheLowerHalf() throws Refused, Malformed {
        assertThat(refusedAfterAPartitionHides(RELAYS / 2 - 1)).containsOnly(false);
    }

    /** The lists no longer name the hidden relays, so only its cards show where the midpoint will be. */
    @Test
    void aSourceThatStartsLateInAPartitionCallsDuringItAndAfterIt() throws Refused {
        App host = host();
        contacts(0, 1, 2, 4).forEach(relay -> network.cutOff.add(relay.endpoint()));
        network.run(200_000);
        App source = laptop().hostUnpublished();
        source.tell(host, new byte[100]);
        network.cutOff.clear();
        network.run(120_000);

        assertThat(source.destination().lacksSafeRoute()).isFalse();
        source.tell(host, new byte[100]);
    }

    @Test
    void oneWhoseLowerHalfOfCardsIsDeadStillJoinsInTime() {
        lowestFirst.subList(0, RELAYS / 2).forEach(relay -> network.evict(relay.endpoint));
        network.run(150_000);
        long start = network.now();
        laptop().hostUnpublished();

        assertThat(network.now() - start).isLessThan(45_000);
    }

    @Test
    void theDeathOfAThirdLeavesEveryVisitARoute() {
        keepOnlyTheLowest(8);
        for (int visit = 0; visit < VISITS; visit++) {
            Machine laptop = laptop();

            assertThat(laptop.hostUnpublished().destination().lacksSafeRoute()).isFalse();
            network.evict(laptop.endpoint);
        }
    }

    @Test
    void aDeskThatStaysOpenLetsGoOfACardThatMayHaveBecomeAFarEnd() {
        App desk = laptopWithCards(0, 5).hostUnpublished();
        keepOnlyTheLowest(8);
        assertThat(desk.destination().lacksSafeRoute()).isTrue();
        network.run(660_000);

        assertThat(desk.destination().lacksSafeRoute()).isFalse();
    }

    /** It has the host's leases already, so only the choice of a gateway can hold it back. */
    @Test
    void untilThenAnOpenStreamSendsNothing() throws Refused {
        App host = host();
        App desk = laptopWithCards(0, 5).hostUnpublished();
        var stream = desk.connect(host);
        stream.send(new Message(new byte[100]));
        network.runUntil(() -> !host.received.isEmpty());
        lowestFirst.subList(6, 8).forEach(relay -> network.evict(relay.endpoint));
        network.runUntil(desk.destination()::lacksSafeRoute);
        stream.send(new Message(new byte[100]));
        network.run(30_000);

        assertThat(host.received).hasSize(1);
    }

    @Test
    void aDeskDoesNotGoBackToAGuardThatMayHaveBecomeOne() {
        Machine laptop = laptop();
        laptop.restartWithGuards(contacts(0, 1, 2, 6));
        App desk = laptop.hostUnpublished();
        network.run(5_000);
        assertThat(desk.destination().lacksSafeRoute()).isTrue();
        laptop.restart();

        assertThat(laptop.hostUnpublished().destination().lacksSafeRoute()).isFalse();
    }

    @Test
    void aSavedGuardThatIsSurelyAFarEndIsNeverDialled() {
        Machine laptop = laptop();
        List<VirtualNetwork.Packet> packets = network.capture();
        laptop.restartWithGuards(contacts(0, 1, 2, 7));
        laptop.hostUnpublished();
        network.run(5_000);

        assertThat(packets)
                .filteredOn(packet -> packet.from().equals(laptop.endpoint))
                .isNotEmpty()
                .noneMatch(packet -> packet.to().equals(lowestFirst.get(7).endpoint));
    }

    @Test
    void norProbedIfItWasSavedAsDown() {
        keepOnlyTheLowest(8);
        List<Endpoint> relays =
                lowestFirst.stream().map(relay -> relay.endpoint).toList();
        List<VirtualNetwork.Packet> packets = network.capture();
        deskWithGuardSavedAsDown(8);
        network.run(30_000);

        assertThat(packets)
                .filteredOn(packet -> !relays.contains(packet.from()))
                .isNotEmpty()
                .noneMatch(packet -> packet.to().equals(relays.get(8)));
    }

    /** Among five relays it has two guards, and the old one would fill up the four. */
    @Test
    void norCallWhileThatGuardHasSeenItStart() throws Refused {
        keepOnlyTheLowest(5);
        App host = host();
        Machine laptop = laptop();
        laptop.restartWithGuards(contacts(0, 1, 2, 3));
        laptop.hostUnpublished().connect(host).send(new Message(new byte[100]));
        network.run(30_000);

        assertThat(host.paths).anyMatch(path -> path.getLast().endpoint().equals(lowestFirst.get(3).endpoint));
        assertThat(host.received).isEmpty();
    }

    /** It is probed at the start, before the roles are known. */
    @Test
    void norWhileAGuardThatWasSavedAsDownHas() throws Refused {
        keepOnlyTheLowest(8);
        App host = host();
        deskWithGuardSavedAsDown(6).connect(host).send(new Message(new byte[100]));
        network.run(30_000);

        assertThat(host.received).isEmpty();
    }

    /** Each probe would put off its calls for ten more minutes. */
    @Test
    void aDeskStopsProbingAGuardThatMayHaveBecomeAFarEnd() {
        network.evict(lowestFirst.get(6).endpoint);
        keepOnlyTheLowest(9);
        App desk = deskWithGuardSavedAsDown(6);
        assertThat(desk.destination().lacksSafeRoute()).isTrue();
        network.run(630_000);

        assertThat(desk.destination().lacksSafeRoute()).isFalse();
    }

    /** It hears nobody at first, so it cannot tell that its packets arrive. */
    @Test
    void aPeerThatWasSweptWithoutAnAnswerIsSentNoLookup() {
        Machine laptop = laptop();
        List<VirtualNetwork.Packet> packets = network.capture();
        network.cutOff.add(laptop.endpoint);
        network.run(15_000);
        network.cutOff.clear();
        App source = laptop.hostUnpublished();

        assertThat(lowestFirst)
                .filteredOn(relay -> packets.stream()
                        .anyMatch(packet -> packet.from().equals(laptop.endpoint)
                                && packet.to().equals(relay.endpoint)))
                .hasSize(RELAYS / 2)
                .allMatch(relay -> source.tunnels().couldUnmask(relay.contact()));
    }

    /** Among seven relays, ranks 4 to 6 are far ends. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLaptopThatWakesDialsNoFarEnd(boolean isServer) throws Refused {
        keepOnlyTheLowest(7);
        App host = host();
        Machine laptop = laptop();
        if (isServer) laptop.becomeHiddenServer();
        App desk = laptop.hostUnpublished();
        network.run(700_000); // A server dials every card at its first start.
        List<VirtualNetwork.Packet> packets = network.capture();
        for (int nap = 0; nap < 3; nap++) {
            laptop.suspend(90_000);
            network.run(500);
            desk.tell(host, new byte[100]);
            network.run(20_000);
        }

        List<Endpoint> farEnds =
                contacts(4, 5, 6).stream().map(Contact::endpoint).toList();
        assertThat(packets).noneMatch(packet -> packet.from().equals(laptop.endpoint) && farEnds.contains(packet.to()));
    }

    private List<Boolean> refusedAfterAPartitionHides(int lowest) throws Refused, Malformed {
        App host = host();
        List<Machine> laptops = Stream.generate(this::laptop).limit(VISITS).toList();
        List<App> desks = laptops.stream().map(Machine::hostUnpublished).toList();
        lowestFirst.subList(0, lowest).forEach(relay -> network.cutOff.add(relay.endpoint));
        for (App desk : desks) desk.connect(host).send(new Message(new byte[100]));
        network.run(45_000);
        network.cutOff.clear();
        List<byte[]> saved =
                laptops.stream().map(laptop -> laptop.router().savedWitnesses()).toList();
        laptops.forEach(laptop -> network.evict(laptop.endpoint));
        network.run(120_000);

        var refused = new ArrayList<Boolean>();
        for (byte[] witnesses : saved) {
            Machine again = laptop();
            again.router().restoreWitnesses(witnesses);
            refused.add(again.hostUnpublished().destination().lacksSafeRoute());
        }
        return refused;
    }

    private App host() {
        Machine server = network.join(network.bootstrap());
        server.becomeHiddenServer();
        return server.host();
    }

    private Machine laptop() {
        Machine laptop = network.join(network.bootstrap());
        laptop.becomeClient();
        return laptop;
    }

    private App deskWithGuardSavedAsDown(int rank) {
        var sample = new ArrayList<SavedGuards.Member>();
        for (Contact guard : contacts(0, 1, 2, 3, rank)) {
            long downSince = sample.size() < 4 ? SavedGuards.NOT : network.wallClock() - 5_000;
            sample.add(new SavedGuards.Member(new RelayList.Entry(guard, 10_000), downSince, SavedGuards.NOT, 0));
        }
        Machine laptop = laptop();
        laptop.restartFrom(new SavedPeers(new SavedGuards(sample, 0), List.of(), Reachability.UNKNOWN, new byte[0]));
        return laptop.hostUnpublished();
    }

    private Machine laptopWithCards(Integer... ranks) {
        Machine laptop = network.join(Stream.of(ranks)
                .map(lowestFirst::get)
                .map(Machine::introduction)
                .toList());
        laptop.becomeClient();
        return laptop;
    }

    private void keepOnlyTheLowest(int count) {
        lowestFirst.subList(count, RELAYS).forEach(relay -> network.evict(relay.endpoint));
        network.run(200_000);
    }

    private List<Contact> contacts(Integer... ranks) {
        return Stream.of(ranks).map(lowestFirst::get).map(Machine::contact).toList();
    }
}
