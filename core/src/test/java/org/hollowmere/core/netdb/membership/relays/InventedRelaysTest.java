package org.hollowmere.core.netdb.membership.relays;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.LyingFloodfill;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.membership.MembershipSync;
import org.hollowmere.core.netdb.membership.Registrars;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.router.App;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Floodfills list relays that do not exist, at positions that would leave their accomplice the only real guard. */
@Tag("slow")
class InventedRelaysTest {
    private static final int HONEST = 12;

    private final VirtualNetwork network = new VirtualNetwork(4, HONEST - 4, 100_000, FloodfillPolicy.IF_NEEDED);
    private final long lowestHonest = Stream.concat(network.floodfills.stream(), network.relays.stream())
            .mapToLong(machine -> position(machine.endpoint))
            .min()
            .orElseThrow();

    /** Two liars can get a few drawn. Those then claim no capacity, so that the accomplice's tunnels are built. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void theyMoveNeitherTheRolesNorTheSizeOfTheNetwork(int liarCount) {
        List<LyingFloodfill> liars = Stream.generate(() -> new LyingFloodfill(network, network.newSubnet()))
                .limit(liarCount)
                .toList();
        liars.forEach(liar -> network.floodfills.forEach(liar::announceTo));
        Machine accomplice =
                network.join(network.bootstrap(), lowSubnets().findFirst().orElseThrow());
        network.run(40_000);
        FloodfillTable table = network.floodfills.getFirst().netDb().floodfills();
        List<RouterInfo> invented = lowSubnets()
                .skip(1)
                .filter(at ->
                        Registrars.mayList(table, liars.getFirst().routerInfo.contact(), table.subnet(at)))
                .limit(MembershipSync.MAX_RELAYS)
                .map(at -> liars.getFirst().invent(at, false, liarCount == 1 ? 100_000 : 1))
                .toList();
        for (LyingFloodfill liar : liars) {
            liar.relays = invented;
            liar.floodfills = _ -> table.all();
        }

        var guards = new ArrayList<Contact>();
        for (int visit = 0; visit < 6; visit++) {
            Machine source = network.join(network.bootstrap());
            App app = source.hostUnpublished();
            app.paths.forEach(path -> guards.add(path.getFirst().withoutZeroRttKey()));
            assertThat(((RelaySample) source.netDb().relays()).listed()).containsAll(invented);
            assertThat(source.router().status().knownRelays()).isLessThan(2 * HONEST);
            network.evict(source.endpoint);
        }
        if (liarCount == 1)
            assertThat(guards)
                    .doesNotContainAnyElementsOf(
                            invented.stream().map(RouterInfo::contact).toList());
        assertThat(guards).filteredOn(accomplice.contact()::equals).hasSizeLessThan(guards.size() / 2);
    }

    /** With neighbouring positions they are all three registrars of what they invent, so nobody contradicts them. */
    @Test
    void norDoThoseOnWhichThreeRegistrarsAgree() {
        long near = LyingFloodfill.PLACES.subnet(network.newSubnet());
        List<LyingFloodfill> liars = vacantSubnets()
                .sorted(Comparator.comparing(at -> LyingFloodfill.PLACES.subnet(at) ^ near, Long::compareUnsigned))
                .limit(3)
                .map(at -> new LyingFloodfill(network, at))
                .toList();
        liars.forEach(liar -> network.floodfills.forEach(liar::announceTo));
        network.run(40_000);
        FloodfillTable table = network.floodfills.getFirst().netDb().floodfills();
        List<RouterInfo> gang = liars.stream().map(liar -> liar.routerInfo).toList();
        List<RouterInfo> invented = lowSubnets()
                .filter(at ->
                        gang.stream().allMatch(liar -> Registrars.mayList(table, liar.contact(), table.subnet(at))))
                .limit(MembershipSync.MAX_RELAYS)
                .map(at -> liars.getFirst().invent(at, false))
                .toList();
        for (LyingFloodfill liar : liars) {
            liar.relays = invented;
            liar.floodfills = _ -> table.all();
        }

        Machine source = network.join(
                Stream.concat(network.bootstrap().stream(), gang.stream()).toList());
        var sample = (RelaySample) source.netDb().relays();
        for (int step = 0; step < 50; step++) {
            network.run(100);
            assertThat(sample.candidates()).hasSizeLessThanOrEqualTo(table.size() + RelayLists.QUOTA_SLACK);
        }
        assertThat(sample.listed()).containsAll(invented);
        source.hostUnpublished();
    }

    @Test
    void floodfillsThatOneBootstrapPeerInventsNeverEnterTheTable() {
        Machine source = joinByLiars(1, 4);
        for (int step = 0; step < 100; step++) {
            assertThat(source.router().status().knownFloodfills()).isLessThanOrEqualTo(HONEST + 1);
            assertThat(source.router().status().knownRelays()).isLessThanOrEqualTo(HONEST + 1);
            network.run(100);
        }
        assertThat(source.router().status().ready()).isTrue();
    }

    @Test
    void thoseThatTwoAgreeOnDoNotMoveTheSizeOfTheNetwork() {
        Machine source = joinByLiars(2, 1);
        network.runUntil(() -> source.router().status().knownFloodfills() > HONEST + 4);
        for (int step = 0; step < 50; step++) {
            assertThat(source.router().status().knownRelays()).isLessThanOrEqualTo(HONEST + 1);
            network.run(100);
        }
    }

    private Machine joinByLiars(int liarCount, int honestCards) {
        List<LyingFloodfill> liars = Stream.generate(() -> new LyingFloodfill(network, network.newSubnet()))
                .limit(liarCount)
                .toList();
        List<RouterInfo> invented = lowSubnets()
                .limit(120)
                .map(at -> liars.getFirst().invent(at, true, 1))
                .toList();
        liars.forEach(liar -> liar.floodfills = _ -> invented);
        return network.join(Stream.concat(
                        network.bootstrap().stream().limit(honestCards),
                        liars.stream().map(liar -> liar.routerInfo))
                .toList());
    }

    private Stream<Endpoint> lowSubnets() {
        return vacantSubnets().filter(at -> position(at) < lowestHonest);
    }

    private static Stream<Endpoint> vacantSubnets() {
        return IntStream.range(0x3000, 0xdf00)
                .mapToObj(subnet -> Endpoint.ipv4(subnet << 16 | 1, 7117))
                .filter(Internet.PUBLIC::mayDial);
    }

    private static long position(Endpoint at) {
        return Internet.PUBLIC.place(at) & 0xffffffffL;
    }
}
