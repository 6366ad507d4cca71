package org.hollowmere.core.link;

import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;

/**
 * The router's one view of load and delay. Links, tunnels and calls take the extensions of their timeouts from here, and ask
 * here whether to do less. The evidence is the lag of its own thread, and how late its neighbours answer.
 *
 * <p>The fewer neighbours it takes to cause a state, the less that state may change. Two subnets can make the router patient,
 * and a quarter can make it probe less. Only most of them, or full cores on its own machine, can change what its
 * destinations' peers see.
 */
public final class Load {
    /** Far below a severe delay, or the queues would be back before the messages that had waited were through. */
    private static final long OVERLOAD_ENDS_BELOW_MILLIS = 1_000;

    /** What full cores count as, while no neighbour is late yet. */
    private static final int CONTENTION_MILLIS = 20;

    private final ThreadLag lag;
    private final Lateness lateness;
    private final SlowNeighbours slow;

    Load(Timers timers, Internet internet) {
        lag = new ThreadLag(timers);
        lateness = new Lateness(timers);
        slow = new SlowNeighbours(timers, internet);
    }

    public ThreadLag lag() {
        return lag;
    }

    /**
     * By how much relays' answers are late, up to 4 s, or 0. Whoever is late should do less. Once most neighbours have been
     * late, the busiest few decide it for up to a minute, since they recover last, and most tunnels pass one of them.
     */
    public long latenessMillis() {
        long ofMost = lateness.wasRecent() ? Math.max(lateness.millis(), slow.worstMillis()) : 0;
        if (!lag.isContended()) return ofMost;
        return Math.max(ofMost, Math.max(CONTENTION_MILLIS, lateness.quartileMillis()));
    }

    /**
     * By how much a live router's answer may be late, to judge by the slowest neighbours: up to 4 s, or 0 if they are in
     * time. Whoever would take silence for death must wait several times that much longer.
     */
    public long worstDelayMillis() {
        return Math.max(Math.max(2L * lateness.millis(), marginMillis()), slow.worstMillis());
    }

    /** About how much longer than usual a link that we dialled takes to fail just now. */
    public long failureDelayMillis() {
        return Liveness.failureDelayMillis(worstDelayMillis());
    }

    /** Whether routers are too far behind to carry more. A slow line of our own is no overload: a round trip crosses it only twice. */
    public boolean areRoutersOverloaded() {
        return latenessMillis() >= OVERLOAD_ENDS_BELOW_MILLIS
                && slow.wasSevere()
                && (lag.isShort() || lateness.wasUneven());
    }

    /** Whether to leave out the packets that only find a death sooner. They would add to a load that may be its cause. */
    boolean isHigh() {
        if (lag.restMillis() >= org.hollowmere.core.time.X.n("quiet", 1000)) return true;
        return lag.isContended() || lag.isShort() || lateness.wasRecent();
    }

    /**
     * By how much this neighbour's next answer may be late. Suspicion only moves traffic, so it goes by what is likely.
     * Failure ends tunnels, so it goes by the worst that has been seen. But a few slow others say nothing of a neighbour that
     * is known to be prompt.
     */
    int delayOf(Endpoint neighbour, boolean suspect, boolean dialling) {
        int latest = slow.latestMillis(neighbour);
        boolean mayBeLate = suspect && (dialling || latest > 0 || lateness.wasRecent());
        return Math.max(mayBeLate ? slow.worstMillis(neighbour) : latest, lateness.millis());
    }

    /**
     * What to add to the wait before each probe. A prompt link is suspected within a third of a second, so delays far below
     * those that {@link #delayOf} counts would start false alarms, and their probes would lengthen the delays.
     */
    int restMargin() {
        return (int) (org.hollowmere.core.time.X.n("m", 3) * lag.restMillis());
    }

    int marginMillis() {
        int quartile = lateness.quartileMillis();
        return Math.max(restMargin(), quartile < Lateness.NOTABLE_MILLIS ? 0 : Math.min(3 * quartile, Lateness.MAX_MILLIS));
    }

    /** An answer that says how late the neighbour is, compared with the others. */
    void onAnswer(SubnetShare from, int lateMillis) {
        lateness.onAnswer(from, lateMillis);
    }

    /** An answer that did not wait for our own line. */
    void onOwnDelayOf(Endpoint neighbour, int lateMillis) {
        slow.onAnswer(neighbour, lateMillis);
    }
}
