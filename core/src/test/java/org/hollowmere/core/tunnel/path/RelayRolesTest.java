package org.hollowmere.core.tunnel.path;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.path.RelayList.Entry;
import org.hollowmere.core.tunnel.path.RelayRoles.Role;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class RelayRolesTest {
    private final Random random = new Random(Seeds.of(1));
    private final Timers timers = new Timers(0);
    private final Reputation reputation = new Reputation(timers);

    @Test
    void whicheverHalfOfTwelveDiesNoSurvivorIsAGuardToOneRouterAndAFarEndToAnother() {
        List<Entry> all = relays(12);
        RelayRoles before = rolesAmong(all);
        for (int alive = 0; alive < 1 << 12; alive++) {
            if (Integer.bitCount(alive) != 6) continue;
            int mask = alive;
            List<Entry> survivors = IntStream.range(0, 12)
                    .filter(i -> (mask >> i & 1) == 1)
                    .mapToObj(all::get)
                    .toList();
            RelayRoles after = rolesAmong(survivors);
            assertThat(having(Role.GUARD, after, survivors))
                    .hasSize(2)
                    .doesNotContainAnyElementsOf(having(Role.FAR_END, before, all));
            assertThat(having(Role.FAR_END, after, survivors))
                    .hasSize(2)
                    .doesNotContainAnyElementsOf(having(Role.GUARD, before, all));
        }
    }

    /** A source calls unless one who saw it start may be a far end, and the host need not have shared its stall. */
    @Test
    void aFarEndStaysPossibleThoughTheLowerHalfOnlySeemsDead() {
        List<Entry> all = relays(12);
        RelayRoles hosts = rolesAmong(all);
        List<Contact> contacts = all.stream().map(Entry::contact).toList();
        for (Contact lower : RelayRoles.unlikelyFarEnds(contacts, 6, Internet.PUBLIC))
            reputation.onUnreachable(lower.id());

        RelayRoles sources = rolesAmong(all);
        assertThat(having(Role.FAR_END, hosts, all))
                .allMatch(farEnd ->
                        sources.mayBeFarEndEvenIfNoneIsDead(farEnd.contact().endpoint()));
        assertThat(having(Role.GUARD, sources, all))
                .noneMatch(guard ->
                        sources.mayBeFarEndEvenIfNoneIsDead(guard.contact().endpoint()));
    }

    @Test
    void sixRoutersThatEachLeaveThemselvesOutStillAgree() {
        List<Entry> all = relays(6);
        var guards = new ArrayList<Entry>();
        var farEnds = new ArrayList<Entry>();
        for (Entry self : all) {
            List<Entry> others =
                    all.stream().filter(relay -> !relay.equals(self)).toList();
            guards.addAll(having(Role.GUARD, rolesAmong(others), others));
            farEnds.addAll(having(Role.FAR_END, rolesAmong(others), others));
        }
        assertThat(guards).hasSize(12).doesNotContainAnyElementsOf(farEnds);
    }

    @Test
    void aRouterThatIsNoRelayKeepsTheRolesOfSixThoughOneRefuses() {
        List<Entry> all = relays(6);
        List<Entry> farEnds = having(Role.FAR_END, rolesAmong(all), all);
        reputation.ban(farEnds.getFirst().contact().id(), 20_000);
        assertThat(having(Role.FAR_END, rolesAmong(all), all)).isEqualTo(farEnds);
    }

    /** Otherwise one router's only gateway can be another's middle hop, and no route joins them. */
    @ParameterizedTest
    @ValueSource(ints = {0, 6})
    void sixRelaysGiveEachOtherTheSameRolesThoughSomeRefuse(int listedButDead) {
        List<Entry> all = relays(6 + listedButDead);
        List<Entry> live = all.subList(0, 6);
        RelayRoles ideal = rolesAmong(live);
        all.subList(6, all.size())
                .forEach(dead -> reputation.onUnreachable(dead.contact().id()));
        timers.advance(1);
        live.subList(0, 3).forEach(busy -> reputation.ban(busy.contact().id(), 20_000));

        for (Entry self : live) {
            var roles = new RelayRoles(Internet.PUBLIC, reputation, null);
            roles.update(new RelayList() {
                @Override
                public List<Entry> candidates() {
                    return all.stream().filter(relay -> !relay.equals(self)).toList();
                }

                @Override
                public Optional<Entry> self() {
                    return Optional.of(self);
                }
            });
            for (Role role : Role.values())
                assertThat(having(role, roles, live)).isEqualTo(having(role, ideal, live));
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"GUARD", "FAR_END"})
    void aRoleThatHasOnlySlowLinesGetsAFastOneFromTheMargin(Role role) {
        List<Entry> alike = relays(6);
        List<Entry> slowed = having(role, rolesAmong(alike), alike);
        List<Entry> all = alike.stream()
                .map(relay -> slowed.contains(relay) ? new Entry(relay.contact(), 1_500) : relay)
                .toList();
        RelayRoles roles = rolesAmong(all);
        assertThat(having(role, roles, all)).extracting(Entry::upKbit).containsExactlyInAnyOrder(1_500, 1_500, 10_000);
        assertThat(having(Role.GUARD, roles, all)).doesNotContainAnyElementsOf(having(Role.FAR_END, roles, all));
    }

    @Test
    void aSlowFarEndAmongThreeLeavesAMiddleHop() {
        List<Entry> alike = relays(3);
        List<Entry> slowed = having(Role.FAR_END, rolesAmong(alike), alike);
        List<Entry> all = alike.stream()
                .map(relay -> slowed.contains(relay) ? new Entry(relay.contact(), 1_000) : relay)
                .toList();
        assertThat(having(Role.MIDDLE, rolesAmong(all), all)).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"3, 0", "4, 2", "5, 2", "6, 0", "30, 0"})
    void onlyAmongFourOrFiveAreFarEndsTheLastResortForMiddleHops(int subnets, int lastResorts) {
        List<Entry> all = relays(subnets);
        RelayRoles roles = rolesAmong(all);
        assertThat(having(Role.MIDDLE, roles, all))
                .filteredOn(relay -> roles.allow(relay.contact(), Role.FAR_END))
                .hasSize(lastResorts)
                .allMatch(relay -> roles.isLastResort(relay.contact(), Role.MIDDLE));
    }

    @Test
    void inALargeNetworkRolesDoNotDependOnWhichRelaysAreKnown() {
        List<Entry> all = new ArrayList<>(relays(2_000));
        List<Entry> farEnds = having(Role.FAR_END, rolesAmong(all), all);
        assertThat(farEnds).hasSizeBetween(607, 727);
        for (int router = 0; router < 50; router++) {
            Collections.shuffle(all, random);
            RelayRoles roles = rolesAmong(all.subList(0, 100));
            assertThat(having(Role.FAR_END, roles, all)).hasSameSizeAs(farEnds);
            assertThat(having(Role.GUARD, roles, all)).hasSize(all.size() - farEnds.size());
        }
    }

    @Test
    void relaysThatCarryNothingLoseTheirRoleToOthers() {
        List<Entry> all = relays(9);
        List<Entry> silent = having(Role.FAR_END, rolesAmong(all), all);
        for (int tunnel = 0; tunnel < 2; tunnel++) {
            silent.forEach(relay -> reputation.onCarriedNothing(relay.contact().id()));
        }
        assertThat(having(Role.FAR_END, rolesAmong(all), all)).hasSize(silent.size() + 2);
    }

    @Test
    void failuresEverywhereLeaveHalfOfTheRelaysCounted() {
        List<Entry> all = relays(12);
        all.forEach(relay -> reputation.ban(relay.contact().id(), 60_000));
        RelayRoles roles = rolesAmong(all);
        assertThat(having(Role.GUARD, roles, all)).hasSizeBetween(2, 8);
        assertThat(having(Role.FAR_END, roles, all)).hasSizeBetween(2, 8);
    }

    /** A message waits 45 s, and among six routers it may need the one that has restarted. */
    @Test
    void aRelayThatFailsOnceSoonCountsAgainButNotOneThatKeepsFailing() {
        RouterId relay = relays(1).getFirst().contact().id();
        for (int tunnel = 0; tunnel < 4; tunnel++) reputation.onUnreachable(relay);
        timers.advance(20_000);
        assertThat(reputation.isBanned(relay)).isFalse();
        reputation.onUnreachable(relay);
        timers.advance(40_000);
        assertThat(reputation.isBanned(relay)).isTrue();
    }

    @Test
    void expectingReturnsCostsNoGuardWhileAllRelaysWorkHoweverSlowTheLowestAre() {
        for (int count = 3; count <= 30; count++) {
            List<Contact> lowestFirst = RelayRoles.unlikelyFarEnds(
                    relays(count).stream().map(Entry::contact).toList(), count, Internet.PUBLIC);
            for (int slow = 0; slow < count; slow++) {
                List<Contact> slowOnes = lowestFirst.subList(0, slow);
                List<Entry> all = lowestFirst.stream()
                        .map(relay -> new Entry(relay, slowOnes.contains(relay) ? 300 : 10_000))
                        .toList();
                var roles = new RelayRoles(Internet.PUBLIC, reputation, lowestFirst);
                roles.update(() -> all);

                assertThat(having(Role.GUARD, roles, all))
                        .noneMatch(guard -> roles.mayBeFarEndIfAllReturn(guard.contact()));
            }
        }
    }

    private RelayRoles rolesAmong(List<Entry> relays) {
        var roles = new RelayRoles(Internet.PUBLIC, reputation, null);
        roles.update(() -> relays);
        return roles;
    }

    private static List<Entry> having(Role role, RelayRoles roles, List<Entry> relays) {
        return relays.stream()
                .filter(relay -> roles.allow(relay.contact(), role))
                .toList();
    }

    private List<Entry> relays(int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> new Contact(
                        new RouterId(Bytes.random(random, 32)), Endpoint.ipv4((0x2000 + i) << 16 | 1, 7117), null))
                .map(contact -> new Entry(contact, 10_000))
                .toList();
    }
}
