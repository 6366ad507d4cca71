package org.hollowmere.core.netdb;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The floodfills nearest a key during one lookup: whom to ask next, and when their "not found" can be believed. */
final class Canvass {
    static final int FARTHEST = 24;
    private static final int NEAREST = Publication.REPLICAS;
    /** Of the nearest. Not all, or one dead floodfill would slow every verdict. */
    static final int DENIALS_NEEDED = 6;

    private final List<RouterCard> homes;
    private final int[] timesAsked;
    private final BitSet denied = new BitSet();
    private final Predicate<RouterCard> wasSilent;
    private final Set<RouterCard> emptyFronts = new HashSet<>();
    private int frontsAsked;
    private boolean lapsed;

    Canvass(List<RouterCard> nearestFirst, RandomGenerator random, Predicate<RouterCard> wasSilent) {
        this.wasSilent = wasSilent;
        homes = new ArrayList<>(nearestFirst);
        timesAsked = new int[homes.size()];
        Collections.shuffle(homes.subList(0, Math.min(NEAREST, homes.size())), random);
    }

    /** The nearest eight, and then in turn those again and the next ones out: silence may be a tunnel's fault. */
    @Nullable
    RouterCard next(Predicate<RouterCard> reachable, boolean throughFront, boolean mayRepeat) {
        if (throughFront && !homes.isEmpty()) {
            RouterCard home = homes.get(frontsAsked++ % Math.min(NEAREST, homes.size()));
            if (!wasSilent.test(home) && reachable.test(home)) return home;
        }
        int best = -1;
        for (int rank = 0; rank < homes.size(); rank++) {
            if (denied.get(rank) || (timesAsked[rank] > 0 && !mayRepeat)) continue;
            if ((best < 0 || turn(rank) < turn(best)) && reachable.test(homes.get(rank))) best = rank;
        }
        return best < 0 ? null : homes.get(best);
    }

    boolean isAmongNearest(RouterCard floodfill) {
        return homes.subList(0, Math.min(NEAREST, homes.size())).contains(floodfill);
    }

    void onAsked(RouterCard home) {
        timesAsked[homes.indexOf(home)]++;
    }

    void onDenied(RouterCard home, boolean hadItLately) {
        denied.set(homes.indexOf(home));
        lapsed |= hadItLately;
    }

    void onHearsay(RouterCard front) {
        emptyFronts.add(front);
    }

    /** No verdict, since anyone can be a front. */
    boolean isDeniedByFronts() {
        return emptyFronts.size() >= 2;
    }

    int denials() {
        return denied.cardinality();
    }

    boolean isDeniedByEnough() {
        return denied.get(0, NEAREST).cardinality() >= Math.min(DENIALS_NEEDED, homes.size());
    }

    /**
     * Those further out deny every record, so most of the nearest must too, and the others must have had two chances.
     */
    boolean isDeniedByAllWhoAnswer(Predicate<RouterCard> reachable) {
        int nearest = Math.min(NEAREST, homes.size());
        for (int rank = 0; rank < nearest; rank++) {
            if (!denied.get(rank) && timesAsked[rank] < 2 && reachable.test(homes.get(rank))) return false;
        }
        return 2 * denied.get(0, nearest).cardinality() > nearest;
    }

    Lookups.Failure denial() {
        return lapsed ? Lookups.Failure.LAPSED : Lookups.Failure.NOT_FOUND;
    }

    /** Silence in an earlier lookup counts as one in this. */
    private int turn(int rank) {
        return rank + NEAREST * Math.max(timesAsked[rank], wasSilent.test(homes.get(rank)) ? 1 : 0);
    }
}
