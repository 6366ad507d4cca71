package org.hollowmere.core.stream;

import java.util.LinkedHashSet;
import java.util.function.Consumer;
import org.hollowmere.core.stream.SendScheduler.Progress;
import org.hollowmere.core.time.Timers;

/**
 * The streams that have fragments to send to one peer. They take turns, but the newest may pass a standing queue, which
 * after a surge can last half a minute (adaptive LIFO).
 *
 * <p>It passes ever more rarely as the message at the head grows older (aging), so being passed costs a message only a
 * few seconds in all. Once that message is too late to arrive, new streams pass freely: more is accepted than the line
 * carries, and served in order, all of it would be late.
 */
final class ReadyQueue {
    /** Between two passes, the others get a turn for each such time that the message at the head has waited. */
    private static final long AGING_MILLIS = 1_000;

    private final Timers timers;
    private final StreamRtt roundTrips;
    private final LinkedHashSet<StreamSender> inOrder = new LinkedHashSet<>(2);

    /** Those that had sent nothing when they joined a standing queue, and have had no turn. The newest is last. */
    private final LinkedHashSet<StreamSender> newcomers = new LinkedHashSet<>(2);

    private long queuingSince;
    private long turnsSincePass;

    ReadyQueue(Timers timers, StreamRtt roundTrips) {
        this.timers = timers;
        this.roundTrips = roundTrips;
    }

    boolean isEmpty() {
        return inOrder.isEmpty();
    }

    boolean contains(StreamSender stream) {
        return inOrder.contains(stream);
    }

    /** One that is already queued keeps its position. */
    void add(StreamSender stream) {
        if (isEmpty()) queuingSince = timers.now();
        boolean isStanding = timers.now() - queuingSince >= SendScheduler.STANDING_QUEUE_MILLIS;
        if (inOrder.add(stream) && isStanding && !stream.mayBeKnownToPeer()) newcomers.add(stream);
    }

    /** For a stream that found no room in its turn. The queue has stood meanwhile, even if it was empty. */
    void putBack(StreamSender stream) {
        inOrder.add(stream);
    }

    void remove(StreamSender stream) {
        inOrder.remove(stream);
        newcomers.remove(stream);
    }

    /** Gives one stream a turn. If that finds no room, it leaves the queue and goes to {@code passedOver}. */
    void serveNext(Consumer<StreamSender> passedOver) {
        if (mayBePassed() && serveNewest()) return;
        StreamSender next = inOrder.removeFirst();
        Progress progress = next.sendFragments();
        if (progress == Progress.SENT) turnsSincePass++;
        if (progress == Progress.NO_ROOM) passedOver.accept(next);
        else newcomers.remove(next);
    }

    private boolean mayBePassed() {
        if (newcomers.isEmpty()) return false;
        long waited = timers.now() - inOrder.getFirst().oldestAcceptedAt();
        return turnsSincePass > waited / AGING_MILLIS
                || waited + roundTrips.timeoutMillis() >= SendBuffer.HAND_OVER_WITHIN_MILLIS;
    }

    /** A pass is an extra turn, so a stream that finds no room keeps both its place and its right to pass. */
    private boolean serveNewest() {
        StreamSender newest = newcomers.getLast();
        Progress progress = newest.sendFragments();
        if (progress == Progress.NO_ROOM) return false;
        if (progress == Progress.SENT) turnsSincePass = 0;
        newcomers.remove(newest);
        if (!newest.hasData()) inOrder.remove(newest);
        return true;
    }
}
