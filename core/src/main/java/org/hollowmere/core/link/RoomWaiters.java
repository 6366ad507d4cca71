package org.hollowmere.core.link;

import java.util.LinkedHashSet;
import org.hollowmere.core.time.Timers;

/** The senders that wait for one link to have room, in the order of their turns. */
final class RoomWaiters {
    private final Timers timers;
    private final Link link;
    private final LinkedHashSet<Runnable> waiters = new LinkedHashSet<>();
    private boolean wakeDue;

    RoomWaiters(Timers timers, Link link) {
        this.timers = timers;
        this.link = link;
    }

    void add(Runnable waiter) {
        waiters.add(waiter);
    }

    void remove(Runnable waiter) {
        waiters.remove(waiter);
    }

    /** A link without room has a frame, so an ack or its end will call this. */
    void onFramesReleased() {
        if (wakeDue || waiters.isEmpty()) return;
        wakeDue = true;
        timers.defer(this::wakeOne);
    }

    /** One at a time, since a waiter may itself defer its sending. */
    private void wakeOne() {
        wakeDue = false;
        if (waiters.isEmpty() || !link.hasRoom()) return;
        waiters.removeFirst().run();
        onFramesReleased();
    }
}
