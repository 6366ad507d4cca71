package org.hollowmere.core.tunnel.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.router.App;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.tunnel.cell.Notice;
import org.hollowmere.core.tunnel.relay.Relay;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A destination that has tunnels yields to loaded relays. One that has none must not, or promise 4 could not hold. */
@Tag("slow")
class RefusedBuildsTest {
    /** Six relays, since among more a refusal changes roles, and tunnels are replaced for that. */
    private final VirtualNetwork network = new VirtualNetwork(4, 2, 100_000, FloodfillPolicy.IF_NEEDED);

    private final Machine owner = network.relays.getFirst();
    private final List<Machine> others = Stream.concat(
                    network.floodfills.stream(), network.relays.stream().skip(1))
            .toList();

    @Test
    void aDestinationWithNoTunnelsUsesRelaysThatAreSheddingLoad() throws Exception {
        allShedLoad();
        long start = network.now();
        owner.host();

        assertThat(network.now() - start).isLessThan(3_000);
    }

    @Test
    void aDestinationWithTunnelsTakesSheddingForARefusal() throws Exception {
        App app = owner.host();
        network.run(30_000);
        allShedLoad();
        long built = builds("built");
        long refused = builds("refused");

        ((TunnelPool) app.tunnels()).keepSpares(3);
        network.run(5_000);

        assertThat(builds("built")).isEqualTo(built);
        assertThat(builds("refused")).isGreaterThan(refused);
    }

    /** Each swap would withdraw the leases that senders have just looked up. */
    @Test
    void aTunnelThatIsAskedToLeaveIsNotSwappedForAnotherThroughARelayThatSheds() throws Exception {
        App app = owner.host();
        network.run(30_000);
        List<Tunnel.Inbound> before = app.tunnels().inbound();
        allShedLoad();
        for (Machine machine : others) {
            Object relay = field(machine.router(), "relay").get(machine.router());
            Method askToLeave = relay.getClass().getDeclaredMethod("askToLeave");
            askToLeave.setAccessible(true);
            askToLeave.invoke(relay);
        }
        long built = builds("built");
        network.run(10_000);

        assertThat(builds("built")).isEqualTo(built);
        assertThat(before).allMatch(Tunnel::isInService);
    }

    /** Its request to leave goes out while the build is under way, when the owner cannot yet read it. */
    @Test
    void aHopThatBeginsToShedDuringABuildSaysSoInItsAnswer() throws Exception {
        App app = owner.host();
        network.run(30_000);
        int paths = app.paths.size();
        long refused = builds("refused");
        ((OwnedTunnel) app.tunnels().outbound().getFirst()).onRolesChanged();
        network.runUntil(() -> app.paths.size() > paths);
        Machine guard = machineOf(app.paths.getLast().getFirst());
        Relay relay = relayOf(guard);
        int tunnels = relay.tunnelCount();
        network.runUntil(() -> relay.tunnelCount() > tunnels);

        shedLoad(guard);
        network.run(500);

        assertThat(builds("refused")).isGreaterThan(refused);
    }

    /** Or every window would shrink and every timeout grow, for queues that the replacements will not have. */
    @Test
    void theQueuesOfRelaysThatShedCountAsWidespreadOnlyAfterSeveralRefusals() throws Exception {
        var pool = (TunnelPool) owner.host().tunnels();
        network.run(30_000);
        allShedLoad();
        long refused = builds("refused");
        pool.load().onOverdue();
        tellOneEachWay(pool, new Notice(Notice.Kind.LEAVING));

        network.runUntil(() -> builds("refused") > refused);
        tellOneEachWay(pool, Notice.congested(300));
        assertThat(pool.load().isCongested()).isFalse();

        network.run(5_000);
        tellOneEachWay(pool, Notice.congested(300));
        assertThat(pool.load().isCongested()).isTrue();
    }

    /** One gateway may be a middle hop of the peer, which then has no way to answer. */
    @Test
    void aDestinationThatFindsNoBetterTakesASecondTunnelThroughARelayThatSheds() throws Exception {
        var pool = (TunnelPool) owner.host().tunnels();
        network.run(30_000);
        allShedLoad();
        while (pool.count(true) > 1) ((OwnedTunnel) pool.inbound().getFirst()).onLost();
        network.run(15_000);

        assertThat(pool.count(true)).isGreaterThanOrEqualTo(2);
    }

    @Test
    void aLongPauseAfterRefusalsEndsWithTheLastTunnel() {
        App app = owner.host();
        network.run(30_000);
        ((TunnelPool) app.tunnels()).keepSpares(3);
        assertThat(longestPauseWhileAllRefuse(app, 60)).isGreaterThan(8);

        others.forEach(Machine::restart);
        longestPauseWhileAllRefuse(app, 10);
        assertThat(app.tunnels().outbound()).isEmpty();
        assertThat(longestPauseWhileAllRefuse(app, 30)).isLessThanOrEqualTo(3);
    }

    /** Every message and lookup depends on that one, and no other can show whether it works. */
    @Test
    void aDestinationWithOneTunnelMakesNoLongPause() {
        App app = owner.host();
        network.run(30_000);
        var pool = (TunnelPool) app.tunnels();
        longestPauseWhileAllRefuse(app, 3);
        while (pool.count(true) > 1) ((OwnedTunnel) pool.inbound().getFirst()).onLost();

        assertThat(longestPauseWhileAllRefuse(app, 60)).isLessThanOrEqualTo(3);
    }

    /** In whole seconds without a new build. */
    private int longestPauseWhileAllRefuse(App app, int seconds) {
        int longest = 0;
        for (int second = 0, pause = 0; second < seconds; second++) {
            int before = app.paths.size();
            others.forEach(relay -> relay.router().reportLag(10_000));
            network.run(1_000);
            pause = app.paths.size() == before ? pause + 1 : 0;
            longest = Math.max(longest, pause);
        }
        return longest;
    }

    private long builds(String result) {
        return owner.router().status().counters().getOrDefault("own_builds_" + result, 0L);
    }

    /** Only a relay far narrower than most ever sheds load, so no real load could make all of them do it. */
    private void allShedLoad() throws ReflectiveOperationException {
        for (Machine machine : others) shedLoad(machine);
    }

    private static void shedLoad(Machine machine) throws ReflectiveOperationException {
        Object shedder = field(relayOf(machine), "shedder").get(relayOf(machine));
        field(shedder, "shedUntil").set(shedder, Long.MAX_VALUE);
    }

    private static Relay relayOf(Machine machine) throws ReflectiveOperationException {
        return (Relay) field(machine.router(), "relay").get(machine.router());
    }

    private Machine machineOf(Contact relay) {
        return others.stream()
                .filter(machine -> machine.endpoint.equals(relay.endpoint()))
                .findFirst()
                .orElseThrow();
    }

    private static void tellOneEachWay(TunnelPool pool, Notice notice) {
        Stream.<Tunnel>of(pool.inbound().getLast(), pool.outbound().getLast())
                .map(OwnedTunnel.class::cast)
                .forEach(tunnel -> tunnel.onNotice(notice, tunnel.circuit.hops.getLast()));
    }

    private static Field field(Object owner, String name) throws NoSuchFieldException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
