package org.hollowmere.lab.history;

import org.hollowmere.core.wire.Bytes;

/**
 * Which datagrams get an event of their own.
 *
 * @param onePairIn of the pairs of destinations, those whose streams do; 0 for none
 */
record Tracing(boolean everything, int onePairIn) {
    static final Tracing NONE = new Tracing(false, 0);
    static final Tracing ALL = new Tracing(true, 1);

    /** Both ends come to the same answer. */
    boolean covers(int one, int other) {
        long pair = (long) Math.min(one, other) << Integer.SIZE | Math.max(one, other);
        return onePairIn > 0 && Math.floorMod(Bytes.scatter(pair), onePairIn) == 0;
    }
}
