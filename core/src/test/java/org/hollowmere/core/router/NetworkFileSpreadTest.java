package org.hollowmere.core.router;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.core.networkfile.TestKeepers.FAR_OFF;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.netdb.membership.relays.FloodfillPromotion;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.networkfile.Listing;
import org.hollowmere.core.networkfile.NetworkFile;
import org.hollowmere.core.networkfile.TestKeepers;
import org.hollowmere.core.wire.Malformed;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** How a newer network file reaches whole routers. */
@Tag("slow")
class NetworkFileSpreadTest {
    private static final long YEAR = 365 * 86_400_000L;

    private final VirtualNetwork network = new VirtualNetwork(8, 12);
    private final TestKeepers keepers = new TestKeepers(1);
    private final NetworkFile old = keepers.file(1);
    private final List<NetworkFile> stored = new ArrayList<>();

    NetworkFileSpreadTest() throws Malformed {}

    @Test
    void aFileThatOneRelayIsGivenReachesTheFloodfillsAtOnceAndEveryRelayAtItsNextPoll() throws Exception {
        listed().forEach(machine -> pin(machine, old));
        network.run(10_000);
        NetworkFile newer = keepers.handOver(old, new TestKeepers(2));
        network.relays.getFirst().router().networkFile().offer(newer, network.wallClock());

        network.run(5_000);
        assertThat(network.floodfills).allMatch(machine -> held(machine).equals(newer));
        network.run(900_000);
        assertThat(network.relays).allMatch(machine -> held(machine).equals(newer));
        assertThat(stored).hasSize((int) listed().count());
    }

    @Test
    void aRelayThatBecomesAFloodfillDoesNotWaitForItsPoll() throws Exception {
        var shrinking = new VirtualNetwork(3 * FloodfillPromotion.WANTED, 12, 100_000, FloodfillPolicy.IF_NEEDED);
        Stream.concat(shrinking.floodfills.stream(), shrinking.relays.stream()).forEach(machine -> pin(machine, old));
        shrinking.run(10_000);
        NetworkFile newer = keepers.file(2);
        shrinking.floodfills.getFirst().router().networkFile().offer(newer, shrinking.wallClock());
        shrinking.run(5_000);
        assertThat(shrinking.relays)
                .filteredOn(machine -> held(machine).equals(old))
                .isNotEmpty();

        shrinking.floodfills.stream().skip(4).forEach(router -> shrinking.evict(router.endpoint));
        shrinking.runUntil(() -> shrinking.relays.stream()
                .anyMatch(machine -> machine.router().status().floodfill()));
        List<Machine> promoted = shrinking.relays.stream()
                .filter(machine -> machine.router().status().floodfill())
                .toList();
        shrinking.run(20_000);

        assertThat(promoted).allMatch(machine -> held(machine).equals(newer));
    }

    @Test
    void aSourceFetchesTheLongestListThroughItsTunnelsAndNeverWithoutThem() throws Exception {
        NetworkFile newer = keepers.file(keepers.listing(2, FAR_OFF, Listing.MAX_CARDS));
        network.floodfills.forEach(machine -> pin(machine, newer));
        Machine source = source();
        network.run(60_000);
        assertThat(held(source)).isEqualTo(old);

        source.hostUnpublished();
        network.run(15_000);
        assertThat(stored).containsExactly(newer);
    }

    @Test
    void aSourceFetchesAsMuchWhenItHasTheNewestFileAlready() throws Exception {
        NetworkFile newest = keepers.file(keepers.listing(2, FAR_OFF, Listing.MAX_CARDS));
        network.floodfills.forEach(machine -> pin(machine, newest));
        Machine source = source();
        pin(source, newest);
        List<VirtualNetwork.Packet> packets = network.capture();
        source.hostUnpublished();
        network.run(15_000);
        long with = bytesTo(source, packets);

        Machine without = network.join(everyCard());
        without.becomeClient();
        without.hostUnpublished();
        network.run(15_000);
        assertThat(with - bytesTo(without, packets)).isGreaterThan(newest.toBytes().length * 3L / 4);
    }

    @Test
    void aForgersFloodfillsOnlyDelayTheGenuineFile() throws Exception {
        NetworkFile forged = new TestKeepers(3).file(99);
        network.floodfills.forEach(machine -> pin(machine, forged));
        Machine relay = network.relays.getFirst();
        pin(relay, old);
        Machine source = source();
        source.hostUnpublished();
        network.run(10_000);
        for (Machine victim : List.of(relay, source)) {
            assertThat(held(victim)).isEqualTo(old);
            assertThat(victim.router().status().counters().get("network_files_refused"))
                    .isPositive();
        }

        NetworkFile genuine = keepers.file(2);
        network.floodfills.forEach(machine -> pin(machine, genuine));
        network.runUntil(() -> held(source).equals(genuine));
    }

    @Test
    void expiryIsJudgedByTheNetworksTimeWhateverTheMachinesClockSays() throws Exception {
        NetworkFile expired = keepers.file(keepers.listing(2, network.wallClock() - 60_000, 3));
        network.floodfills.forEach(machine -> pin(machine, expired));
        Machine behind = sourceWithClockOffBy(-YEAR);
        network.run(30_000);
        assertThat(behind.router()
                        .networkFile()
                        .onFetched(expired.toBytes(), behind.router().clock()))
                .isFalse();
        assertThat(held(behind)).isEqualTo(old);

        NetworkFile fresh = keepers.file(keepers.listing(3, network.wallClock() + 3_600_000, 3));
        network.floodfills.forEach(machine -> pin(machine, fresh));
        Machine ahead = sourceWithClockOffBy(YEAR);
        network.runUntil(() -> held(ahead).equals(fresh));
    }

    @Test
    void aNetworkWhoseKeepersHaveVanishedGoesOn() throws Exception {
        NetworkFile expired = keepers.file(keepers.listing(2, network.wallClock() - YEAR, 3));
        listed().forEach(machine -> pin(machine, expired));
        Machine newcomer = network.join(everyCard());
        pin(newcomer, expired);
        assertThat(newcomer.host().destination().isReady()).isTrue();
    }

    @Test
    void aDeviceThatSleepsFetchesItDuringACall() throws Exception {
        NetworkFile newer = keepers.file(2);
        network.floodfills.forEach(machine -> pin(machine, newer));
        Machine device = network.join(everyCard());
        device.becomeSleepingDevice(20_000);
        pin(device, old);
        network.runUntil(() -> held(device).equals(newer));
    }

    @Test
    void aRouterWhoseCardsAreAllDeadJoinsByThoseThatItIsGivenLater() {
        // More than a router saves, so that no list has room by chance.
        List<RouterInfo> dead = Stream.generate(() ->
                        RouterInfo.introduction(Seed.generate(network.random), network.newSubnet(), network.crypto))
                .limit(Listing.MAX_CARDS)
                .toList();
        Machine relay = network.join(dead);
        Machine server = network.join(dead);
        server.becomeHiddenServer();
        network.run(30_000);
        for (Machine stranded : List.of(relay, server)) {
            assertThat(stranded.router().status().ready()).isFalse();
            stranded.router().introduce(everyCard());
        }
        network.runUntil(() ->
                relay.router().status().ready() && server.router().status().ready());
    }

    private Machine source() {
        Machine source = network.join(everyCard());
        source.becomeClient();
        pin(source, old);
        return source;
    }

    private Machine sourceWithClockOffBy(long millis) {
        Machine source = network.join(everyCard());
        source.stepWallClock(millis);
        source.becomeClient();
        pin(source, old);
        source.hostUnpublished();
        return source;
    }

    private List<RouterInfo> everyCard() {
        return listed().map(Machine::introduction).toList();
    }

    private Stream<Machine> listed() {
        return Stream.concat(network.floodfills.stream(), network.relays.stream());
    }

    private void pin(Machine machine, NetworkFile file) {
        machine.router().networkFile().pin(file, stored::add);
    }

    private static NetworkFile held(Machine machine) {
        return requireNonNull(machine.router().networkFile().file());
    }

    private static long bytesTo(Machine machine, List<VirtualNetwork.Packet> packets) {
        return packets.stream()
                .filter(packet -> packet.to().equals(machine.endpoint))
                .mapToLong(packet -> packet.bytes().length)
                .sum();
    }
}
