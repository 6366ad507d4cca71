package org.hollowmere.newsroom;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.newsroom.format.Changes;
import org.hollowmere.newsroom.format.Changes.Change;
import org.hollowmere.newsroom.format.Changes.Kind;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.protocol.Lineage;
import org.hollowmere.newsroom.rpc.Checkpoint;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A host is added whose key does not name the second host, as when a spare folder that never knew that one makes the key.
 * The first host runs throughout, and the added one has no history.
 */
class CheckpointTest {
    private static final long FIRST_RUN = 10;
    private static final long ADDED_AT = 1000;

    @Test
    void theAddedHostMayHaveSharedMailWithOneThatStayed(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Checkpoint before = checkpoint(newsroom);
            newsroom.admin.addHost();
            Address second = newsroom.key(2).address();
            var restarted = new Lineage(21, before.hosts(), Map.of());

            assertThat(mayHaveLost(before, newsroom.admin.roster(), Map.of(second, restarted)))
                    .isTrue();
        }
    }

    @Test
    void orWithOneThatLeftLater(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Checkpoint before = checkpoint(newsroom);
            newsroom.admin.addHost();
            newsroom.admin.removeHost(2);

            assertThat(mayHaveLost(before, newsroom.admin.roster(), Map.of())).isTrue();
        }
    }

    /** The spare had signed more rosters than the copy that removes the second host, so the numbers do not show the order. */
    @Test
    void evenIfAnotherCopyRemovedItUnderALowerNumber(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Checkpoint before = checkpoint(newsroom);

            assertThat(mayHaveLost(before, merged(newsroom, ADDED_AT + 1), Map.of()))
                    .isTrue();
        }
    }

    @Test
    @ExpectedToFail("journal/bugs/late-published-removal-hides-a-loss.md")
    void orHadSignedThatEarlierAndPublishedItOnlyAfterwards(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Checkpoint before = checkpoint(newsroom);

            assertThat(mayHaveLost(before, merged(newsroom, ADDED_AT - 1), Map.of()))
                    .isTrue();
        }
    }

    @Test
    void butNotWithOneThatHadLeft(@TempDir Path root) throws Exception {
        try (var newsroom = new FakeNewsroom(root, 2)) {
            Checkpoint before = checkpoint(newsroom);
            newsroom.admin.removeHost(2);
            newsroom.admin.addHost();

            assertThat(mayHaveLost(before, newsroom.admin.roster(), Map.of())).isFalse();
        }
    }

    private static Checkpoint checkpoint(FakeNewsroom newsroom) {
        var terms = newsroom.admin.roster().terms();
        List<Address> hosts = terms.hosts();
        return new Checkpoint(terms.number(), hosts, Map.of(hosts.get(0), FIRST_RUN, hosts.get(1), 20L));
    }

    /** The spare renewed and then added a host. The other copy's only roster removed the second host. */
    private static Roster merged(FakeNewsroom newsroom, long removedAt) throws Exception {
        int next = newsroom.admin.roster().terms().number() + 1;
        newsroom.admin.renew(90, 30);
        newsroom.admin.addHost();
        Roster spare = newsroom.admin.roster();
        Roster.Terms terms = spare.terms();
        List<Address> hosts = terms.hosts();
        var changes = Changes.noneSince(next - 1)
                .and(List.of(
                        new Change(Kind.RENEWED, spare.newsroom(), next, ADDED_AT),
                        new Change(Kind.HOST_REMOVED, hosts.get(1), next, removedAt),
                        new Change(Kind.HOST_ADDED, hosts.get(2), next + 1, ADDED_AT)));
        List<Address> staying = List.of(hosts.get(0), hosts.get(2));
        Roster.Terms adopted = terms.with(next + 2, terms.expires(), staying, terms.journalists(), changes);
        return new Roster(spare.newsroom(), adopted, spare.signature(), List.of());
    }

    private static boolean mayHaveLost(Checkpoint before, Roster now, Map<Address, Lineage> others) {
        Address first = before.hosts().getFirst();
        Address added = now.terms().hosts().getLast();
        var lineages = new HashMap<>(others);
        lineages.put(first, new Lineage(FIRST_RUN, before.hosts(), Map.of()));
        lineages.put(added, new Lineage(30, List.of(first, added), Map.of()));
        return before.mayHaveLost(now, lineages);
    }
}
