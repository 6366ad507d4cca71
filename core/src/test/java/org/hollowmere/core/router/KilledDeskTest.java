package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A desk that is killed leaves the next one only its last checkpoint of witnesses. */
@Tag("slow")
class KilledDeskTest {
    private final VirtualNetwork network = new VirtualNetwork(12, 0);
    private final List<byte[]> checkpoints = new ArrayList<>();
    private final Machine laptop = network.join(network.bootstrap());

    KilledDeskTest() {
        laptop.becomeClient();
        laptop.router().checkpointWitnessesTo(checkpoints::add);
    }

    @Test
    void itRemembersAGuardThatItDrewAfterItHadConnected() throws Malformed {
        laptop.hostUnpublished();
        List<Contact> first = laptop.guards();
        first.subList(0, 3).forEach(guard -> network.evict(guard.endpoint()));
        network.runUntil(() -> !first.containsAll(laptop.guards()));
        network.run(100);
        List<Contact> later =
                laptop.guards().stream().filter(guard -> !first.contains(guard)).toList();

        assertThat(later).isNotEmpty().extracting(Contact::endpoint).isSubsetOf(witnessesOfTheNextStart());
    }

    @Test
    void itRemembersItsGuardsForTenMinutesAfterTheKillAndLittleLonger() throws Malformed {
        App desk = laptop.hostUnpublished();
        network.run(140_000);
        List<Contact> guards = desk.tunnels().outbound().stream()
                .flatMap(tunnel -> laptop.guards().stream().filter(tunnel::hasGuard))
                .toList();
        network.evict(laptop.endpoint);

        network.run(595_000);
        assertThat(guards).isNotEmpty().extracting(Contact::endpoint).isSubsetOf(witnessesOfTheNextStart());
        network.run(40_000);
        assertThat(witnessesOfTheNextStart()).isEmpty();
    }

    @Test
    void oneThatIsIdleWritesAFewTimesAMinute() {
        laptop.hostUnpublished();
        network.run(30_000);
        checkpoints.clear();
        network.run(300_000);

        assertThat(checkpoints).hasSizeBetween(5, 30);
    }

    /** It tries peers of any role, so they would prevent the calls of the next. */
    @Test
    void oneThatHasHeardNobodyWritesNothing() {
        network.cutOff.add(laptop.endpoint);
        network.run(60_000);

        assertThat(checkpoints).isEmpty();
    }

    private List<Endpoint> witnessesOfTheNextStart() throws Malformed {
        var next = new Witnesses(new Timers(0));
        next.restore(checkpoints.getLast(), network.wallClock());
        return next.relays();
    }
}
