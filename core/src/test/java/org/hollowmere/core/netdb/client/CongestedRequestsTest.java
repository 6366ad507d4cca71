package org.hollowmere.core.netdb.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.record.DailyKeys;
import org.hollowmere.core.router.App;
import org.hollowmere.core.router.Intruder;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.tunnel.cell.Nack;
import org.hollowmere.core.tunnel.client.CongestionState;
import org.hollowmere.core.tunnel.client.Tunnel;
import org.hollowmere.core.tunnel.client.Tunnels;
import org.junit.jupiter.api.Test;

/** What a destination asks of floodfills while its tunnels have queues. */
class CongestedRequestsTest {
    private final VirtualNetwork network = new VirtualNetwork(22, 12);
    private final App app = network.relays.getFirst().host();
    private final Intruder owner = new Intruder(network);
    private final CongestionState load = new CongestionState(owner.env.timers());
    private final Map<Object, Integer> bytesPosted = new HashMap<>();
    private boolean jammed;
    private int rounds;

    /** The application's tunnels, but they carry nothing, and are as congested as the test says. */
    private final Tunnels tunnels = proxy(Tunnels.class, (_, method, arguments) -> switch (method.getName()) {
        case "load" -> load;
        case "outbound" -> app.tunnels().outbound().stream().map(this::observed).toList();
        default -> method.invoke(app.tunnels(), arguments);
    });

    private final TunnelRpcClient tunnelRpc = new TunnelRpcClient(owner.env, tunnels, Disclosures.Public.ADDRESS);

    /** A lookup is what ends the resends to a restarted peer's old leases. */
    @Test
    void aReportedQueueDoesNotRationTheAsksOfLookups() {
        load.setQueueDelays(300, 300, 300, 300);

        assertThat(IntStream.range(0, 60)).allMatch(_ -> tunnelRpc.mayLookUp());
    }

    @Test
    void aPublicationSendsOnlyAFewRequestsIntoJammedTunnels() {
        jammed = true;
        startPublishing();
        network.run(500);
        assertThat(bytesPosted).hasSize(3);
    }

    @Test
    void amongQueuesAnUnansweredPublicationIsRepeatedHardlyMoreOftenThanItIsRenewed() {
        load.setQueueDelays(300, 300, 300, 300);
        startPublishing();
        network.run(10 * Publisher.RENEW_EVERY_MILLIS);
        assertThat(rounds).isBetween(10, 13);
    }

    private void startPublishing() {
        var subject = new Publisher.Subject(
                app.keys, app.destination().address(), 1, () -> app.leaseSet().preKey(), tunnels);
        new Publisher(
                        owner.env,
                        network.relays.getFirst().netDb().floodfills(),
                        tunnelRpc,
                        subject,
                        new LookupObserver() {},
                        proxy(
                                Publisher.Listener.class,
                                (_, method, _) -> method.getName().equals("onRenewals") ? rounds++ : null))
                .onTunnelsChanged();
    }

    /** Their requests for it would be lost too, and the leases that they hold may be dead. */
    @Test
    void whenEveryReplicaIsSuspectedAQuorumIsSentTheNewVersionUnasked() {
        Publication publication = publication();
        LeaseSet old = app.leaseSet();
        publication.renew(old, null);
        for (Machine replica : network.floodfills)
            publication.onNack(replica.contact().id().revealPrefix(), Nack.UNREACHABLE);
        bytesPosted.clear();

        publication.renew(
                new LeaseSet(old.version() + 1, old.incarnation(), old.startedBy(), old.preKey(), old.leases()), null);
        assertThat(bytesPosted.values())
                .filteredOn(bytes -> bytes > old.preKey().kemPublic().length)
                .hasSize(3);
    }

    @Test
    void aReplicaThatCannotBeDialledGetsNoRenewalsBetweenTheUsualOnes() {
        Publication publication = publication();
        publication.renew(app.leaseSet(), null);
        Contact dead = app.replicas.iterator().next().withoutZeroRttKey();
        publication.onNack(dead.id().revealPrefix(), Nack.UNREACHABLE);
        assertThat(bytesPosted).containsKey(dead);
        bytesPosted.clear();

        publication.renew(app.leaseSet(), null);
        assertThat(bytesPosted).isNotEmpty().doesNotContainKey(dead);
        network.run(2 * Publisher.RENEW_EVERY_MILLIS);
        publication.renew(app.leaseSet(), null);
        assertThat(bytesPosted).containsKey(dead);
    }

    private Publication publication() {
        return new Publication(
                owner.env,
                network.relays.getFirst().netDb().floodfills(),
                tunnelRpc,
                new LookupObserver() {},
                proxy(Publication.Listener.class, (_, _, _) -> null),
                app.keys,
                DailyKeys.of(network.crypto, app.destination().address(), DailyKeys.day(owner.now())));
    }

    private Tunnel.Outbound observed(Tunnel.Outbound real) {
        return proxy(Tunnel.Outbound.class, (_, method, arguments) -> switch (method.getName()) {
            case "isJammed" -> jammed;
            case "post" -> bytesPosted.merge(arguments[0], ((byte[]) arguments[1]).length, Integer::sum);
            default -> method.invoke(real, arguments);
        });
    }

    private static <T> T proxy(Class<T> type, InvocationHandler handler) {
        return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
    }
}
