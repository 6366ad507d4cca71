package org.hollowmere.core.netdb.client;

import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.record.Replication;
import org.hollowmere.core.netdb.record.RouterInfo;

/**
 * The order in which floodfills are chosen as replicas and queried: nearest first, skipping those that may be guards.
 * In a small table, routers can disagree about which those are. The order then starts with a few floodfills that nobody
 * skips, so that a reader's choice always overlaps the publisher's.
 */
public final class ReplicaOrder {
    /** If this many hold a record, the other replicas cannot form a quorum to deny it. */
    private static final int SHARED = Replication.REPLICAS - Replication.DENIALS_NEEDED + 1;

    /** From this many subnets on, relay roles keep floodfills from being drawn as guards. */
    private static final int LARGE_TABLE = 64;

    private ReplicaOrder() {}

    public static boolean isLarge(FloodfillTable table) {
        return table.subnetCount() >= LARGE_TABLE;
    }

    /**
     * The floodfills of which one must be among those that deny an alias. A reader that skips more of a small table than
     * the owner does reaches others, which never held it.
     */
    static List<RouterInfo> witnesses(FloodfillTable table, long position, List<RouterInfo> inOrder) {
        if (isLarge(table)) return inOrder;
        List<RouterInfo> nearest = table.closest(position, Replication.REPLICAS);
        return inOrder.stream().limit(SHARED).filter(nearest::contains).toList();
    }

    /** {@code neverGuard} is true of a floodfill whose role keeps it from being a guard. */
    public static List<RouterInfo> of(
            FloodfillTable table,
            long position,
            int count,
            Predicate<Contact> mayBeGuard,
            Predicate<Contact> neverGuard) {
        boolean large = isLarge(table);
        if (large) {
            List<RouterInfo> nearest = table.closest(position, count);
            if (nearest.stream().noneMatch(routerInfo -> mayBeGuard.test(routerInfo.contact()))) return nearest;
        }
        List<RouterInfo> permitted = table.closest(position, table.subnetCount()).stream()
                .filter(routerInfo -> !mayBeGuard.test(routerInfo.contact()))
                .toList();
        Stream<RouterInfo> shared = permitted.stream()
                .filter(routerInfo -> neverGuard.test(routerInfo.contact()))
                .limit(large ? 0 : SHARED);
        return Stream.concat(shared, permitted.stream()).distinct().limit(count).toList();
    }
}
