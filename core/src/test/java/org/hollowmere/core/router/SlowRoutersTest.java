package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.tunnel.path.GuardSet;
import org.hollowmere.core.tunnel.path.SavedGuards;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Some routers fall seconds behind, as the busiest do on shared cores, and nobody dies. */
class SlowRoutersTest {
    private static final int FLOODFILLS = 8;

    private final VirtualNetwork network = new VirtualNetwork(FLOODFILLS, 16);

    @Test
    void slowFloodfillsStayInEveryTable() {
        network.run(20_000);

        fallBehind(network.floodfills.subList(0, 3), 5_000);

        for (int second = 0; second < 40; second++, network.run(1_000)) {
            assertThat(all()).allMatch(router -> router.router().status().knownFloodfills() == FLOODFILLS);
        }
    }

    @Test
    void whenAllAreSlowTheySendNoMorePacketsThanBefore() {
        network.relays.subList(0, 6).forEach(Machine::host);
        network.run(60_000);
        long calm = countedIn(60_000, "packets_sent");

        fallBehind(all(), 2_000);

        assertThat(countedIn(60_000, "packets_sent")).isLessThan(calm * 5 / 4);
    }

    @Test
    void whileMostAreFarBehindAMessageWaitsAndGoesWhenTheyHaveCaughtUp() throws Refused {
        App sender = network.relays.getFirst().host();
        App peer = network.relays.getLast().host();
        sender.tell(peer, new byte[1]);
        for (int step = 1; step <= 20; step++, network.run(1_000)) {
            for (int i = 0; i < all().size(); i++)
                network.uplinkDelays.put(all().get(i).endpoint, step * (20 + 80 * (i % 3)));
        }
        network.run(20_000);

        var stream = sender.connect(peer);
        assertThat(stream.hasRoomFor(1)).isFalse();
        sender.sendWhenThereIsRoom(stream, new byte[1]);
        network.uplinkDelays.clear();
        network.run(40_000);
        assertThat(peer.received).hasSize(2);
    }

    @Test
    void relaysThatAreSlowButDeliverInTimeHoldNoMessageBack() throws Refused {
        assertAllGoAtOnceAndArrive(1_300);
    }

    @Test
    @Tag("slow")
    void norDoesAStepOfAboutTwoSeconds() throws Refused {
        for (int millis = 1_800; millis <= 2_600; millis += 200)
            new SlowRoutersTest().assertAllGoAtOnceAndArrive(millis);
    }

    @Test
    @Tag("slow")
    @ExpectedToFail("journal/bugs/sudden-delay-times-out-messages.md")
    void norDoesALargerStepInTheirDelayFailAny() throws Refused {
        for (int millis = 2_700; millis <= 3_050; millis += 5) new SlowRoutersTest().assertAllGoAtOnceAndArrive(millis);
        // On some seeds none of those shows it.
        for (int millis = 1_805; millis < 2_700; millis += 5) new SlowRoutersTest().assertAllGoAtOnceAndArrive(millis);
    }

    private void assertAllGoAtOnceAndArrive(int delayMillis) throws Refused {
        App sender = network.relays.getLast().host();
        App peer = network.relays.get(14).host();
        for (Machine router : all().subList(0, 16)) network.uplinkDelays.put(router.endpoint, delayMillis);

        for (int message = 0; message < 10; message++, network.run(6_000)) {
            var stream = sender.connect(peer);
            assertThat(stream.hasRoomFor(1)).isTrue();
            sender.sendWhenThereIsRoom(stream, new byte[1]);
        }
        network.run(40_000);
        assertThat(peer.received).hasSize(10);
    }

    @Test
    void aSlowLineOfItsOwnHoldsNoMessageBack() throws Refused {
        App sender = network.relays.getFirst().host();
        App peer = network.relays.getLast().host();
        sender.tell(peer, new byte[1]);
        fallBehind(network.relays.subList(0, 1), 2_000);

        for (int message = 0; message < 4; message++, network.run(5_000)) sender.tell(peer, new byte[1]);
        assertThat(peer.received).hasSize(5);
    }

    /** A new guard would see the line come back. */
    @Test
    void noGuardIsDrawnInAnOutageThatBeganJustAfterOneDied() {
        var servers = new ArrayList<Machine>();
        while (servers.size() < 8) {
            Machine server = network.join(network.bootstrap());
            server.becomeHiddenServer();
            server.host();
            servers.add(server);
        }
        network.run(20_000);
        List<Contact> guards = servers.getFirst().guards();
        for (Machine server : servers) {
            server.restartWithGuards(guards);
            server.host();
        }
        network.run(20_000);

        network.cutOff.add(guards.getFirst().endpoint());
        network.runUntil(() -> {
            for (Machine server : servers) {
                SavedGuards saved =
                        SavedPeers.read(server.router().savedPeers()).guards();
                if (saved.sample().getFirst().downSince() != SavedGuards.NOT) network.cutOff.add(server.endpoint);
            }
            return network.cutOff.size() > servers.size() / 2;
        });
        network.run(15_000);

        assertThat(servers)
                .filteredOn(server -> network.cutOff.contains(server.endpoint))
                .allMatch(server -> server.guards().size() <= GuardSet.IN_USE);
    }

    private void fallBehind(List<Machine> slow, int millis) {
        for (int behind = 100; behind <= millis; behind += 100, network.run(500)) {
            for (Machine router : slow) network.uplinkDelays.put(router.endpoint, behind);
        }
    }

    private long countedIn(long millis, String counter) {
        long before = total(counter);
        network.run(millis);
        return total(counter) - before;
    }

    private long total(String counter) {
        return all().stream()
                .mapToLong(router -> router.router().status().counters().getOrDefault(counter, 0L))
                .sum();
    }

    private List<Machine> all() {
        return Stream.concat(network.floodfills.stream(), network.relays.stream())
                .toList();
    }
}
