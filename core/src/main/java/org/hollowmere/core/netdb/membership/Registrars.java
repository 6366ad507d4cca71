package org.hollowmere.core.netdb.membership;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.wire.Bytes;

/**
 * A relay's <i>registrars</i> are the floodfills that list it. They depend only on the relay's subnet, so a subnet with
 * many relays is in no more lists than a subnet with one.
 */
public final class Registrars {
    /** A relay registers in this many subnets nearest its own. Listings are accepted from twice as many. */
    public static final int SUBNETS = 3;

    /** With only one, each member of a large subnet would have a list too short to be worth requesting. */
    private static final int MEMBERS_OF_EACH = 4;

    private Registrars() {}

    public static List<RouterInfo> of(FloodfillTable table, long subnet) {
        return from(table, subnet, (int) (Bytes.scatter(subnet) >>> 32), MEMBERS_OF_EACH);
    }

    /**
     * One floodfill in each of the subnets nearest the key, such that their lists overlap. Any {@code point} will do,
     * and groups with the same one choose the same member of a subnet.
     */
    public static List<RouterInfo> group(FloodfillTable table, long key, int point) {
        return from(table, key, point, 1);
    }

    /**
     * Takes members from the same fraction of the way through each subnet. If each subnet chose independently, members
     * of two crowded ones would have hardly a relay in common.
     */
    private static List<RouterInfo> from(FloodfillTable table, long key, int point, int membersOfEach) {
        var found = new ArrayList<RouterInfo>();
        for (RouterInfo nearest : table.closest(key, SUBNETS)) {
            List<RouterInfo> members = table.members(table.position(nearest));
            int first = (int) ((Integer.toUnsignedLong(point) * members.size()) >>> 32);
            for (int i = 0; i < Math.min(membersOfEach, members.size()); i++)
                found.add(members.get((first + i) % members.size()));
        }
        return found;
    }

    /** The part of the key space whose relays register in this subnet of floodfills. */
    public static double share(FloodfillTable table, long subnet) {
        return share(table, subnet, 0, SUBNETS);
    }

    /**
     * Of the keys that share the subnet's first {@code bits}, those to which it is within {@code rank} among the subnets
     * that do. For the half that differ in the next bit, all subnets on their side are nearer.
     */
    private static double share(FloodfillTable table, long subnet, int bits, int rank) {
        if (rank <= 0) return 0;
        int sharing = table.subnetsSharing(subnet, bits);
        if (sharing <= rank) return 1;
        int otherSide = sharing - table.subnetsSharing(subnet, bits + 1);
        double ownSide = share(table, subnet, bits + 1, rank);
        return otherSide == 0 ? ownSide : (ownSide + share(table, subnet, bits + 1, rank - otherSide)) / 2;
    }

    /** Accepts one more subnet, in case the relay's table lacks an entry that ours has. */
    public static boolean mayAccept(FloodfillTable table, RouterId floodfill, long subnet) {
        return table.isAmongClosest(floodfill, subnet, SUBNETS + 1);
    }

    /**
     * Checks distance as well as rank, since the peer that supplied a slice of our table may have omitted nearer
     * floodfills.
     */
    public static boolean mayList(FloodfillTable table, Contact floodfill, long subnet) {
        return table.gapsBetween(table.subnet(floodfill.endpoint()), subnet) <= 4 * SUBNETS
                && table.isAmongClosest(floodfill.id(), subnet, 2 * SUBNETS);
    }
}
