package org.hollowmere.core.tunnel.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.TorsionKey;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.router.App;
import org.hollowmere.core.router.Intruder;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.tunnel.cell.BuildReply;
import org.hollowmere.core.tunnel.cell.BuildRequest;
import org.hollowmere.core.tunnel.cell.Nack;
import org.hollowmere.core.tunnel.cell.RateClass;
import org.hollowmere.core.tunnel.cell.TunnelFrame;
import org.hollowmere.core.tunnel.path.Guard;
import org.hollowmere.core.tunnel.path.GuardSet;
import org.hollowmere.core.tunnel.path.PathPolicy;
import org.hollowmere.core.tunnel.path.RelayList;
import org.hollowmere.core.tunnel.path.RelayRoles;
import org.hollowmere.core.tunnel.path.SavedGuards;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.junit.jupiter.api.Test;

/** No relay that a stranger can name may leave a router trying the same hopeless build for ever. */
class DeadChoiceTest implements Tunnels.Listener {
    private final VirtualNetwork network = new VirtualNetwork(4, 20);

    @Test
    void aDiskFullOfGuardsThatCannotBeDialledIsHealedAtTheNextStart() {
        Machine victim = network.relays.getFirst();
        victim.restartWithGuards(Stream.generate(this::undialable).limit(24).toList());
        long started = network.now();
        victim.host();
        assertThat(network.now() - started).isLessThan(20_000);
    }

    @Test
    void aGuardThatCannotBeDialledIsNotChosenAgain() {
        var owner = new Intruder(network);
        var circuits =
                new CircuitManager(owner.env, Internet.PUBLIC, owner.links, this::honestRelays, PathPolicy.LISTED);
        Contact bad = Stream.generate(this::undialable)
                .filter(relay -> circuits.roles().allow(relay, RelayRoles.Role.GUARD))
                .findFirst()
                .orElseThrow();
        circuits.restoreGuards(SavedGuards.of(List.of(new RelayList.Entry(bad, 8_000))));
        GuardSet guards = circuits.guards();
        Guard first = requireNonNull(guards.choose(RateClass.CHAT, 2, guard -> guard.equals(bad) ? 0 : 1));
        assertThat(first.link()).isNull();
        for (int second = 0; second < 30; second++) {
            Guard next = guards.choose(RateClass.CHAT, 2, guard -> guard.equals(bad) ? 0 : 1);
            assertThat(next).isNotNull().isNotSameAs(first);
            network.run(1_000);
        }
    }

    @Test
    void aDestinationWhoseOwnListHasOnlyInvalidKeysFallsBackOnTheRouters() {
        var owner = new Intruder(network);
        var circuits =
                new CircuitManager(owner.env, Internet.PUBLIC, owner.links, this::honestRelays, PathPolicy.LISTED);
        var paths = new ArrayList<List<Contact>>();
        var observer = new TunnelObserver() {
            @Override
            public void onBuildStarted(int tunnel, boolean inbound, List<Contact> hops) {
                paths.add(hops);
            }
        };
        List<RelayList.Entry> invalid = Stream.generate(() -> new RelayList.Entry(undialable(), 8_000))
                .limit(21)
                .toList();
        new TunnelPool(circuits.env(), circuits, () -> 100, observer, this).drawFrom(() -> invalid);
        network.run(1_000);
        List<Contact> honest = network.relays.stream().map(Machine::contact).toList();
        assertThat(paths).anyMatch(honest::containsAll);
    }

    /** Or whoever lists such relays could rest one honest guard after another. */
    @Test
    void anInvalidKeyFurtherOnDoesNotCountAgainstTheGuard() {
        var owner = new Intruder(network);
        var circuits =
                new CircuitManager(owner.env, Internet.PUBLIC, owner.links, this::honestRelays, PathPolicy.LISTED);
        circuits.reviewRoles();
        Guard guard = requireNonNull(circuits.guards().choose(RateClass.CHAT, 2, _ -> 0));
        var results = new ArrayList<TunnelObserver.BuildResult>();
        for (int build = 0; build < 5; build++, network.run(100)) {
            List<RelayList.Entry> invalid = Stream.generate(() -> new RelayList.Entry(undialable(), 8_000))
                    .limit(21)
                    .toList();
            circuits.build(
                    guard, false, RateClass.CHAT, invalid, null, (_, _) -> 1, (_, result) -> results.add(result));
        }
        assertThat(results).hasSize(5).doesNotContain(TunnelObserver.BuildResult.BUILT);
        assertThat(circuits.guards().chooseAmong(guard.contact()::equals)).isSameAs(guard);
    }

    @Test
    void guardsThatFailEveryBuildDoNotWinForCarryingNothing() {
        Machine victim = network.relays.getFirst();
        var guards = new ArrayList<Contact>();
        while (guards.size() < 3) guards.add(new FailingGuard(network).contact());
        guards.add(network.relays.getLast().contact());
        victim.restartWithGuards(guards);
        App app = victim.host();
        network.runUntil(() ->
                app.tunnels().outbound().size() >= 2 && app.tunnels().inbound().size() >= 2);
    }

    private Contact undialable() {
        return new Contact(new RouterId(new TorsionKey(network.random, 4).publicKey()), network.newSubnet(), null);
    }

    private List<RelayList.Entry> honestRelays() {
        return network.relays.stream()
                .map(relay -> new RelayList.Entry(relay.contact(), 8_000))
                .toList();
    }

    @Override
    public void onDatagram(byte[] datagram) {}

    @Override
    public void onNack(long target, Nack nack, long waitMillis) {}

    @Override
    public void onTunnelsChanged() {}

    @Override
    public void onRoom() {}

    /** Says of every build that the next hop did not answer. */
    private static final class FailingGuard extends Intruder {
        FailingGuard(VirtualNetwork network) {
            super(network);
        }

        Contact contact() {
            return new Contact(links.id(), endpoint, null);
        }

        @Override
        protected void onFrame(Link link, int type, WireReader body) throws Malformed {
            if (type != TunnelFrame.BUILD) return;
            long id = body.i64();
            BuildRequest request =
                    BuildRequest.open(network.crypto, network.crypto.agreementSecretOf(seed.reveal()), body);
            byte[] answer = new BuildReply.NextUnreachable()
                    .wrap(network.crypto, env.random(), request.key(), new byte[BuildReply.SIZE]);
            link.send(TunnelFrame.start(TunnelFrame.ANSWER, id).bytes(answer).toBytes());
        }
    }
}
