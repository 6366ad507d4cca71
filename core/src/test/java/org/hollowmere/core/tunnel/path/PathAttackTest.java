package org.hollowmere.core.tunnel.path;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.router.Intruder;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.cell.RateClass;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The figures of docs/threats/relays.md on who gets into tunnels. The shipped {@link GuardSet} and {@link PathSelector} make
 * every choice, but no packet is sent: an attacker who knows each whole path decides whether it gets built.
 */
@Tag("slow")
class PathAttackTest {
    /** Routers for each figure. The document's are from more: {@code -Dvictims=10000}. */
    private static final int VICTIMS = Integer.getInteger("victims", 600);

    private static final int RELAYS_KNOWN = 100;
    /** One destination's: four at a time, each replaced after about eight and a half minutes. */
    private static final int TUNNELS = 4;

    private static final long BUILD_EVERY_MILLIS = 510_000 / TUNNELS;
    private static final int BUILDS = 56;
    private static final int HOSTILE_PORT = 666;

    private enum Tactic {
        WAITS,
        LIES_ABOUT_CAPACITY,
        FAILS_OTHER_PATHS,
        DOES_BOTH
    }

    private final Crypto crypto = new SodiumCrypto();
    private final SplittableRandom random = new SplittableRandom(Seeds.of(1));
    private final Intruder bystander = new Intruder(new VirtualNetwork(0, 0));

    private RateClass rateClass = RateClass.CHAT;
    private PathPolicy policy = PathPolicy.LISTED;

    /** Shares: of tunnels, and of routers. */
    private static final class Tally {
        double guardHeld;
        double middleHeld;
        double farEndHeld;
        double bothEndsHeld;
        double everExposed;
        double everExposedWithoutGuards;
    }

    @Test
    void lyingAndFailingPathsDoNotDoubleAnAttackersShare() {
        System.out.println(
                "share tactic                guard far-end both-ends | first hop within 2 h, without guards");
        for (double share : new double[] {0.01, 0.05, 0.2}) {
            for (Tactic tactic : Tactic.values()) {
                Tally tally = measure(share, tactic);
                System.out.printf(
                        "%4.0f%% %-20s %5.2f%% %6.2f%% %8.3f%% | %5.1f%% %5.1f%%%n",
                        100 * share,
                        tactic,
                        100 * tally.guardHeld,
                        100 * tally.farEndHeld,
                        100 * tally.bothEndsHeld,
                        100 * tally.everExposed,
                        100 * tally.everExposedWithoutGuards);
                // Small shares give too few hits to judge, from so few victims.
                if (share < 0.2) continue;
                assertThat(tally.guardHeld).isLessThan(2 * share);
                assertThat(tally.farEndHeld).isLessThan(2 * share);
                assertThat(tally.bothEndsHeld).isLessThan(2 * share * share);
                assertThat(tally.everExposed).isLessThan(0.85 * tally.everExposedWithoutGuards);
            }
        }
    }

    /** A liar who keeps its tunnels working cannot be told from one who really has such lines. */
    @ParameterizedTest
    @CsvSource({"CHAT, true, 1.5, 2", "BUSY, true, 1.5, 2", "CHAT, false, 0.9, 1.1", "BUSY, false, 1.2, 1.4"})
    void wideLinesGainMiddleHopsOnlyFromRoutersWhoseAddressIsPublic(
            RateClass size, boolean listed, double least, double most) {
        rateClass = size;
        if (!listed)
            policy = new PathPolicy(
                    policy.maxGuards(), policy.guards(), new PathPolicy.Exposure(Set.of(), List::of, List::of, null));
        double share = 0.2;
        Tally lying = measure(share, Tactic.LIES_ABOUT_CAPACITY);
        System.out.printf(
                "%s, listed %b: middle %.1f%%, far end %.1f%%, both ends %.1f%%, or %.1f%% if it also fails paths%n",
                size,
                listed,
                100 * lying.middleHeld,
                100 * lying.farEndHeld,
                100 * lying.bothEndsHeld,
                100 * measure(share, Tactic.DOES_BOTH).bothEndsHeld);
        assertThat(lying.middleHeld).isBetween(least * share, most * share);
        assertThat(lying.bothEndsHeld).isLessThan(2 * share * share);
    }

    private Tally measure(double share, Tactic tactic) {
        var tally = new Tally();
        for (int victim = 0; victim < VICTIMS; victim++) live(share, tactic, tally);
        return tally;
    }

    /** Two hours of one router. */
    private void live(double share, Tactic tactic, Tally tally) {
        var timers = new Timers(0);
        var env = new Environment(crypto, random, timers, bystander);
        var reputation = new Reputation(timers);
        List<RelayList.Entry> known = relays(share, tactic);
        var selector = new PathSelector(random, Internet.PUBLIC, () -> known, reputation, policy);
        var guards = new GuardSet(env, bystander.links, selector);
        var serving = new ArrayDeque<Guard>();
        boolean exposed = false;
        boolean exposedWithoutGuards = false;
        for (int built = 0; built < BUILDS; built++) {
            timers.advance(built * BUILD_EVERY_MILLIS);
            if (serving.size() == TUNNELS) serving.remove();
            Guard guard;
            List<Contact> path;
            boolean works;
            do {
                guard = requireNonNull(guards.choose(rateClass, 2, relay -> load(serving, relay)));
                path = requireNonNull(selector.pathFrom(guard, rateClass, relays(share, tactic), (_, _) -> 1));
                exposed |= isHostile(guard.contact());
                // The middle hop is drawn afresh each time, as a first hop would be.
                exposedWithoutGuards |= isHostile(path.get(1));
                works = (tactic != Tactic.FAILS_OTHER_PATHS && tactic != Tactic.DOES_BOTH)
                        || holdsBothEnds(path)
                        || path.stream().noneMatch(PathAttackTest::isHostile);
                guard.onBuildEnded(works, List.of());
                // Silence gets a guard rested, so a hostile one makes excuses, and its friends are silent.
                if (works) guard.onTunnelWorked();
                else if (!isHostile(guard.contact())) guard.onTunnelCarriedNothing();
            } while (!works);
            serving.add(guard);

            double each = 1.0 / BUILDS / VICTIMS;
            if (isHostile(path.getFirst())) tally.guardHeld += each;
            if (isHostile(path.get(1))) tally.middleHeld += each;
            if (isHostile(path.getLast())) tally.farEndHeld += each;
            if (holdsBothEnds(path)) tally.bothEndsHeld += each;
        }
        if (exposed) tally.everExposed += 1.0 / VICTIMS;
        if (exposedWithoutGuards) tally.everExposedWithoutGuards += 1.0 / VICTIMS;
    }

    /**
     * The lines of scenarios/everyday.json. The attacker's are like anyone's, so it has {@code share} of the capacity.
     */
    private List<RelayList.Entry> relays(double share, Tactic tactic) {
        boolean lies = tactic == Tactic.LIES_ABOUT_CAPACITY || tactic == Tactic.DOES_BOTH;
        var relays = new ArrayList<RelayList.Entry>();
        while (relays.size() < RELAYS_KNOWN) {
            boolean hostile = random.nextDouble() < share;
            int upKbit = random.nextInt(49) < 19 ? 100_000 : 8_000;
            var contact = new Contact(
                    new RouterId(Bytes.random(random, Crypto.KEY)),
                    Endpoint.ipv4(random.nextInt(), hostile ? HOSTILE_PORT : 7117),
                    null);
            relays.add(new RelayList.Entry(contact, hostile && lies ? Integer.MAX_VALUE : upKbit));
        }
        return relays;
    }

    private static double load(ArrayDeque<Guard> serving, Contact relay) {
        return (double)
                serving.stream().filter(guard -> guard.contact().equals(relay)).count();
    }

    private static boolean holdsBothEnds(List<Contact> path) {
        return isHostile(path.getFirst()) && isHostile(path.getLast());
    }

    private static boolean isHostile(Contact relay) {
        return relay.endpoint().port() == HOSTILE_PORT;
    }
}
