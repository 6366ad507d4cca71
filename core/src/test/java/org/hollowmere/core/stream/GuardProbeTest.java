package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.router.App;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.Town;
import org.hollowmere.core.tunnel.Tunnel;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.junit.jupiter.api.Test;

/**
 * One peer names a hop of its victim's as its gateway. At the same moment another names a relay of the same ring that
 * is no hop. If they are answered differently, that hop can be found.
 */
class GuardProbeTest {
    private final Town town = new Town(4, 20);
    private final App victim = town.relays.getFirst().host();

    private enum Tactic {
        /** Names the relay, and then a true gateway, to see what is left of the offer. */
        BY_ADDRESS,
        /** The same, with the relay's identity at an address that any gateway may have. */
        BY_IDENTITY,
        /** Has a machine beside the relay, and so also sees silence, and which endpoint answers. */
        FROM_NEXT_DOOR
    }

    @Test
    void aSmallNetworkGivesItsGuardsAway() throws Malformed {
        town.run(10_000);
        for (Tactic tactic : Tactic.values()) {
            assertThat(found(tactic))
                    .as("%s", tactic)
                    .containsAll(hops(victim.tunnels().inbound(), 0));
        }
    }

    @Test
    void onceItHasGrownOnlyFarEndsCanBeFound() throws Malformed, Refused {
        while (town.floodfills.size() < 48) town.addFloodfill();
        town.run(60_000);
        for (Tactic tactic : Tactic.values()) {
            assertThat(found(tactic)).as("%s", tactic).isSubsetOf(hops(tunnels(), 2));
        }
        for (Contact guard : hops(tunnels(), 0)) {
            var floodfill = new Contact(decoyFor(guard).id(), shift(guard.endpoint(), 256), null);
            assertThat(tunnels())
                    .as("avoided by a floodfill in a guard's subnet")
                    .noneMatch(tunnel -> tunnel.hasHop(floodfill));
        }
        town.relays.getLast().host().tell(victim, new byte[1]);
    }

    private List<Contact> found(Tactic tactic) throws Malformed {
        var found = new ArrayList<Contact>();
        var answered = new ArrayList<Prober.Sighting>();
        for (int position = 0; position < 3; position++) {
            for (Contact hop : hops(tunnels(), position)) {
                Prober probe = probe(tactic, hop);
                Prober control = probe(tactic, decoyFor(hop));
                town.run(2_000);
                if (!probe.sighting.equals(control.sighting)) found.add(hop);
                answered.add(control.sighting);
            }
        }
        assertThat(answered)
                .as("it is answered at all")
                .anyMatch(sighting -> sighting.offer().size() == 2);
        return found;
    }

    private Prober probe(Tactic tactic, Contact relay) throws Malformed {
        Endpoint home =
                tactic == Tactic.FROM_NEXT_DOOR ? shift(relay.endpoint(), town.random.nextInt(1, 250)) : outerSubnet();
        var prober = new Prober(town, home, victim.destination().address(), victim.leaseSet());
        if (tactic == Tactic.BY_ADDRESS) prober.askToBeAnsweredAt(relay);
        if (tactic == Tactic.BY_IDENTITY) prober.askToBeAnsweredAt(new Contact(relay.id(), outerSubnet(), null));
        prober.essentials.timers().after(800, () -> prober.askToBeAnsweredAt(prober.contact()));
        prober.essentials.timers().after(1_500, prober::leave);
        return prober;
    }

    private Contact decoyFor(Contact hop) {
        return Stream.concat(town.relays.stream().skip(1), town.floodfills.stream())
                .map(Machine::contact)
                .filter(relay -> isOuter(relay.endpoint()) == isOuter(hop.endpoint()))
                .filter(relay -> tunnels().stream().noneMatch(tunnel -> tunnel.hasHop(relay)))
                .findFirst()
                .orElseThrow();
    }

    private List<Tunnel> tunnels() {
        var tunnels = new ArrayList<Tunnel>(victim.tunnels().inbound());
        tunnels.addAll(victim.tunnels().outbound());
        return tunnels;
    }

    private List<Contact> hops(List<? extends Tunnel> tunnels, int position) {
        return victim.paths.stream()
                .filter(path ->
                        tunnels.stream().anyMatch(tunnel -> path.stream().allMatch(tunnel::hasHop)))
                .map(path -> path.get(position))
                .toList();
    }

    private Endpoint outerSubnet() {
        Endpoint next = town.newSubnet();
        return isOuter(next) ? next : outerSubnet();
    }

    private static boolean isOuter(Endpoint endpoint) {
        return Long.remainderUnsigned(Internet.PUBLIC.place(endpoint), 4) == 0;
    }

    private static Endpoint shift(Endpoint endpoint, int addresses) {
        return new Endpoint(endpoint.high(), endpoint.low() + addresses, endpoint.port());
    }
}
