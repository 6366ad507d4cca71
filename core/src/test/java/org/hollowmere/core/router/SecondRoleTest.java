package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Resolver;
import org.hollowmere.core.tunnel.path.RelayRoles;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A card or a guard sees a source start. In a second role it could see the newsroom being called seconds later. */
@Tag("slow")
class SecondRoleTest {
    private static final int VISITS = 10;

    private final VirtualNetwork network = new VirtualNetwork(8, 32);

    @Test
    void aCardThatIsTheHostsGatewayIsSentNothing() throws Refused {
        App host = network.relays.getLast().host();
        network.run(5_000);
        Contact gateway = host.leaseSet().leases().getFirst().gateway();
        for (int visit = 0; visit < VISITS; visit++) {
            Machine laptop = visit(List.of(machineOf(gateway), lowestRelays().getFirst()));
            App source = laptop.hostUnpublished();
            source.connect(host).send(new Message(new byte[20_000]));
            network.run(10_000);

            assertThat(source.gateways).doesNotContain(gateway.endpoint());
            assertThat(host.received).isEmpty();
            network.evict(laptop.endpoint);
        }
    }

    /** An endpoint sees the host answer, which the source has no say in. */
    @Test
    void noFarEndOfTheHostIsDrawnFromALongList() {
        App host = network.relays.getLast().host();
        network.run(5_000);
        List<Endpoint> farEnds =
                host.paths.stream().map(path -> path.getLast().endpoint()).toList();
        List<VirtualNetwork.Packet> packets = network.capture();
        for (int visit = 0; visit < VISITS; visit++) {
            Machine laptop = visit(routers().toList());
            laptop.hostUnpublished();

            assertThat(packets)
                    .noneMatch(packet -> packet.from().equals(laptop.endpoint) && farEnds.contains(packet.to()));
            network.evict(laptop.endpoint);
        }
    }

    @Test
    void norDialledFromAShortOne() throws Refused {
        App host = network.relays.getLast().host();
        Machine endpoint = machineOf(host.paths.getFirst().getLast());
        List<Machine> low = lowestRelays();

        assertThat(dialledForATip(List.of(endpoint, low.get(0), low.get(1)), host))
                .doesNotContain(endpoint.endpoint);
    }

    @Test
    void norWhenAnotherCardIsDead() throws Refused {
        App host = network.relays.getLast().host();
        Machine endpoint = machineOf(host.paths.getFirst().getLast());
        List<Machine> low = lowestRelays();
        network.evict(low.get(0).endpoint);

        assertThat(dialledForATip(List.of(endpoint, low.get(0), low.get(1)), host))
                .doesNotContain(endpoint.endpoint);
    }

    /** It must dial one of its cards, before it can learn who may be a far end. */
    @Test
    void aSourceThatHadToDialAFarEndDoesNotCall() throws Refused {
        App host = network.relays.getLast().host();
        List<Machine> farEnds = host.paths.stream()
                .map(path -> machineOf(path.getLast()))
                .distinct()
                .toList();
        App source = visit(farEnds.subList(0, 3)).hostUnpublished();
        long lookupsBefore = allLookups();
        source.connect(host).send(new Message(new byte[100]));
        network.run(60_000);

        assertThat(host.received).isEmpty();
        assertThat(allLookups()).isEqualTo(lookupsBefore);
        assertThat(source.failures).containsExactly(Outcome.NOT_DELIVERED);
        assertThat(source.destination().lacksSafeRoute()).isTrue();
    }

    @Test
    void norDoesARouterThatTakesOverItsWitnessesUntilTenMinutesHavePassed() throws Malformed {
        App host = network.relays.getLast().host();
        Machine endpoint = machineOf(host.paths.getFirst().getLast());
        Machine laptop = visit(List.of(endpoint, lowestRelays().getFirst()));
        laptop.hostUnpublished();
        var refused = new ArrayList<Boolean>();
        for (int start = 0; start < 4; start++) {
            byte[] witnesses = laptop.router().savedWitnesses();
            network.evict(laptop.endpoint);
            network.run(170_000);
            laptop = network.join(
                    lowestRelays().stream().map(Machine::introduction).toList(), laptop.endpoint);
            laptop.becomeClient();
            laptop.router().restoreWitnesses(witnesses);
            refused.add(laptop.hostUnpublished().destination().lacksSafeRoute());
        }

        assertThat(refused).containsExactly(true, true, true, false);
    }

    /** A source's program writes no file, so its next run has the last one's witnesses from the kernel. */
    @Test
    void norJustAfterwardsWithOtherCards() throws Refused, Malformed {
        assertNoCallInASecondVisit(true);
    }

    @Test
    @ExpectedToFail("journal/bugs/witnesses-are-forgotten.md")
    void norOnAMachineThatKeepsNothingBetweenRuns() throws Refused, Malformed {
        assertNoCallInASecondVisit(false);
    }

    private void assertNoCallInASecondVisit(boolean keepsWitnesses) throws Refused, Malformed {
        App host = network.relays.getLast().host();
        Machine endpoint = machineOf(host.paths.getFirst().getLast());
        Machine laptop = visit(List.of(endpoint, lowestRelays().getFirst()));
        laptop.hostUnpublished();
        Machine again =
                network.join(lowestRelays().stream().map(Machine::introduction).toList(), laptop.endpoint);
        again.becomeClient();
        if (keepsWitnesses) again.router().restoreWitnesses(laptop.router().savedWitnesses());
        again.hostUnpublished().connect(host).send(new Message(new byte[100]));
        network.run(10_000);

        assertThat(host.received).isEmpty();
    }

    /** Also after an outage, during which the source tries other peers. */
    @Test
    void aListOfEveryRelayLeavesASafeRouteInASmallNetwork() throws Refused {
        for (int relays = 6; relays <= 13; relays++) {
            var small = new VirtualNetwork(4, relays - 4);
            Machine server = small.join(small.bootstrap());
            server.becomeHiddenServer();
            App host = server.host();
            for (int visit = 0; visit < 3; visit++) {
                Machine laptop = small.join(Stream.concat(small.floodfills.stream(), small.relays.stream())
                        .map(Machine::introduction)
                        .toList());
                laptop.becomeClient();
                App source = laptop.hostUnpublished();

                assertThat(source.destination().lacksSafeRoute()).isFalse();
                source.tell(host, new byte[100]);
                small.cutOff.add(laptop.endpoint);
                small.run(10_000 + visit * 25_000L);
                small.cutOff.clear();
                assertThat(source.tell(host, new byte[100])).isLessThan(30_000);
            }
        }
    }

    @Test
    void cardsThatAreMostOfTheFloodfillsAreNotAskedForAHostThatIsUp() {
        List<Machine> cards = lowest(network.floodfills, 2);
        network.floodfills.stream()
                .filter(floodfill -> !cards.contains(floodfill))
                .skip(1)
                .forEach(floodfill -> network.evict(floodfill.endpoint));
        network.run(90_000);
        App host = network.relays.getLast().host();
        network.run(5_000);
        for (int visit = 0; visit < VISITS; visit++)
            visit(cards).hostUnpublished().resolve(host);

        assertThat(cards).allMatch(card -> lookups(card) == 0);
    }

    /** It does not call as it starts, and its applications are promised that "not found" is true. */
    @Test
    void aPersonalRouterHearsItsCardsBeforeItBelievesADenial() {
        Machine laptop = visit(network.floodfills.subList(0, 3));
        laptop.becomePersonalRouter();

        assertThat(failuresAmongLiars(laptop, network.floodfills.subList(0, 3))).isEmpty();
    }

    /** Or any five floodfills could show its call to a card, as could a host by being down. */
    @Test
    void aSourceDoesNot() {
        List<Machine> cards = lowest(network.floodfills, 2);

        assertThat(failuresAmongLiars(visit(cards), cards)).isNotEmpty();
        assertThat(cards).allMatch(card -> lookups(card) == 0);
    }

    @Test
    void aCardThatIsAFloodfillIsNotAskedForAHostThatIsDown() {
        network.run(90_000);
        List<Machine> cards = lowest(network.floodfills, 2);
        for (int visit = 0; visit < VISITS; visit++) {
            assertThat(lookUpNobody(visit(cards).hostUnpublished())).isEqualTo(Reason.NOT_FOUND);
        }

        assertThat(cards).allMatch(card -> lookups(card) == 0);
    }

    @Test
    void norIfTheOtherFloodfillsAreDead() {
        List<Machine> cards = lowest(network.floodfills, 2);
        App source = visit(cards).hostUnpublished();
        network.floodfills.stream()
                .filter(floodfill -> !cards.contains(floodfill))
                .forEach(floodfill -> network.evict(floodfill.endpoint));
        lookUpNobody(source);
        network.runUntil(source.destination()::lacksSafeRoute);
        lookUpNobody(source);

        assertThat(cards).allMatch(card -> lookups(card) == 0);
    }

    @Test
    void norIsAFloodfillUnderAnotherKeyOnTheMachineOfACard() {
        Machine floodfill = floodfillBeside(network.relays.getFirst().endpoint);
        for (int visit = 0; visit < VISITS; visit++)
            assertThat(lookUpNobody(visit(network.relays.subList(0, 3)).hostUnpublished()))
                    .isEqualTo(Reason.NOT_FOUND);

        assertThat(lookups(floodfill)).isZero();
    }

    @Test
    void norOneOnTheMachineOfAGuard() {
        Machine laptop = visit(network.relays.subList(0, 3));
        App source = laptop.hostUnpublished();
        network.run(5_000);
        List<Contact> guards = laptop.guards();
        // It serves only inbound tunnels, or stands by, so no rule about paths covers it.
        Contact guard = guards.stream()
                .filter(each -> source.tunnels().outbound().stream().noneMatch(out -> out.hasGuard(each)))
                .findFirst()
                .orElseThrow();
        Machine floodfill = floodfillBeside(guard.endpoint());
        for (int lookup = 0; lookup < VISITS; lookup++)
            assertThat(lookUpNobody(source)).isEqualTo(Reason.NOT_FOUND);

        assertThat(lookups(floodfill)).isZero();
    }

    /** The card takes whoever dialled it last for the sender of each tip that its owner's host gets. */
    @Test
    @ExpectedToFail("journal/bugs/second-machine-matches-times.md")
    void aCardWhoseOwnerRunsTheHostCannotTellWhoSentATip() throws Refused {
        App host = network.relays.getLast().host();
        Endpoint card = network.relays.getFirst().endpoint;
        var known = new ArrayList<Endpoint>();
        routers().forEach(router -> known.add(router.endpoint));
        int unmasked = 0;
        for (int visit = 0; visit < VISITS; visit++) {
            List<VirtualNetwork.Packet> packets = network.capture();
            Machine laptop = visit(network.relays.subList(0, 3));
            laptop.hostUnpublished().tell(host, new byte[100]);
            List<Endpoint> newcomers = packets.stream()
                    .filter(packet -> packet.to().equals(card) && !known.contains(packet.from()))
                    .map(VirtualNetwork.Packet::from)
                    .distinct()
                    .toList();
            if (newcomers.equals(List.of(laptop.endpoint))) unmasked++;
            network.evict(laptop.endpoint);
        }

        assertThat(unmasked).isLessThan(VISITS / 2);
    }

    private List<Endpoint> dialledForATip(List<Machine> cards, App host) throws Refused {
        List<VirtualNetwork.Packet> packets = network.capture();
        Machine laptop = visit(cards);
        laptop.hostUnpublished().tell(host, new byte[100]);
        return packets.stream()
                .filter(packet -> packet.from().equals(laptop.endpoint))
                .map(VirtualNetwork.Packet::to)
                .distinct()
                .toList();
    }

    /** Without the last relay, which is the host. */
    private List<Machine> lowestRelays() {
        return lowest(network.relays.subList(0, network.relays.size() - 1), 2);
    }

    private List<Machine> lowest(List<Machine> routers, int count) {
        return RelayRoles.unlikelyFarEnds(routers.stream().map(Machine::contact).toList(), count, Internet.PUBLIC)
                .stream()
                .limit(count)
                .map(this::machineOf)
                .toList();
    }

    private List<Reason> failuresAmongLiars(Machine laptop, List<Machine> honest) {
        App host = network.relays.getLast().host();
        App reader = laptop.hostUnpublished();
        network.run(90_000);
        network.floodfills.forEach(floodfill -> floodfill.deniesRecords = !honest.contains(floodfill));
        var failures = new ArrayList<Reason>();
        reader.destination().resolve(host.destination().address(), -1, new Resolver.Answer() {
            @Override
            public void onFound(LeaseSet leaseSet) {}

            @Override
            public void onFailed(Reason reason) {
                failures.add(reason);
            }
        });
        network.run(30_000);
        return failures;
    }

    private Machine floodfillBeside(Endpoint relay) {
        Machine floodfill = network.startFloodfill(
                Seed.generate(network.random), new Endpoint(relay.high(), relay.low(), relay.port() + 1));
        network.run(90_000);
        return floodfill;
    }

    private Machine visit(List<Machine> cards) {
        Machine laptop = network.join(cards.stream().map(Machine::introduction).toList());
        laptop.becomeClient();
        return laptop;
    }

    private Reason lookUpNobody(App source) {
        var reasons = new ArrayList<Reason>();
        source.destination().resolve(Seed.generate(network.random).address(network.crypto), -1, new Resolver.Answer() {
            @Override
            public void onFound(LeaseSet leaseSet) {
                throw new AssertionError("nobody has this address");
            }

            @Override
            public void onFailed(Reason reason) {
                reasons.add(reason);
            }
        });
        network.runUntil(() -> !reasons.isEmpty());
        return reasons.getFirst();
    }

    private Machine machineOf(Contact router) {
        return routers()
                .filter(machine -> machine.endpoint.equals(router.endpoint()))
                .findFirst()
                .orElseThrow();
    }

    private Stream<Machine> routers() {
        return Stream.concat(network.floodfills.stream(), network.relays.stream());
    }

    private long allLookups() {
        return network.floodfills.stream().mapToLong(SecondRoleTest::lookups).sum();
    }

    private static long lookups(Machine floodfill) {
        return floodfill.router().status().counters().getOrDefault("floodfill_lookups", 0L);
    }
}
