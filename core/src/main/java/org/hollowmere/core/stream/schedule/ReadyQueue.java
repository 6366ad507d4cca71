package org.hollowmere.core.stream.schedule;

import java.util.LinkedHashSet;
import java.util.function.Consumer;
import org.hollowmere.core.flow.FairQueue;
import org.hollowmere.core.stream.schedule.Sender.Progress;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.client.Lane;

/**
 * The streams that have fragments of one {@link Lane} to send to one peer. They take turns, but the newest may pass a standing queue, which
 * after a surge can last half a minute (adaptive LIFO).
 *
 * <p>It passes ever more rarely as the message at the head grows older (aging), so being passed costs a message only a
 * few seconds in all. Once that message is too late to arrive, new streams pass freely: more is accepted than the line
 * carries, and served in order, all of it would be late.
 */
public final class ReadyQueue {
    /** Between two passes, the others get a turn for each such time that the message at the head has waited. */
    private static final long AGING_MILLIS = 1_000;

    /** Its streams may know different leases, so one that finds their windows full does not speak for all. */
    private static final int MAX_MISSES = 8;

    final FairQueue.Flow<ReadyQueue> flow = new FairQueue.Flow<>(this);
    public final Lane lane;
    long servedAt = Long.MIN_VALUE;

    private final Timers timers;
    private final StreamRtt roundTrips;
    private final LinkedHashSet<Sender> inOrder = new LinkedHashSet<>(2);

    /** Those that had sent nothing when they joined a standing queue, and have had no turn. The newest is last. */
    private final LinkedHashSet<Sender> newcomers = new LinkedHashSet<>(2);

    private long queuingSince;
    private long turnsSincePass;

    /** How many streams in a row have found no room at the peer. */
    private int misses;

    ReadyQueue(Timers timers, StreamRtt roundTrips, Lane lane) {
        this.lane = lane;
        this.timers = timers;
        this.roundTrips = roundTrips;
    }

    /** Whether one of its streams may be able to send. */
    boolean isReady() {
        return misses < Math.min(inOrder.size(), MAX_MISSES);
    }

    /** The peer's windows have room again, or a stream may have other leases. */
    void retry() {
        misses = 0;
    }

    /** One that is already queued keeps its position. */
    void add(Sender stream) {
        if (inOrder.isEmpty()) queuingSince = timers.now();
        boolean isStanding = timers.now() - queuingSince >= SendScheduler.STANDING_QUEUE_MILLIS;
        if (inOrder.add(stream) && isStanding && !stream.mayBeKnownToPeer()) newcomers.add(stream);
    }

    /** For a stream that found no room in its turn. The queue has stood meanwhile, even if it was empty. */
    void putBack(Sender stream) {
        inOrder.add(stream);
    }

    void remove(Sender stream) {
        inOrder.remove(stream);
        newcomers.remove(stream);
    }

    /** Gives one stream a turn. If that finds no room in our tunnels, it leaves the queue and goes to {@code passedOver}. */
    void serveNext(Consumer<Sender> passedOver) {
        if (mayBePassed() && serveNewest()) return;
        Sender next = inOrder.removeFirst();
        Progress progress = next.sendFragments();
        switch (progress) {
            case SENT -> {
                turnsSincePass++;
                newcomers.remove(next);
            }
            case IDLE -> newcomers.remove(next);
            case NO_ROOM -> passedOver.accept(next);
            case NO_ROOM_AT_PEER -> {
                misses++;
                inOrder.add(next);
            }
        }
    }

    private boolean mayBePassed() {
        if (newcomers.isEmpty()) return false;
        long waited = timers.now() - inOrder.getFirst().oldestAcceptedAt();
        return turnsSincePass > waited / AGING_MILLIS
                || timers.now() + roundTrips.timeoutMillis()
                        >= inOrder.getFirst().deadline();
    }

    /** A pass is an extra turn, so a stream that finds no room keeps both its place and its right to pass. */
    private boolean serveNewest() {
        Sender newest = newcomers.getLast();
        Progress progress = newest.sendFragments();
        if (progress == Progress.NO_ROOM || progress == Progress.NO_ROOM_AT_PEER) return false;
        if (progress == Progress.SENT) turnsSincePass = 0;
        newcomers.remove(newest);
        if (progress == Progress.SENT && !newest.hasData()) inOrder.remove(newest);
        return true;
    }
}
