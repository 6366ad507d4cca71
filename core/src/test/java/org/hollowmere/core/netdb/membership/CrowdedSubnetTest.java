package org.hollowmere.core.netdb.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.netdb.LyingFloodfill;
import org.hollowmere.core.netdb.membership.relays.FloodfillPromotion;
import org.hollowmere.core.netdb.record.Replication;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Routers in different /24s of one subnet all get used, and together have the part of one. */
@Tag("slow")
class CrowdedSubnetTest {
    private static final int MEMBERS = 6;

    private final VirtualNetwork network = new VirtualNetwork(Replication.REPLICAS - 1, 8);
    private final Endpoint range = network.newSubnet();
    private final Set<Endpoint> members = new HashSet<>();

    @Test
    void itsFloodfillsDivideOneReplicaOfEachRecord() {
        while (members.size() < MEMBERS) network.startFloodfill(Seed.generate(network.random), nextMember());
        network.run(60_000);

        FloodfillTable table = network.relays.getFirst().netDb().floodfills();
        var used = new ArrayList<Endpoint>();
        network.random.longs(100 * MEMBERS).forEach(key -> {
            List<RouterInfo> replicas = table.closest(key, Replication.REPLICAS);
            assertThat(replicas)
                    .extracting(table::subnet)
                    .hasSize(Replication.REPLICAS)
                    .doesNotHaveDuplicates();
            replicas.forEach(replica -> used.add(replica.contact().endpoint()));
        });
        for (Endpoint member : members)
            assertThat(used).filteredOn(member::equals).hasSizeBetween(60, 140);
    }

    @Test
    void itsRelaysAreAllListedAndCountAsOne() {
        while (members.size() < MEMBERS) network.join(network.bootstrap(), nextMember());
        network.run(30_000);
        Machine newcomer = network.join(network.bootstrap());
        network.run(5_000);

        assertThat(newcomer.netDb().relays().candidates())
                .extracting(relay -> relay.contact().endpoint())
                .containsAll(members);
        assertThat(newcomer.router().status().knownRelays())
                .isEqualTo(network.floodfills.size() + network.relays.size() + 1);
    }

    @ParameterizedTest
    @CsvSource({"11, 1, 1", "8, 2, 0", "1, 60, 14", "4, 60, 54"})
    void promotionCountsSubnetsAndSparesThePromotedTheLoadOfAWholeOne(int subnets, int membersOfEach, int shortage) {
        assertThat(FloodfillPromotion.shortage(crowdedTable(subnets, membersOfEach), 400))
                .isEqualTo(shortage);
    }

    /** Floodfills are not drawn as guards, so the stranger's own relays would be the only ones left. */
    @Test
    void aStrangersFloodfillsCannotHaveAllHonestRelaysPromoted() {
        assertThat(FloodfillPromotion.shortage(crowdedTable(3, 64), 53)).isLessThanOrEqualTo(FloodfillPromotion.WANTED);
    }

    @Test
    void aSliceThatTheyMakeTooLongForOneAnswerIsFetchedInFull() {
        var issuer = new LyingFloodfill(network, range);
        FloodfillTable table = network.floodfills.getFirst().netDb().floodfills();
        List<RouterInfo> crowd = IntStream.range(0x3000, 0x6000)
                .filter(subnet -> table.position(member(subnet, 0)) >>> 61 == 0)
                .limit(10)
                .boxed()
                .flatMap(subnet -> IntStream.range(0, 60).mapToObj(site -> issuer.invent(member(subnet, site), true)))
                .toList();
        for (Machine peer : network.relays) crowd.forEach(peer.netDb().floodfills()::put);

        Machine newcomer =
                network.join(network.relays.stream().map(Machine::introduction).toList());
        network.runUntil(() -> newcomer.router().networkSize() != null);
        assertThat(newcomer.netDb().floodfills().subnetCount()).isEqualTo(network.floodfills.size() + 10);
    }

    private FloodfillTable crowdedTable(int subnets, int membersOfEach) {
        var table = new FloodfillTable(Internet.PUBLIC);
        var issuer = new LyingFloodfill(network, range);
        for (int subnet = 0; subnet < subnets; subnet++) {
            for (int site = 0; site < membersOfEach; site++)
                table.put(issuer.invent(member(0x3000 + subnet, site), true));
        }
        return table;
    }

    private static Endpoint member(int subnet, int site) {
        return Endpoint.ipv4(subnet << 16 | site << 8 | 1, 7117);
    }

    private Endpoint nextMember() {
        Endpoint member = Endpoint.ipv4((int) range.low() + (members.size() << 8), range.port());
        members.add(member);
        return member;
    }
}
