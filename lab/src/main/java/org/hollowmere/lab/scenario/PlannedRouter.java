package org.hollowmere.lab.scenario;

import java.util.List;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.router.RouterConfig;

/**
 * One router of a plan. Destinations are numbered across the whole network, and it hosts a contiguous range of them.
 *
 * @param hot whether its first destination is a hot one
 * @param identity the one that it first starts with
 */
public record PlannedRouter(
        int index,
        int region,
        Line line,
        boolean floodfill,
        boolean hot,
        Seed identity,
        long startsAt,
        int firstDestination,
        int destinations,
        List<Introduction> bootstrap) {

    /** Its weight when a conversation picks its sender. */
    double sends() {
        return destinations * line.sends();
    }

    /** The operator of a hot destination knows that it is popular. */
    public int maxGuards() {
        return hot ? RouterConfig.MOST_GUARDS : RouterConfig.DEFAULT_MAX_GUARDS;
    }

    /** A line of a bootstrap list: a floodfill, with the identity that it had when the list was made. */
    public record Introduction(int router, Seed identity) {}
}
