package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.hollowmere.core.tunnel.relay.Relay;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All the relays that an unlisted server may show its address to die at once. Those that live may know its destination. */
@Tag("slow")
class LowRelaysDieTest {
    private static final int RELAYS = 12;

    private final VirtualNetwork network = new VirtualNetwork(RELAYS, 0);
    private final List<Machine> lowestFirst = network.floodfillsByPosition();
    private final Machine server = network.join(
            lowestFirst.subList(0, 3).stream().map(Machine::introduction).toList());
    private final App app;

    LowRelaysDieTest() {
        server.becomeHiddenServer();
        app = server.host();
        network.run(60_000);
    }

    @Test
    void withItsDiskItOutlivesTheLowerHalf() {
        killTheLowest(RELAYS / 2);
        server.restart();

        assertReadyWithin(45_000, server.open(app.keys));
    }

    @Test
    void andWithAnEmptyOne() {
        killTheLowest(RELAYS / 2);

        assertReadyWithin(45_000, server.wipe().open(app.keys));
    }

    @Test
    void itGoesOnWithoutARestartToo() {
        killTheLowest(RELAYS / 2);

        assertReadyWithin(45_000, app);
    }

    /** So no half can hold them all. */
    @ParameterizedTest
    @ValueSource(ints = {6, 9, 12, 14, 18})
    void itsCardsAndHoldersAreOverHalfOfTheRelays(int relays) {
        var other = new VirtualNetwork(relays, 0);
        List<Machine> cards = other.floodfillsByPosition().subList(0, 3);
        Machine hidden = other.join(cards.stream().map(Machine::introduction).toList());
        hidden.becomeHiddenServer();
        hidden.host();
        other.run(60_000);
        Map<String, String> backup = Map.of("kind", "peer_backup", "address", Relay.describe(hidden.endpoint));

        assertThat(other.floodfills)
                .filteredOn(relay -> cards.contains(relay)
                        || relay.router().relayRecords().stream()
                                .anyMatch(record -> record.entrySet().containsAll(backup.entrySet())))
                .hasSizeGreaterThan(relays / 2);
    }

    @Test
    @ExpectedToFail("journal/bugs/only-far-ends-are-left.md")
    void itGoesOnIfOnlyItsFarEndsAreLeft() {
        killTheLowest(RELAYS * 2 / 3);

        assertReadyWithin(45_000, app);
    }

    @Test
    void orAtLeastComesBackOnceTheyHaveLittleToMatch() {
        killTheLowest(RELAYS * 2 / 3);

        assertReadyWithin(720_000, app);
    }

    private void killTheLowest(int count) {
        lowestFirst.subList(0, count).forEach(relay -> network.evict(relay.endpoint));
    }

    private void assertReadyWithin(long millis, App destination) {
        network.run(millis);
        assertThat(destination.destination().isReady()).isTrue();
    }
}
