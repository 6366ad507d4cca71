package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.protocol.Lineage;
import org.hollowmere.newsroom.rpc.Checkpoint;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * A host is added whose key does not name the second host, as when a spare folder that never knew that one makes the key.
 * The first host runs throughout, and the added one has no history.
 */
class CheckpointTest {
    private static final long FIRST_RUN = 10;

    @Test
    void theAddedHostMayHaveSharedMailWithOneThatStayed(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Checkpoint before = checkpoint(newsroom);
            newsroom.admin.addHost();
            Address second = newsroom.key(2).address();
            var restarted = new Lineage(21, before.hosts(), Map.of());

            assertThat(mayHaveLost(before, newsroom, Map.of(second, restarted))).isTrue();
        }
    }

    @Test
    void orWithOneThatLeftLater(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Checkpoint before = checkpoint(newsroom);
            newsroom.admin.addHost();
            newsroom.admin.removeHost(2);

            assertThat(mayHaveLost(before, newsroom, Map.of())).isTrue();
        }
    }

    @Test
    void butNotWithOneThatHadLeft(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Checkpoint before = checkpoint(newsroom);
            newsroom.admin.removeHost(2);
            newsroom.admin.addHost();

            assertThat(mayHaveLost(before, newsroom, Map.of())).isFalse();
        }
    }

    private static Checkpoint checkpoint(FakeNewsroom newsroom) {
        var terms = newsroom.admin.roster().terms();
        List<Address> hosts = terms.hosts();
        return new Checkpoint(terms.number(), hosts, Map.of(hosts.get(0), FIRST_RUN, hosts.get(1), 20L));
    }

    private static boolean mayHaveLost(Checkpoint before, FakeNewsroom newsroom, Map<Address, Lineage> others) {
        Address first = before.hosts().getFirst();
        Address added = newsroom.admin.roster().terms().hosts().getLast();
        var lineages = new HashMap<>(others);
        lineages.put(first, new Lineage(FIRST_RUN, before.hosts(), Map.of()));
        lineages.put(added, new Lineage(30, List.of(first, added), Map.of()));
        return before.mayHaveLost(newsroom.admin.roster(), lineages);
    }
}
