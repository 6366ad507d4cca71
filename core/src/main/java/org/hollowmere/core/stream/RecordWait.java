package org.hollowmere.core.stream;

import org.hollowmere.core.time.Timers;

/** When a caller that has never had an address's record gives up, and what it is then told. */
public final class RecordWait {
    /** The patience of a message, which only its own deadline ends. */
    public static final long WHOLE_TIME = Long.MAX_VALUE;

    /** The second asks other cache nodes and one more distant floodfill, and begins after the caller has asked. */
    private static final int SURE_LOOKUPS = 2;

    private final long patienceMillis;
    private long firstLackedAt = Timers.NEVER;
    private int sureInARow;
    private int lacksInARow;

    /** What was not known when a person asked is not said a few seconds later, when floodfills may only have forgotten. */
    private boolean staysInDoubt;

    /** The patience counts from the first empty answer. */
    public RecordWait(long patienceMillis) {
        this.patienceMillis = patienceMillis;
    }

    public void onFailed(Reason reason, long now) {
        lacksInARow = reason.isLackOfRecord() ? lacksInARow + 1 : 0;
        if (lacksRecord()) firstLackedAt = Math.min(firstLackedAt, now);
        staysInDoubt |= reason == Reason.NO_RECORD && patienceMillis != WHOLE_TIME;
        sureInARow = reason == Reason.NOT_FOUND && !staysInDoubt ? sureInARow + 1 : 0;
    }

    /** Whether the last lookup was answered. */
    public boolean lacksRecord() {
        return lacksInARow > 0;
    }

    /** Whether the last two were, which is not proof. */
    public boolean isProbablyOffline() {
        return lacksInARow >= SURE_LOOKUPS;
    }

    public boolean isOver(long now) {
        if (patienceMillis == WHOLE_TIME || !lacksRecord()) return false;
        return sureInARow >= SURE_LOOKUPS || (staysInDoubt && now - firstLackedAt >= patienceMillis);
    }

    public Reason reason() {
        if (sureInARow >= SURE_LOOKUPS) return Reason.NOT_FOUND;
        return lacksRecord() ? Reason.NO_RECORD : Reason.TIMEOUT;
    }
}
