package org.hollowmere.core.time;

/** A timer that can be set, moved and cancelled without allocating. */
public final class Timer {
    private final Timers timers;
    final Runnable action;

    /** Its id in {@link Timers} while it is set, or else -1. */
    int id = -1;

    Timer(Timers timers, Runnable action) {
        this.timers = timers;
        this.action = action;
    }

    public void at(long deadline) {
        timers.schedule(this, deadline, 0);
    }

    /**
     * Fires by {@code latest}, or from {@code earliest} on in a turn that happens anyway, as Linux's timers with slack do.
     * A wake-up costs more than most of what is done in one.
     */
    public void between(long earliest, long latest) {
        assert earliest <= latest;
        timers.schedule(this, latest, Math.toIntExact(latest - earliest));
    }

    public void after(long delay) {
        at(timers.now() + delay);
    }

    /** Sets the timer to {@code deadline}, unless it is already set to fire earlier. */
    public void noLaterThan(long deadline) {
        if (deadline < timers.deadline(this)) at(deadline);
    }

    public int prefetch() { return id; }
    public void cancel() {
        if (id >= 0) timers.remove(this);
    }

    public boolean isSet() {
        return id >= 0;
    }
}
