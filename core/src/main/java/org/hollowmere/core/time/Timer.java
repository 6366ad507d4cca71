package org.hollowmere.core.time;

/** A timer that can be set, moved and cancelled without allocating. */
public final class Timer {
    final Timers scope;
    final Runnable action;

    /** Its id in the {@link TimerQueue} while it is set, or else -1. */
    int id = -1;

    Timer(Timers scope, Runnable action) {
        this.scope = scope;
        this.action = action;
    }

    public void at(long deadline) {
        scope.schedule(this, deadline, 0);
    }

    /**
     * Fires by {@code latest}, or from {@code earliest} on in a turn that happens anyway, as Linux's timers with slack do.
     * A wake-up costs more than most of what is done in one.
     */
    public void between(long earliest, long latest) {
        assert earliest <= latest;
        scope.schedule(this, latest, Math.toIntExact(latest - earliest));
    }

    public void after(long delay) {
        at(scope.now() + delay);
    }

    /** Sets the timer to {@code deadline}, unless it is already set to fire earlier. */
    public void noLaterThan(long deadline) {
        if (deadline < scope.queue.deadline(this)) at(deadline);
    }

    public void cancel() {
        if (id >= 0) scope.queue.remove(this);
    }

    public boolean isSet() {
        return id >= 0;
    }
}
