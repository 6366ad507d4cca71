package org.hollowmere.daemon.bytes;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.node.LocalMemory;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class CrowdedSiteTest {
    private static final int SOCKETS =
            Descriptors.spare("Max open files            1024                 1024                 files");

    @RegisterExtension
    final Bench bench = new Bench();

    private final List<ByteStream> calls = new ArrayList<>();

    @Test
    void aVisitorWhoTakesEveryPlaceLosesThemToOthers() throws Refused {
        var router = new ByteDestinations(
                bench.network, bench.reactor, new SplittableRandom(Seeds.of(2)), SOCKETS, LocalMemory.SHIPPED, 0);
        Address site = siteOn(router);
        ByteStream early = visit(bench.byteDestinations.throwaway(), site, 1);
        ByteDestination greedy = bench.byteDestinations.throwaway();
        for (int i = 0; i < 32; i++) visit(greedy, site, 32);
        ByteStream late = visit(bench.byteDestinations.throwaway(), site, 1);

        assertThat(List.of(early, late)).allMatch(visit -> visit.isAccepted() && visit.room() > 0);
        assertThat(calls).filteredOn(call -> !call.isOverForWriting()).hasSizeLessThanOrEqualTo(1024 / 2);
    }

    @Test
    void aSiteTakesMostOfTheDescriptorsAndThenRefusesThoseWhoHavePlenty() throws Refused {
        int sockets = Descriptors.spare("Max open files            20000                20000                files");
        var router = new ByteDestinations(
                bench.network, bench.reactor, new SplittableRandom(Seeds.of(2)), sockets, LocalMemory.SHIPPED, 0);
        Address site = siteOn(router);

        for (int i = 0; i < 3; i++) visit(bench.byteDestinations.throwaway(), site, 5_000);
        ByteStream refused = visit(bench.byteDestinations.throwaway(), site, 2_000);

        assertThat(calls).hasSizeBetween(15_000, sockets).noneMatch(ByteStream::isOverForWriting);
        assertThat(refused.isOverForWriting()).isTrue();
        assertThat(refused.isAccepted()).isFalse();
    }

    @Test
    void withALimitOnAddressesEachHasAFixedPartOfTheSockets() throws Refused {
        var router = new ByteDestinations(
                bench.network, bench.reactor, new SplittableRandom(Seeds.of(2)), 64, LocalMemory.SHIPPED, 3);
        for (int neighbour = 0; neighbour < 3; neighbour++) {
            Address site = siteOn(router);
            visit(bench.byteDestinations.throwaway(), site, 32);
        }

        assertThat(calls).filteredOn(call -> !call.isOverForWriting()).hasSize(3 * 16);
    }

    @Test
    void theCreditThatAVisitorIsGivenDoesNotShowWhetherOthersAreConnected() throws Refused {
        assertThat(creditBeside(3)).isEqualTo(creditBeside(0));
    }

    /** The site greets each visitor, and reads nothing. */
    private long creditBeside(int others) throws Refused {
        Address site = bench.byteDestinations
                .publish(bench.byteDestinations.newKeys(), new ByteDestination.Listener() {
                    @Override
                    public void onCall(ByteStream call) {
                        call.accept();
                        call.write(new byte[1]);
                    }
                })
                .destination()
                .address();
        for (int i = 0; i < others; i++) visit(bench.byteDestinations.throwaway(), site, 1);
        ByteStream probe = visit(bench.byteDestinations.throwaway(), site, 1);
        long credit = 0;
        for (int room; (room = probe.room()) > 0; credit += room) {
            probe.write(new byte[room]);
            bench.reactor.runFor(500);
        }
        return credit;
    }

    private Address siteOn(ByteDestinations router) throws Refused {
        return router.publish(router.newKeys(), new ByteDestination.Listener() {
                    @Override
                    public void onCall(ByteStream call) {
                        calls.add(call);
                        call.accept();
                    }
                })
                .destination()
                .address();
    }

    private ByteStream visit(ByteDestination visitor, Address site, int times) throws Refused {
        var visits = new ArrayList<ByteStream>();
        while (visits.size() < times) visits.add(visitor.connect(site, Ports.NONE));
        visits.forEach(ByteStream::call);
        bench.reactor.runFor(5_000);
        return visits.getLast();
    }
}
