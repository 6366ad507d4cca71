package org.hollowmere.core.time;

/** An alarm that can be set, moved and cancelled without allocating. */
public final class Timer {
    private final Timers timers;
    final Runnable action;
    int index = -1;

    Timer(Timers timers, Runnable action) {
        this.timers = timers;
        this.action = action;
    }

    public void at(long deadline) {
        timers.schedule(this, deadline);
    }

    public void after(long delay) {
        at(timers.now() + delay);
    }

    /** Brings the alarm forward to {@code deadline}, but never puts it off. */
    public void noLaterThan(long deadline) {
        if (deadline < timers.deadline(this)) at(deadline);
    }

    public void cancel() {
        timers.remove(this);
    }

    public boolean isSet() {
        return index >= 0;
    }
}
