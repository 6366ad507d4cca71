package org.hollowmere.core.link;

import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.jspecify.annotations.Nullable;

/**
 * The links that have a delayed ack pending, oldest first. A wake-up costs more CPU than a packet, so an ack that has
 * waited a few milliseconds is sent in any turn that happens anyway. One shared timer sends the others.
 */
final class DelayedAcks {
    /** Long enough for the rest of a burst to arrive, and share the ack. */
    private static final int MIN_DELAY_MILLIS = 8;

    private final Timers timers;
    private final Timer timer;
    private @Nullable LinkEnd first;
    private @Nullable LinkEnd last;

    DelayedAcks(Timers timers) {
        this.timers = timers;
        timer = timers.timer(this::release);
    }

    /** Called when the link starts to delay an ack. */
    void add(LinkEnd link) {
        if (last == null) first = link;
        else last.nextDelayedAck = link;
        last = link;
        timer.noLaterThan(timers.now() + org.hollowmere.core.time.K.sw("delay",20));
    }

    /** Sends the acks that have waited long enough, and forgets those that were piggybacked meanwhile. */
    void release() {
        if (first != null) releaseOldest();
    }

    private void releaseOldest() {
        for (LinkEnd link = first; link != null; link = first) {
            long since = link.ackDelayedAt();
            if (since != Timers.NEVER && timers.now() - since < org.hollowmere.core.time.K.sw("min",8)) {
                timer.at(since + org.hollowmere.core.time.K.sw("delay",20));
                return;
            }
            first = link.nextDelayedAck;
            if (first == null) last = null;
            link.nextDelayedAck = null;
            link.releaseAck();
        }
        timer.cancel();
    }
}
