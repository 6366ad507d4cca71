package org.hollowmere.core.stream.schedule;

import org.jspecify.annotations.Nullable;

/**
 * The place of a transfer that waits for a queue to drain. The others let it go first, or shorter ones could keep it waiting for
 * ever. It keeps the place only while it goes on asking.
 */
final class Turn {
    private static final long KEPT_MILLIS = 1_000;

    private @Nullable Object holder;
    private long keptUntil = Long.MIN_VALUE;

    boolean isAnothers(Object asker, long now) {
        return now < keptUntil && !asker.equals(holder);
    }

    void take(Object asker, long now) {
        assert !isAnothers(asker, now);
        holder = asker;
        keptUntil = now + KEPT_MILLIS;
    }

    void leave(Object asker) {
        if (!asker.equals(holder)) return;
        holder = null;
        keptUntil = Long.MIN_VALUE;
    }
}
