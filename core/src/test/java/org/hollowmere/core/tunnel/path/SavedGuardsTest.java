package org.hollowmere.core.tunnel.path;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.router.Intruder;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.tunnel.cell.RateClass;
import org.hollowmere.core.tunnel.cell.TunnelFrame;
import org.hollowmere.core.wire.Internet;
import org.junit.jupiter.api.Test;

/** The limits on changing guards hold across restarts, in both directions. */
class SavedGuardsTest {
    private static final long DAY = 86_400_000;

    private final VirtualNetwork network = new VirtualNetwork(1, 0);
    private final Machine live = network.floodfills.getFirst();
    private final Intruder owner = new Intruder(network);
    private final List<RelayList.Entry> relays = Stream.generate(() -> new Intruder(network))
            .limit(100)
            .map(relay -> new RelayList.Entry(contactOf(relay), 8_000))
            .toList();
    private final PathSelector selector = new PathSelector(
            owner.env.random(), Internet.PUBLIC, () -> relays, new Reputation(owner.env.timers()), PathPolicy.LISTED);

    @Test
    void restartsDoNotRenewTheEarlyExchanges() {
        relays.forEach(relay -> network.evict(relay.contact().endpoint()));
        hearAnotherRouter();
        SavedGuards saved = downFor(1_000);
        List<Contact> before = saved.contacts();
        var drawn = new HashSet<Contact>();
        for (int run = 0; run < 10; run++) {
            GuardSet guards = restore(saved);
            for (int dial = 0; dial < 10; dial++)
                fail(guards, requireNonNull(guards.choose(RateClass.CHAT, 2, _ -> 0)));
            saved = guards.saved();
            drawn.addAll(saved.contacts());
        }
        assertThat(drawn).filteredOn(guard -> !before.contains(guard)).hasSizeBetween(4, 8);
    }

    @Test
    void aRouterThatHearsNobodyKeepsItsGuards() {
        SavedGuards saved = downFor(1_000);
        GuardSet guards = restore(saved);
        guards.choose(RateClass.CHAT, 2, _ -> 0);
        assertThat(guards.saved().contacts()).isEqualTo(saved.contacts());
    }

    @Test
    void aGuardThatHasBeenDownForDaysLeavesOnceItFailsWhileOthersAnswer() {
        relays.forEach(relay -> network.evict(relay.contact().endpoint()));
        GuardSet guards = restore(downFor(4 * DAY));
        fail(guards, requireNonNull(guards.any()));
        assertThat(guards.saved().sample()).hasSize(24);

        hearAnotherRouter();
        fail(guards, requireNonNull(guards.any()));
        assertThat(guards.saved().sample()).hasSize(23);
    }

    @Test
    void aGuardThatWasSavedAsDownHasItsPlaceBackIfItAnswers() {
        GuardSet guards = restore(downFor(4 * DAY));
        network.run(1_000);
        assertThat(guards.saved().sample()).hasSize(24).allMatch(guard -> guard.downSince() == SavedGuards.NOT);
    }

    private SavedGuards downFor(long millis) {
        return new SavedGuards(
                relays.stream()
                        .limit(24)
                        .map(relay -> new SavedGuards.Member(relay, owner.now() - millis, SavedGuards.NOT, 0))
                        .toList(),
                0);
    }

    private GuardSet restore(SavedGuards saved) {
        var guards = new GuardSet(owner.env, owner.links, selector);
        guards.restore(saved);
        return guards;
    }

    private void hearAnotherRouter() {
        owner.dial(live).send(TunnelFrame.bare(TunnelFrame.KEEPALIVE, 0));
        network.run(500);
    }

    private Contact contactOf(Intruder relay) {
        return RouterInfo.introduction(relay.seed, relay.endpoint, network.crypto)
                .contact();
    }

    private static void fail(GuardSet guards, Guard guard) {
        Link link = guard.link();
        if (link != null) guards.onFailed(link);
    }
}
