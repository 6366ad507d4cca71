package org.hollowmere.core.link;

import java.util.ArrayDeque;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;

/**
 * The links that have a delayed ack pending, oldest first. A wake-up costs more CPU than a packet, so an ack that has
 * waited a few milliseconds is sent in any turn that happens anyway. One shared timer sends the others.
 */
final class DelayedAcks {
    /** Long enough for the rest of a burst to arrive, and share the ack. */
    private static final int MIN_DELAY_MILLIS = Integer.getInteger("x.minAck", 8);

    private final Timers timers;
    private final ArrayDeque<LinkEnd> pending = new ArrayDeque<>();
    private final Timer timer;

    DelayedAcks(Timers timers) {
        this.timers = timers;
        timer = timers.timer(this::release);
    }

    /** Called when the link starts to delay an ack. */
    void add(LinkEnd link) {
        pending.add(link);
        timer.noLaterThan(timers.now() + AckTracker.MAX_ACK_DELAY_MILLIS);
    }

    /** Sends the acks that have waited long enough, and forgets those that were piggybacked meanwhile. */
    void release() {
        for (LinkEnd link = pending.peek(); link != null; link = pending.peek()) {
            long since = link.ackDelayedAt();
            if (since != Timers.NEVER && timers.now() - since < MIN_DELAY_MILLIS) {
                timer.at(since + AckTracker.MAX_ACK_DELAY_MILLIS);
                return;
            }
            pending.remove().releaseAck();
        }
        timer.cancel();
    }
}
