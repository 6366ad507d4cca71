package org.hollowmere.core.tunnel.path;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.router.Intruder;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.cell.RateClass;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class GuardSetTest {
    private static final PathPolicy VISITOR = new PathPolicy(GuardSet.IN_USE, PathPolicy.GuardRule.FIRST_ONLY, null);

    private final Intruder bystander = new Intruder(new VirtualNetwork(0, 0));
    private final Timers timers = new Timers(0);
    private final Environment env =
            new Environment(new SodiumCrypto(), new SplittableRandom(Seeds.of(1)), timers, bystander);
    private final List<RelayList.Entry> relays = new ArrayList<>();
    private PathSelector selector =
            new PathSelector(env.random(), Internet.PUBLIC, () -> relays, new Reputation(timers), PathPolicy.LISTED);
    private GuardSet guards = new GuardSet(env, bystander.links, selector);

    @BeforeEach
    void listRelays() {
        for (int subnet = 0; subnet < 100; subnet++) {
            var contact =
                    new Contact(new RouterId(env.randomKey()), Endpoint.ipv4((0x0b00 + subnet) << 16, 7000), null);
            relays.add(new RelayList.Entry(contact, subnet % 4 == 0 ? 100_000 : 8_000));
        }
    }

    @Test
    void refusalsBringInNoGuardForAVisitor() {
        follow(VISITOR);
        assertThat(triedWhileAllRefuse()).isEqualTo(4);
    }

    @Test
    @ExpectedToFail("journal/bugs/two-guards-become-one.md")
    void theLastTwoUsableGuardsShareTheTunnelsThoughOneHasFailedMore() {
        follow(VISITOR);
        for (int i = 0; i < 2; i++)
            Objects.requireNonNull(guards.choose(RateClass.CHAT, 2, _ -> 0)).backOff(60_000);
        Guard unlucky = Objects.requireNonNull(guards.choose(RateClass.CHAT, 2, _ -> 0));
        for (int i = 0; i < 3; i++) unlucky.onBuildEnded(false, List.of());

        assertThat(guards.choose(RateClass.CHAT, 2, relay -> relay.equals(unlucky.contact()) ? 0 : 3))
                .isSameAs(unlucky);
    }

    @Test
    void refusalsBringInTwoGuardsForAnyOtherRouter() {
        assertThat(triedWhileAllRefuse()).isEqualTo(6);
    }

    @Test
    void loadBringsInOnlyAsManyGuardsAsTheOperatorAllows() {
        for (RateClass rateClass : RateClass.ALL) guards.choose(rateClass, 16, _ -> 0);
        assertThat(guards.saved().sample()).hasSize(4);

        SavedGuards four = guards.saved();
        follow(new PathPolicy(9, PathPolicy.GuardRule.RENEWABLE, null));
        guards.restore(four);
        for (RateClass rateClass : RateClass.ALL) guards.choose(rateClass, 16, _ -> 0);
        assertThat(guards.saved().sample()).hasSize(9);
    }

    @Test
    void aGuardThatHasRefusedEveryBuildForADayGivesUpItsPlace() {
        follow(VISITOR);
        triedWhileAllRefuse();
        GuardSet restarted = restartedADayLater();
        Objects.requireNonNull(restarted.choose(RateClass.CHAT, 2, _ -> 0)).onRefused();
        restarted.choose(RateClass.CHAT, 2, _ -> 0);
        assertThat(restarted.saved().sample()).hasSize(5);
    }

    @Test
    void soDoesOneWhoseTunnelsHaveCarriedNothingForADay() {
        follow(VISITOR);
        Objects.requireNonNull(guards.choose(RateClass.CHAT, 2, _ -> 0)).onTunnelCarriedNothing();
        GuardSet restarted = restartedADayLater();
        for (int tunnel = 0; tunnel < 100; tunnel++) {
            Objects.requireNonNull(restarted.choose(RateClass.CHAT, 2, _ -> 0)).onTunnelCarriedNothing();
        }
        assertThat(restarted.saved().sample()).hasSize(5);
    }

    /** A silent tunnel may be another hop's fault, and a desk is often closed before it has built the next. */
    @Test
    void butNotOneThatHasFailedOnlyTwiceADayApart() {
        follow(VISITOR);
        Guard guard = Objects.requireNonNull(guards.choose(RateClass.CHAT, 2, _ -> 0));
        guard.onTunnelCarriedNothing();
        GuardSet restarted = restartedADayLater();
        Objects.requireNonNull(restarted.chooseAmong(guard.contact()::equals)).onTunnelCarriedNothing();
        restarted.choose(RateClass.CHAT, 2, _ -> 0);
        assertThat(restarted.saved().sample()).hasSize(4);
    }

    @Test
    void silenceBringsInTwoGuardsButNoneForAVisitor() {
        follow(VISITOR);
        assertThat(triedWhileAllAreSilent(guards)).isEqualTo(4);
        follow(PathPolicy.LISTED);
        assertThat(triedWhileAllAreSilent(guards)).isEqualTo(6);
    }

    @Test
    void aReserveCarriesBusyTunnelsIfAllFourAreTooNarrow() {
        guards.restore(fourNarrowGuards());
        assertThat(guards.choose(RateClass.HOT, 16, _ -> 0)).isNull();
        assertThat(guards.choose(RateClass.BUSY, 16, _ -> 0)).isNotNull();
        assertThat(guards.saved().sample()).hasSize(5);
    }

    @Test
    void butNotForAVisitor() {
        follow(VISITOR);
        guards.restore(fourNarrowGuards());
        assertThat(guards.choose(RateClass.BUSY, 16, _ -> 0)).isNull();
    }

    /** The rest of the sample is left from times when guards were down. */
    @Test
    void aPeerWhoRulesOutTheFirstGuardsBringsNoOtherIntoUse() {
        follow(VISITOR);
        guards.restore(SavedGuards.of(possibleGuards().limit(12).toList()));
        List<Contact> first = guards.saved().contacts().subList(0, 4);
        assertThat(guards.chooseAmong(first.getLast()::equals)).isNotNull();
        assertThat(guards.chooseAmong(guard -> !first.contains(guard))).isNull();
    }

    @Test
    void provisionalGuardsThatAllRefuseAreNotWaitedForOnceOthersAreListed() {
        var preferred = new ArrayList<RelayList.Entry>();
        var growing = new RelayList() {
            @Override
            public List<Entry> candidates() {
                return relays;
            }

            @Override
            public List<Entry> guardCandidates() {
                return isProvisional() ? relays : preferred;
            }

            @Override
            public boolean isProvisional() {
                return preferred.isEmpty();
            }
        };
        var young = new GuardSet(
                env,
                bystander.links,
                new PathSelector(env.random(), Internet.PUBLIC, growing, new Reputation(timers), PathPolicy.LISTED));
        for (int build = 0; build < 6; build++) {
            Objects.requireNonNull(young.choose(RateClass.CHAT, 2, _ -> 0)).backOff(20_000);
        }
        List<Contact> full = young.saved().contacts();
        relays.stream().filter(relay -> !full.contains(relay.contact())).forEach(preferred::add);

        assertThat(Objects.requireNonNull(young.choose(RateClass.CHAT, 2, _ -> 0))
                        .contact())
                .isNotIn(full);
    }

    @Test
    void aSecondDrawDropsNoSavedGuard() {
        guards.choose(RateClass.CHAT, 2, _ -> 0);
        SavedGuards saved = guards.saved();
        var withoutThem = new RelayList() {
            @Override
            public List<Entry> candidates() {
                return relays;
            }

            @Override
            public List<Entry> guardCandidates() {
                return relays.stream()
                        .filter(relay -> !saved.contacts().contains(relay.contact()))
                        .toList();
            }
        };
        var restarted = new GuardSet(
                env,
                bystander.links,
                new PathSelector(
                        env.random(), Internet.PUBLIC, withoutThem, new Reputation(timers), PathPolicy.LISTED));
        restarted.restore(saved);
        restarted.dropProvisional();
        assertThat(restarted.saved()).isEqualTo(saved);
    }

    /** A far end that dies in silence is blamed on the guards, and a small network has no others. */
    @Test
    void distrustedGuardsAreForgivenWhenAllOthersAreDown() {
        guards.choose(RateClass.CHAT, 2, _ -> 0);
        relays.clear();
        Guard live = Objects.requireNonNull(guards.any());
        for (int draw = 0; draw < 100; draw++) {
            Guard guard = Objects.requireNonNull(guards.any());
            Link link = guard.equals(live) ? null : guard.link();
            if (link != null) guards.onFailed(link);
        }
        for (int tunnel = 0; tunnel < 3; tunnel++) live.onTunnelCarriedNothing();

        assertThat(guards.choose(RateClass.CHAT, 2, _ -> 0)).isSameAs(live);
    }

    /** On real machines that ran out of CPU, every echo was late, and routers went without a guard for ten minutes. */
    @Test
    void aRouterWhoseEveryTunnelSeemsSilentKeepsItsFirstGuards() {
        for (int tunnel = 0; tunnel < 1_000; tunnel++) {
            Guard guard = guards.choose(RateClass.CHAT, 2, _ -> 0);
            assertThat(guard).isNotNull();
            Objects.requireNonNull(guard).onTunnelCarriedNothing();
        }
        assertThat(guards.saved().sample()).hasSizeLessThan(12);
    }

    @Test
    void aDeskDoesWithTwoGuardsWhileTheOtherLowRelaysAreMissing() {
        List<Contact> lowestFirst = listTwelveAndLoseTheLowest(4);
        guards.choose(RateClass.CHAT, 4, _ -> 0);

        assertThat(guards.first()).containsExactlyInAnyOrderElementsOf(lowestFirst.subList(4, 6));
    }

    @Test
    void butNotWithTwoThatRefuse() {
        listTwelveAndLoseTheLowest(4);
        assertThat(triedWhileAllRefuse()).isEqualTo(3);
    }

    /** They could stop it for good, or fail each path whose far end is not their own. */
    @Test
    void norWithTwoWhoseBuildsKeepFailing() {
        listTwelveAndLoseTheLowest(4);
        for (int build = 0; build < 20; build++) {
            Objects.requireNonNull(guards.choose(RateClass.CHAT, 4, _ -> 0)).onBuildEnded(false, List.of());
        }

        assertThat(guards.first()).hasSize(3);
    }

    @Test
    void norWithOne() {
        listTwelveAndLoseTheLowest(5);
        guards.choose(RateClass.CHAT, 4, _ -> 0);

        assertThat(guards.first()).hasSize(2);
    }

    /** The two are then all that its calls pass through, and it asks nobody else who is alive. */
    @Test
    void cardsOfDeadRelaysDoNotLeaveItOnlyTheLowestTwo() {
        List<Contact> lowestFirst = RelayRoles.unlikelyFarEnds(
                relays.subList(0, 18).stream().map(RelayList.Entry::contact).toList(), 18, Internet.PUBLIC);
        follow(errandKnowing(lowestFirst));
        relays.removeIf(relay -> !lowestFirst.contains(relay.contact())
                || lowestFirst.subList(2, 9).contains(relay.contact()));
        selector.roles().update(() -> relays);
        guards.choose(RateClass.CHAT, 4, _ -> 0);

        assertThat(guards.first()).hasSize(4);
    }

    private List<Contact> listTwelveAndLoseTheLowest(int count) {
        relays.subList(12, relays.size()).clear();
        List<Contact> lowestFirst = RelayRoles.unlikelyFarEnds(
                relays.stream().map(RelayList.Entry::contact).toList(), 12, Internet.PUBLIC);
        follow(errandKnowing(List.of()));
        selector.roles().update(() -> relays);
        relays.removeIf(relay -> lowestFirst.indexOf(relay.contact()) < count);
        selector.roles().update(() -> relays);
        return lowestFirst;
    }

    private void follow(PathPolicy policy) {
        selector = new PathSelector(env.random(), Internet.PUBLIC, () -> relays, new Reputation(timers), policy);
        guards = new GuardSet(env, bystander.links, selector);
    }

    private static PathPolicy errandKnowing(List<Contact> known) {
        var errand = new PathPolicy.Errand(List::of, Set.copyOf(known));
        return new PathPolicy(
                GuardSet.IN_USE,
                PathPolicy.GuardRule.RENEWABLE,
                new PathPolicy.Exposure(Set.of(), List::of, List::of, errand));
    }

    private GuardSet restartedADayLater() {
        List<SavedGuards.Member> dayOld = guards.saved().sample().stream()
                .map(guard -> guard.failingSince() == SavedGuards.NOT
                        ? guard
                        : new SavedGuards.Member(
                                guard.relay(),
                                SavedGuards.NOT,
                                guard.failingSince() - 86_400_000,
                                guard.failedInARow()))
                .toList();
        var restarted = new GuardSet(env, bystander.links, selector);
        restarted.restore(new SavedGuards(dayOld, 0));
        return restarted;
    }

    private SavedGuards fourNarrowGuards() {
        return SavedGuards.of(possibleGuards()
                .limit(4)
                .map(relay -> new RelayList.Entry(relay.contact(), 400))
                .toList());
    }

    private Stream<RelayList.Entry> possibleGuards() {
        return relays.stream().filter(relay -> selector.roles().allow(relay.contact(), RelayRoles.Role.GUARD));
    }

    private static int triedWhileAllAreSilent(GuardSet set) {
        for (int tunnel = 0; tunnel < 1_000; tunnel++) {
            Objects.requireNonNull(set.choose(RateClass.CHAT, 2, _ -> 0)).onTunnelCarriedNothing();
        }
        return set.saved().sample().size();
    }

    private int triedWhileAllRefuse() {
        for (int build = 0; build < 50; build++) {
            guards.choose(RateClass.HOT, 16, _ -> 0);
            Guard guard = Objects.requireNonNull(guards.choose(RateClass.CHAT, 16, _ -> 0));
            guard.onRefused();
            guard.backOff(20_000);
        }
        return guards.saved().sample().size();
    }
}
