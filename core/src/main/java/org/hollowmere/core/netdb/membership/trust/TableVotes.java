package org.hollowmere.core.netdb.membership.trust;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.record.RouterInfo;

/** What several subnets hold in the table's buckets. Each subnet has one vote, however many routers it has. */
final class TableVotes {
    private final FloodfillTable table;
    /** By bucket, and then by the subnet that answered. */
    private final Map<Integer, Map<Long, Set<RouterInfo>>> votes = new TreeMap<>();

    TableVotes(FloodfillTable table) {
        this.table = table;
    }

    void add(Contact voter, int bucket, Collection<RouterInfo> floodfills) {
        votes.computeIfAbsent(bucket, _ -> new LinkedHashMap<>())
                .put(table.subnet(voter.endpoint()), new LinkedHashSet<>(floodfills));
    }

    /** By the subnet that answered. */
    Map<Long, Set<RouterInfo>> on(int bucket) {
        return votes.getOrDefault(bucket, Map.of());
    }

    /** How many subnets hold this very router info. */
    long listing(RouterInfo floodfill) {
        return count(floodfill, named -> named.contains(floodfill));
    }

    /** How many hold none with its key and endpoint. Updates take time to spread, so another version is no denial. */
    long lacking(RouterInfo floodfill) {
        return count(floodfill, named -> named.stream().noneMatch(floodfill::isSameRouter));
    }

    /** By how many those that list it outnumber the rest. */
    long lead(RouterInfo floodfill) {
        return listing(floodfill) - count(floodfill, named -> !named.contains(floodfill));
    }

    /** Whatever any subnet has named in this bucket. */
    Stream<RouterInfo> named(int bucket) {
        return on(bucket).values().stream().flatMap(Set::stream).distinct();
    }

    Stream<RouterInfo> named() {
        return votes.keySet().stream().flatMap(this::named);
    }

    /** What our own table has in the buckets that were voted on. */
    Stream<RouterInfo> held() {
        return votes.keySet().stream().flatMap(bucket -> table.inBucket(bucket).stream());
    }

    private long count(RouterInfo about, Predicate<Set<RouterInfo>> which) {
        return on(table.bucket(about)).values().stream().filter(which).count();
    }
}
