package org.hollowmere.core.stream.send;

import org.hollowmere.core.garlic.LeaseSet;

/** Tracks whether one stream needs a newer lease set of its peer, and the newest version that it has seen. */
final class LeaseRefresh {
    private static final long STUCK_MILLIS = 5_000;

    private boolean wanted;
    private boolean unanswered;
    private long lookedUpAt = Long.MIN_VALUE;
    private long version = Long.MIN_VALUE;

    boolean isWanted() {
        return wanted;
    }

    /** Returns false if a refresh was already wanted. */
    boolean request() {
        boolean isNew = !wanted;
        wanted = true;
        return isNew;
    }

    /** Whether floodfills have been silent since the stream last got leases. */
    boolean isUnanswered() {
        return unanswered;
    }

    void onUnanswered() {
        unanswered = true;
    }

    /** While all leases are backed off nothing is sent, so no timeout would trigger a lookup. One is due at this time. */
    long dueWhileStuckAt(long waitingSince) {
        return Math.max(waitingSince, lookedUpAt) + STUCK_MILLIS;
    }

    /** Returns whether the version is newer than any seen before. */
    boolean onLookedUp(LeaseSet found, long now) {
        wanted = false;
        unanswered = false;
        lookedUpAt = now;
        boolean newer = found.version() > version;
        version = Math.max(version, found.version());
        return newer;
    }

    void onPushed() {
        wanted = false;
        unanswered = false;
    }
}
