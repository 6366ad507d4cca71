package org.hollowmere.core.netdb.membership;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hollowmere.core.netdb.record.RouterInfo;

/**
 * A quorum read of the floodfill table, bucket by bucket. Each subnet has one vote, and an entry needs two. A bucket is
 * <i>decided</i> when two subnets give it alike, or three have given it, so one subnet can neither add nor omit.
 */
final class TableVotes {
    private static final int TO_AGREE = 2;
    private static final int TO_DECIDE = 3;

    private final FloodfillTable table;
    /** For each bucket, by the subnet that answered. */
    private final List<Map<Long, Set<RouterInfo>>> votes = new ArrayList<>();

    TableVotes(FloodfillTable table) {
        this.table = table;
        while (votes.size() < FloodfillTable.BUCKETS) votes.add(new LinkedHashMap<>());
    }

    void add(long subnet, int bucket, List<RouterInfo> floodfills) {
        if (!isDecided(bucket)) votes.get(bucket).put(subnet, new LinkedHashSet<>(floodfills));
    }

    boolean isDecided(int bucket) {
        Map<Long, Set<RouterInfo>> given = votes.get(bucket);
        return given.size() >= TO_DECIDE || new HashSet<>(given.values()).size() < given.size();
    }

    boolean areAllDecided() {
        return IntStream.range(0, FloodfillTable.BUCKETS).allMatch(this::isDecided);
    }

    boolean needs(long subnet, int bucket) {
        return !votes.get(bucket).containsKey(subnet) && !isDecided(bucket);
    }

    boolean isAgreed(RouterInfo floodfill) {
        return votes.get(FloodfillTable.bucket(table.position(floodfill))).values().stream()
                        .filter(named -> named.contains(floodfill))
                        .count()
                >= TO_AGREE;
    }

    /** Whatever any subnet has named in this bucket. */
    Stream<RouterInfo> named(int bucket) {
        return votes.get(bucket).values().stream().flatMap(Set::stream).distinct();
    }

    /** What each subnet has named, in all buckets. */
    List<List<RouterInfo>> namedByEach() {
        var bySubnet = new LinkedHashMap<Long, List<RouterInfo>>();
        for (Map<Long, Set<RouterInfo>> bucket : votes) {
            bucket.forEach((subnet, named) ->
                    bySubnet.computeIfAbsent(subnet, _ -> new ArrayList<>()).addAll(named));
        }
        return List.copyOf(bySubnet.values());
    }
}
