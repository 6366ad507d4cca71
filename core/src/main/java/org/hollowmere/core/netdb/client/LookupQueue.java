package org.hollowmere.core.netdb.client;

import java.util.Comparator;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.hollowmere.core.flow.RateMeter;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;

/**
 * Decides which of a destination's lookups sends the next request. First tries and retries have one budget, which replies
 * refill: so many may be unanswered as were answered in the last second, and a few more. It therefore grows to what the
 * tunnels and floodfills carry, and silence never raises it.
 *
 * <p>It is a multilevel feedback queue. A record mostly takes one request and an absent one eight, so lookups that have met
 * fewer misses go first. Among equals the oldest does, so that some finish and not all are late.
 */
final class LookupQueue {
    /** Enough for a few absent records, or for twenty first contacts with their hedges. */
    static final int FIRST_REQUESTS = 64;

    /** Little more than a round trip, so the requests that wait in some queue do not time out there. */
    private static final long REFILL_SPAN_MILLIS = 1_000;

    /** One replica often lacks a record that exists. */
    private static final int MISSES_IF_ABSENT = 2;
    /** In a small network so may three. From the second miss on, each request is taken to be another. */
    private static final int MISSES_TO_COME_LAST = 4;

    /** How often a shut congestion window is tried. */
    private static final long POLL_MILLIS = 50;

    /** Bounds the work of one turn of the router. Each request costs a key agreement. */
    private static final int MAX_SERVED_AT_ONCE = 64;

    private static final Comparator<Ticket> ORDER =
            Comparator.<Ticket>comparingInt(ticket -> ticket.misses).thenComparingLong(ticket -> ticket.number);

    /** One lookup's place. */
    final class Ticket {
        private final long number = issued++;
        private final Runnable onTurn;
        private int misses;
        private long waitingSince = Timers.NEVER;

        private Ticket(Runnable onTurn) {
            this.onTurn = onTurn;
        }

        boolean mayAsk() {
            return (waiting.isEmpty() || ORDER.compare(this, waiting.first()) <= 0) && hasRoom();
        }

        /** It is called back when it may ask. */
        void await() {
            waitingSince = Math.min(waitingSince, timers.now());
            waiting.add(this);
            serving.noLaterThan(timers.now() + POLL_MILLIS);
        }

        /** For an address that had no record a moment ago. Before it first asks. */
        void comeLast() {
            assert !isWaiting();
            misses = MISSES_TO_COME_LAST;
        }

        boolean isWaiting() {
            return waitingSince != Timers.NEVER;
        }

        void leave() {
            waiting.remove(this);
            waitingSince = Timers.NEVER;
        }

        void onAsked() {
            leave();
            unanswered++;
            if (misses >= MISSES_IF_ABSENT) misses = Math.min(misses + 1, MISSES_TO_COME_LAST);
        }

        /** A floodfill has answered, without a record that is of use. */
        void onMiss() {
            boolean waits = waiting.remove(this);
            if (misses < MISSES_IF_ABSENT) misses++;
            if (waits) waiting.add(this);
        }
    }

    private final Timers timers;
    private final BooleanSupplier windowHasRoom;
    private final LongConsumer onWaiting;
    private final TreeSet<Ticket> waiting = new TreeSet<>(ORDER);
    private final RateMeter answered = new RateMeter(REFILL_SPAN_MILLIS);
    private final Timer serving;
    private long issued;
    private int unanswered;

    /** @param onWaiting is told how long the next lookup has waited, unless its address is probably offline */
    LookupQueue(Timers timers, BooleanSupplier windowHasRoom, LongConsumer onWaiting) {
        this.timers = timers;
        this.windowHasRoom = windowHasRoom;
        this.onWaiting = onWaiting;
        this.serving = timers.timer(this::serve);
    }

    Ticket ticket(Runnable onTurn) {
        return new Ticket(onTurn);
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    /** A request was answered while it was still awaited. */
    void onAnswered() {
        answered.add(1, timers.now());
        onGivenUp(1);
    }

    /** So many requests are no longer awaited. */
    void onGivenUp(int requests) {
        unanswered -= requests;
        assert unanswered >= 0;
        if (requests > 0 && !waiting.isEmpty()) serving.noLaterThan(timers.now());
    }

    private boolean hasRoom() {
        return unanswered < FIRST_REQUESTS + answered.recentTotal(timers.now()) && windowHasRoom.getAsBoolean();
    }

    private void serve() {
        int served = 0;
        for (; served < MAX_SERVED_AT_ONCE && !waiting.isEmpty() && hasRoom(); served++) {
            Ticket next = waiting.first();
            next.leave();
            next.onTurn.run();
        }
        if (waiting.isEmpty()) return;
        if (waiting.first().misses < MISSES_IF_ABSENT) onWaiting.accept(timers.now() - waiting.first().waitingSince);
        serving.after(served == MAX_SERVED_AT_ONCE ? 1 : POLL_MILLIS);
    }
}
