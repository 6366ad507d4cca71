package org.hollowmere.core.tunnel.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.router.App;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
class ThriftyPoolsTest {
    @Test
    @ExpectedToFail("journal/bugs/idle-stream-passes-for-a-conversation.md")
    void anIdleStreamNeverBringsTheSparesBack() throws Exception {
        var network = new VirtualNetwork(8, 40);
        App peer = network.relays.get(1).host();
        List<App> callers =
                Stream.generate(network.relays.getFirst()::host).limit(8).toList();
        for (App caller : callers) caller.tell(peer, new byte[] {1});

        var shrunk = new HashSet<App>();
        for (int minute = 0; minute < 30; minute++) {
            network.run(60_000);
            callers.stream()
                    .filter(app -> app.tunnelCounts().equals(List.of(1, 2, 1, 1)))
                    .forEach(shrunk::add);
            assertThat(shrunk).allMatch(app -> app.tunnelCounts().equals(List.of(1, 2, 1, 1)));
        }
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/twice-the-tunnels.md", withExceptions = AssertionError.class)
    void aRouterWhoseFourAddressesWriteKeepsAtMostSixteenTunnels() throws Exception {
        var network = new VirtualNetwork(8, 72);
        App peer = network.relays.get(1).host();
        List<App> writers =
                Stream.generate(network.relays.getFirst()::host).limit(4).toList();

        for (int minute = 0; minute < 3; minute++) {
            for (App writer : writers) writer.tell(peer, new byte[] {1});
            network.run(60_000);
        }

        assertThat(writers.stream()
                        .flatMap(app -> app.tunnelCounts().stream())
                        .mapToInt(Integer::intValue)
                        .sum())
                .isLessThanOrEqualTo(16);
    }

    @Test
    void aRouterWithManyAddressesKeepsSecondTunnelsOnlyWhereTheyAreUsed() throws Exception {
        var network = new VirtualNetwork(8, 72);
        Machine many = network.relays.get(0);
        App quiet = many.host();
        App calling = many.host();
        App hiding = many.host();
        hiding.destination().hideIncomingTransfers();
        Machine few = network.relays.get(1);
        App oneOfTwo = few.host();
        few.host();
        App calledOnce = many.host();
        calledOnce.tell(oneOfTwo, new byte[] {1});

        var countsOfCalledOnce = new ArrayList<List<Integer>>();
        for (int minute = 0; minute < 10; minute++) {
            calling.tell(oneOfTwo, new byte[] {1});
            network.run(60_000);
            countsOfCalledOnce.add(calledOnce.tunnelCounts());
        }

        assertThat(quiet.tunnelCounts()).containsExactly(1, 2, 1, 1);
        assertThat(calling.tunnelCounts()).containsExactly(1, 2, 2, 2);
        assertThat(hiding.tunnelCounts()).containsExactly(2, 2, 1, 1);
        assertThat(oneOfTwo.tunnelCounts()).containsExactly(2, 2, 2, 2);

        oneOfTwo.tell(quiet, new byte[] {2});
        oneOfTwo.tell(quiet, new byte[] {2});
        quiet.tell(oneOfTwo, new byte[] {3});
        network.run(5_000);

        assertThat(quiet.tunnelCounts()).containsExactly(2, 2, 2, 2);

        // Its idle stream follows the peer's new leases, which now and then passes for a conversation.
        for (int minute = 0; minute < 10; minute++) {
            network.run(60_000);
            countsOfCalledOnce.add(calledOnce.tunnelCounts());
        }
        assertThat(countsOfCalledOnce).contains(List.of(1, 2, 1, 1));
    }

    @Test
    void inASmallNetworkItKeepsThemAll() {
        var network = new VirtualNetwork(4, 12);
        List<App> apps =
                Stream.generate(network.relays.getFirst()::host).limit(3).toList();

        network.run(600_000);

        assertThat(apps).allSatisfy(app -> assertThat(app.tunnelCounts()).containsExactly(2, 2, 2, 2));
    }
}
