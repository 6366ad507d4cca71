package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Resolver;
import org.hollowmere.core.tunnel.path.RelayRoles;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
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
            Machine laptop = visit(List.of(machineOf(gateway), network.floodfills.get(0), network.floodfills.get(1)));
            App source = laptop.hostUnpublished();
            source.tell(host, new byte[20_000]);

            assertThat(source.gateways).isNotEmpty().doesNotContain(gateway.endpoint());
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
    void unlessTheOtherCardsAreDead() throws Refused {
        App host = network.relays.getLast().host();
        Machine endpoint = machineOf(host.paths.getFirst().getLast());
        List<Machine> low = lowestRelays();
        low.subList(0, 2).forEach(card -> network.evict(card.endpoint));

        assertThat(dialledForATip(List.of(endpoint, low.get(0), low.get(1)), host))
                .contains(endpoint.endpoint);
    }

    @Test
    @ExpectedToFail("journal/bug-card-cannot-be-spared.md")
    void norWhenOnlyOneCardIsNoFarEnd() throws Refused {
        App host = network.relays.getLast().host();
        List<Machine> farEnds = host.paths.stream()
                .map(path -> machineOf(path.getLast()))
                .distinct()
                .toList();

        assertThat(dialledForATip(
                        List.of(farEnds.get(0), farEnds.get(1), lowestRelays().getFirst()), host))
                .doesNotContain(farEnds.get(0).endpoint, farEnds.get(1).endpoint);
    }

    @Test
    void cardsThatAreMostOfTheFloodfillsAreNotAskedForAHostThatIsUp() {
        var small = new VirtualNetwork(4, 24);
        App host = small.relays.getLast().host();
        small.run(5_000);
        List<Machine> cards = small.floodfills.subList(0, 3);
        for (int visit = 0; visit < VISITS; visit++) {
            Machine laptop =
                    small.join(cards.stream().map(Machine::introduction).toList());
            laptop.becomeClient();
            laptop.hostUnpublished().resolve(host);
        }

        assertThat(cards).allMatch(card -> lookups(card) == 0);
    }

    /** It does not call as it starts, and its applications are promised that "not found" is true. */
    @Test
    void aPersonalRouterHearsItsCardsBeforeItBelievesADenial() {
        Machine laptop = visit(network.floodfills.subList(0, 3));
        laptop.becomePersonalRouter();

        assertThat(failuresAmongFiveLiars(laptop)).isEmpty();
    }

    @Test
    @ExpectedToFail("journal/bug-card-cannot-be-spared.md")
    void soDoesASource() {
        assertThat(failuresAmongFiveLiars(visit(network.floodfills.subList(0, 3))))
                .isEmpty();
    }

    @Test
    void aCardThatIsAFloodfillIsNotAskedForAHostThatIsDown() {
        network.run(90_000);
        List<Machine> cards = network.floodfills.subList(0, 3);
        for (int visit = 0; visit < VISITS; visit++) {
            assertThat(lookUpNobody(visit(cards).hostUnpublished())).isEqualTo(Reason.NOT_FOUND);
        }

        assertThat(cards).allMatch(card -> lookups(card) == 0);
    }

    @Test
    void butIsIfTheOtherFloodfillsAreDead() {
        App host = network.relays.getLast().host();
        App source = visit(network.floodfills.subList(0, 3)).hostUnpublished();
        network.floodfills.subList(3, 8).forEach(floodfill -> network.evict(floodfill.endpoint));
        long start = network.now();
        source.resolve(host);

        assertThat(network.now() - start).isLessThan(20_000);
    }

    @Test
    void norIsAFloodfillUnderAnotherKeyOnTheMachineOfACard() {
        Machine floodfill = floodfillBeside(network.relays.getFirst().endpoint);
        for (int visit = 0; visit < VISITS; visit++)
            lookUpNobody(visit(network.relays.subList(0, 3)).hostUnpublished());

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
        for (int lookup = 0; lookup < VISITS; lookup++) lookUpNobody(source);

        assertThat(lookups(floodfill)).isZero();
    }

    /** The card takes whoever dialled it last for the sender of each tip that its owner's host gets. */
    @Test
    @ExpectedToFail("journal/bug-second-machine-matches-times.md")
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
        List<Contact> others = network.relays.stream()
                .limit(network.relays.size() - 1)
                .map(Machine::contact)
                .toList();
        return RelayRoles.unlikelyFarEnds(others, 2, Internet.PUBLIC).stream()
                .map(this::machineOf)
                .toList();
    }

    private List<Reason> failuresAmongFiveLiars(Machine laptop) {
        App host = network.relays.getLast().host();
        App reader = laptop.hostUnpublished();
        network.run(90_000);
        network.floodfills.subList(3, 8).forEach(liar -> liar.deniesRecords = true);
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

    private static long lookups(Machine floodfill) {
        return floodfill.router().status().counters().getOrDefault("floodfill_lookups", 0L);
    }
}
