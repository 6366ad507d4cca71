package org.hollowmere.node;

import org.hollowmere.core.router.Router;

/**
 * Tells a router how long its thread waits for a core, and says when the rest that it asks for is over. The event loop and the
 * simulator share it. See {@link Router#restMillis}.
 */
public final class TurnPacer {
    private static final long PERIOD_MILLIS = 1_000;
    /** A longer wait is a pause of the process or its machine, and one of those must not count for much. */
    private static final long MAX_WAIT_MICROS = 10_000;

    private final Router router;
    private long reportAt;
    private long totalMicros;
    private int wakes;
    private long restUntil = Long.MIN_VALUE;

    public TurnPacer(Router router, long now) {
        this.router = router;
        reportAt = now + PERIOD_MILLIS;
    }

    /** The thread has slept, and runs so much later than it should have. */
    public void onWoken(long lateMicros) {
        totalMicros += Math.min(lateMicros, MAX_WAIT_MICROS);
        wakes++;
    }

    /** Called once in each turn, after the router's clock has been advanced. */
    public void onTurn(long now, boolean packetsLeft) {
        if (now >= reportAt && wakes > 0) {
            router.reportCoreWait(totalMicros / wakes);
            reportAt = now + PERIOD_MILLIS;
            totalMicros = 0;
            wakes = 0;
        }
        restUntil = packetsLeft ? now : now + router.restMillis();
    }

    /** The next turn is not to begin before this time. */
    public long restUntil() {
        return restUntil;
    }
}
