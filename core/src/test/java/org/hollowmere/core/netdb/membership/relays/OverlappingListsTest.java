package org.hollowmere.core.netdb.membership.relays;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.netdb.LyingFloodfill;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.membership.MembershipSync;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.time.RestartTimers;
import org.hollowmere.core.tunnel.path.RelayList;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Networks in which the lists of two random floodfills seldom name the same relay. */
@Tag("slow")
class OverlappingListsTest {
    /** The table is too large for its floodfills to be taken as relays, so every candidate needs two lists. */
    @Test
    void amongManyFloodfillsANewcomerFindsRelaysAtOnceAndNeverDrawsAMark() {
        var network = new VirtualNetwork(FloodfillTable.LARGE + 10, 400);
        var spy = new LyingFloodfill(network, network.newSubnet());
        network.floodfills.forEach(spy::announceTo);
        network.run(10_000);
        FloodfillTable table = network.floodfills.getFirst().netDb().floodfills();
        spy.floodfills = _ -> table.all();
        var cards = new ArrayList<>(network.bootstrap().subList(0, 7));
        cards.add(spy.routerInfo);
        for (int visit = 0; visit < 5; visit++) {
            RouterInfo mark = spy.invent(member(spy.endpoint, 1), false);
            spy.relays = List.of(mark);
            Machine source = network.join(cards);
            var sample = (RelaySample) source.netDb().relays();
            network.runUntil(() -> sample.listed().contains(mark));
            for (int step = 0; step < RestartTimers.RELAY_LIST_TIMEOUT / 100; step++) {
                assertThat(sample.candidates()).doesNotContain(mark.asRelay());
                network.run(100);
            }
            assertThat(sample.isWide()).isTrue();
            assertThat(sample.candidates()).hasSizeGreaterThan(25);
            network.evict(source.endpoint);
        }
    }

    /** Each relay registers with four of a subnet's 24 floodfills, and a router keeps one list of each subnet. */
    @Test
    void theListsOfCrowdedSubnetsOfFloodfillsOverlap() {
        var network = new VirtualNetwork(0, 0);
        for (int subnet = 0; subnet < 3; subnet++) {
            Endpoint range = network.newSubnet();
            for (int site = 0; site < 24; site++)
                network.floodfills.add(network.startFloodfill(Seed.generate(network.random), member(range, site)));
        }
        for (int i = 0; i < 150; i++) network.relays.add(network.join(network.bootstrap()));
        network.run(90_000);
        for (int visit = 0; visit < 5; visit++) {
            Machine newcomer = network.join(network.bootstrap());
            network.run(8_000);
            assertThat(RelayList.bySubnet(newcomer.netDb().relays().candidates(), Internet.PUBLIC))
                    .hasSizeGreaterThan(15);
        }
    }

    /** A list has no room for all members, so registrars must leave out the same ones. */
    @Test
    void theListsOfCrowdedSubnetsOfRelaysNameTheSameMembers() {
        var network = new VirtualNetwork(3, 0);
        for (int subnet = 0; subnet < 12; subnet++) {
            Endpoint range = network.newSubnet();
            for (int site = 0; site < 20; site++) network.join(network.bootstrap(), member(range, site));
        }
        network.run(60_000);
        Machine newcomer = network.join(network.bootstrap());
        network.run(8_000);
        assertThat(newcomer.netDb().relays().candidates()).hasSizeGreaterThan(MembershipSync.MAX_RELAYS - 8);
    }

    private static Endpoint member(Endpoint range, int site) {
        return Endpoint.ipv4((int) range.low() + (site << 8), range.port());
    }
}
