package org.hollowmere.core.link;

import java.util.ArrayDeque;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;

/**
 * The links that owe an ack, oldest first. Waking up costs a router more than a packet does, so an ack that has waited
 * a little goes with any turn that happens anyway, and one timer serves for the rest.
 */
final class DelayedAcks {
    /** Long enough for the rest of a burst to arrive, and share the ack. */
    private static final int MIN_DELAY_MILLIS = 8;

    private final Timers timers;
    private final ArrayDeque<LinkEnd> owing = new ArrayDeque<>();
    private final Timer timer;

    DelayedAcks(Timers timers) {
        this.timers = timers;
        timer = timers.timer(this::release);
    }

    /** The link has just begun to owe an ack. */
    void add(LinkEnd link) {
        owing.add(link);
        timer.noLaterThan(timers.now() + AckTracker.MAX_ACK_DELAY_MILLIS);
    }

    /** Sends the acks that have waited long enough, and forgets those that have found a packet to ride in. */
    void release() {
        for (LinkEnd link = owing.peek(); link != null; link = owing.peek()) {
            long since = link.ackDelayedAt();
            if (since != Timers.NEVER && timers.now() - since < MIN_DELAY_MILLIS) {
                timer.at(since + AckTracker.MAX_ACK_DELAY_MILLIS);
                return;
            }
            owing.remove().releaseAck();
        }
        timer.cancel();
    }
}
