package org.hollowmere.core.netdb.client;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.tunnel.path.RelayRoles;

/**
 * The order in which floodfills are chosen as replicas and queried: nearest first, skipping those that may be guards.
 *
 * <p>In a small table, routers can disagree for good about whom to skip, since each places the roles by the relays that it
 * knows. But each skips only floodfills below some position. So the order starts with a few <i>common replicas</i> among
 * the highest, which follow from the table alone.
 */
public final class ReplicaOrder {
    private static final int SHARED = 3;

    /** From this many subnets on, relay roles keep floodfills from being drawn as guards. */
    private static final int LARGE_TABLE = 64;

    /** Far ends are a third of the relays. A router that takes some for dead may leave so many floodfills fewer. */
    private static final int MARGIN = 4;

    private ReplicaOrder() {}

    public static boolean isLarge(FloodfillTable table) {
        return table.subnetCount() >= LARGE_TABLE;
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
        List<RouterInfo> nearestFirst = table.closest(position, table.subnetCount());
        Predicate<RouterInfo> isPermitted = routerInfo -> !mayBeGuard.test(routerInfo.contact());
        // While the common ones are dead and still in the table, those whose role is the safest stand in.
        Stream<RouterInfo> safest = nearestFirst.stream()
                .filter(isPermitted.and(routerInfo -> neverGuard.test(routerInfo.contact())))
                .limit(SHARED);
        Stream<RouterInfo> first = large ? Stream.of() : Stream.concat(common(table, nearestFirst), safest);
        return Stream.concat(first, nearestFirst.stream())
                .filter(isPermitted)
                .distinct()
                .limit(count)
                .toList();
    }

    private static Stream<RouterInfo> common(FloodfillTable table, List<RouterInfo> nearestFirst) {
        List<RouterInfo> highest = nearestFirst.stream()
                .sorted(Comparator.comparingLong(routerInfo -> -RelayRoles.positionAt(table.subnet(routerInfo))))
                .limit(Math.max(SHARED, nearestFirst.size() / 3 - MARGIN))
                .toList();
        return nearestFirst.stream().filter(highest::contains).limit(SHARED);
    }
}
