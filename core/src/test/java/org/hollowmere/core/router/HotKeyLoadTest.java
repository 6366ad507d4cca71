package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Resolver;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
class HotKeyLoadTest {
    private static final int ADDRESSES = 3;
    private static final int READERS = 36;
    private static final int ROUNDS = 30;

    private static final class Found implements Resolver.Answer {
        int count;

        @Override
        public void onFound(LeaseSet leaseSet) {
            count++;
        }

        @Override
        public void onFailed(Reason reason) {
            throw new IllegalStateException(reason.code());
        }
    }

    /** The network is only just large enough to have cache nodes. */
    @Test
    void noKeeperServesOverTwiceItsShareOfAPopularAddress() {
        var network = new VirtualNetwork(50, 12);

        assertSpreadOver(network, network.keepers(), ADDRESSES);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/few-keepers-carry-a-hot-key.md", withExceptions = AssertionError.class)
    void norOverTwiceAFloodfillsShare() {
        var network = new VirtualNetwork(50, 12);

        assertSpreadOver(network, network.floodfills, 1);
    }

    @Test
    void theLoadSpreadsFurtherAmongThriceAsManyKeepers() {
        var network = new VirtualNetwork(150, 12);

        assertSpreadOver(network, network.keepers(), 1);
    }

    private static void assertSpreadOver(VirtualNetwork network, List<Machine> servers, int addresses) {
        List<App> readers = IntStream.range(0, READERS)
                .mapToObj(i -> network.relays.get(ADDRESSES + i % 9).hostUnpublished())
                .toList();
        for (Machine host : network.relays.subList(0, addresses)) {
            App celebrity = host.host();
            network.run(5_000);
            askAgainAndAgain(network, readers, celebrity); // Until the replicas push the record to every cache node.
            long[] before = requests(servers);
            askAgainAndAgain(network, readers, celebrity);
            long[] after = requests(servers);
            LongSummaryStatistics load = IntStream.range(0, after.length)
                    .mapToLong(i -> after[i] - before[i])
                    .summaryStatistics();
            assertThat((double) load.getMax()).isLessThanOrEqualTo(2 * load.getAverage());
        }
    }

    private static void askAgainAndAgain(VirtualNetwork network, List<App> readers, App celebrity) {
        for (int round = 0; round < ROUNDS; round++) {
            var found = new Found();
            for (App reader : readers) {
                reader.destination().resolve(celebrity.destination().address(), Long.MAX_VALUE, found);
            }
            network.runUntil(() -> found.count == readers.size());
        }
    }

    private static long[] requests(List<Machine> servers) {
        return servers.stream()
                .mapToLong(machine -> machine.router().status().counters().getOrDefault("floodfill_lookups", 0L))
                .toArray();
    }
}
