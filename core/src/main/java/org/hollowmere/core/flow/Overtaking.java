package org.hollowmere.core.flow;

/**
 * Lets a few short packets pass a queue of long ones. Only long packets earn that right, so where all are short, as in a
 * crowd, none passes, and the long ones always keep most of the turns.
 */
public final class Overtaking {
    private static final int LONG_FOR_EACH_PASS = 8;

    /** Enough for a chat, while what was sent at once drains. */
    private static final int MOST_SAVED = 16 * LONG_FOR_EACH_PASS;

    private int saved;

    public void onLongPacket() {
        saved = Math.min(MOST_SAVED, saved + 1);
    }

    public boolean isEarned() {
        return saved >= LONG_FOR_EACH_PASS;
    }

    /** For a short packet. Returns whether it may pass. */
    public boolean take() {
        if (!isEarned()) return false;
        saved -= LONG_FOR_EACH_PASS;
        return true;
    }
}
