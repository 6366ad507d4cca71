package org.hollowmere.core.router;

import org.hollowmere.core.time.NetworkTime;

/** The clock of whichever router a {@link SleepingRouter} has now. It can be kept, since it outlasts each of those. */
final class CurrentClock implements NetworkTime {
    private NetworkTime current;
    private long earlierJumpsMillis;

    CurrentClock(NetworkTime first) {
        current = first;
    }

    void replaceWith(NetworkTime next) {
        earlierJumpsMillis += current.jumpedForwardMillis();
        current = next;
    }

    @Override
    public boolean isSynchronised() {
        return current.isSynchronised();
    }

    @Override
    public long now() {
        return current.now();
    }

    @Override
    public long excessErrorMillis() {
        return current.excessErrorMillis();
    }

    @Override
    public long jumpedForwardMillis() {
        return earlierJumpsMillis + current.jumpedForwardMillis();
    }

    @Override
    public long suspendPresumedAt() {
        return current.suspendPresumedAt();
    }

    @Override
    public long lagMillis() {
        return current.lagMillis();
    }
}
