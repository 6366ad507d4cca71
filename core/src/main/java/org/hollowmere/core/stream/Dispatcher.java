package org.hollowmere.core.stream;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.hollowmere.core.time.Allowance;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.tunnel.Bounce;
import org.hollowmere.core.tunnel.Tunnel;

/**
 * Shares a destination's outbound tunnels among its streams. Work waits here, not in the tunnels, so that answers and
 * small messages can pass transfers, and so that time spent waiting is never taken for a loss.
 */
final class Dispatcher {
    private static final int SMALL_BACKLOG = 40;
    private static final int CROWDED_SMALL_BACKLOG = 5;
    private static final int LEAST_OVERLOAD = 40;
    private static final int PASSES_PER_SECOND = 2;
    private static final long SLOW_WAIT_MILLIS = 250;
    private static final long CONGESTION_LASTS_MILLIS = 3_000;
    private static final long STARVED_WAIT_MILLIS = 1_000;
    private static final long STANDING_WAIT_MILLIS = 4_000;
    private static final long SLOT_MILLIS = 100;
    private static final int MAX_RECENT_SENDS = 1024;
    private static final int MAX_PASSED_OVER = 64;

    /** No bounce comes later than this after its parcel. */
    static final long BOUNCE_MILLIS = 5_000;

    enum Progress {
        SENT,
        /** Nothing to send, or held up by something that will wake the stream. */
        IDLE,
        NO_ROOM
    }

    private record Turn(int backlog, long since) {}

    private record Send(long leaseId, Courier courier, long at) {}

    private final Surroundings around;
    private final RoundTrip roundTrips = new RoundTrip();

    private final Recent parcelsSent = new Recent();
    private final BusyLeases busyLeases = new BusyLeases();
    private final ArrayDeque<Send> recentSends = new ArrayDeque<>(2);
    private final LinkedHashMap<Courier, Turn> express = new LinkedHashMap<>(2);
    private final LinkedHashMap<Courier, Turn> answers = new LinkedHashMap<>(2);
    private final LinkedHashMap<Courier, Turn> small = new LinkedHashMap<>(2);
    private final LinkedHashMap<Courier, Turn> bulk = new LinkedHashMap<>(2);
    private final TransferBrake brake;
    private final Timer nextSlot;
    private final Allowance passes;
    private int smallBacklog;
    private boolean scheduled;
    private boolean tailServed;
    private long congestedUntil = Long.MIN_VALUE;
    private long starvedUntil = Long.MIN_VALUE;
    private long slotEnds = Long.MIN_VALUE;
    private int slotAllowance;

    Dispatcher(Surroundings around) {
        this.around = around;
        this.brake = new TransferBrake(around, this::resume);
        this.passes = new Allowance(around.timers(), PASSES_PER_SECOND, PASSES_PER_SECOND);
        this.nextSlot = around.timers().timer(this::resume);
    }

    /** Round trips of all streams, as a first guess for a new one. */
    RoundTrip roundTrips() {
        return roundTrips;
    }

    BusyLeases busyLeases() {
        return busyLeases;
    }

    /** Whether the network has lately pushed back. Nothing is sent twice then. */
    boolean isCongested() {
        return around.now() < congestedUntil || around.tunnels().isCrowded();
    }

    /** Whether even small messages have lately had a long wait for our own tunnels. */
    boolean isStarved() {
        return around.now() < starvedUntil;
    }

    /** Whether the small messages that wait are more than about ten seconds of work. */
    boolean isOverloaded() {
        return smallBacklog > LEAST_OVERLOAD && smallBacklog > parcelsSent.at(around.now());
    }

    /**
     * Whether a new stream may go ahead of the queue. After a rush, the queue and its retries can fill a thin line for
     * a minute, and nothing that was begun meanwhile would get through.
     */
    boolean hasPass() {
        return (isStarved() || isOverloaded()) && passes.has();
    }

    boolean takePass() {
        return hasPass() && passes.take();
    }

    private void onBusy() {
        congestedUntil = around.now() + CONGESTION_LASTS_MILLIS;
    }

    void requestAnswer(Courier courier) {
        answers.putIfAbsent(courier, new Turn(0, around.now()));
        resume();
    }

    /** Queues a stream that has {@code backlog} parcels to send. One that is queued already keeps its place. */
    void request(Courier courier, int backlog) {
        Turn old = small.get(courier);
        if (old == null && backlog <= CROWDED_SMALL_BACKLOG && courier.hasPass()) {
            express.putIfAbsent(courier, new Turn(0, around.now()));
        } else if (backlog <= (around.tunnels().isCrowded() ? CROWDED_SMALL_BACKLOG : SMALL_BACKLOG)) {
            bulk.remove(courier);
            small.put(courier, new Turn(backlog, old == null ? around.now() : old.since));
            smallBacklog += backlog - (old == null ? 0 : old.backlog);
        } else {
            leave(small, courier);
            bulk.putIfAbsent(courier, new Turn(0, around.now()));
        }
        resume();
    }

    void remove(Courier courier) {
        express.remove(courier);
        answers.remove(courier);
        leave(small, courier);
        bulk.remove(courier);
    }

    void resume() {
        if (scheduled) return;
        scheduled = true;
        around.timers().defer(this::run);
    }

    void onSent(Courier courier, long leaseId, int parcels) {
        long now = around.now();
        parcelsSent.add(parcels, now);
        slotAllowance -= parcels;
        busyLeases.onSent(leaseId, now);
        if (busyLeases.freeAt(leaseId) > now + SLOT_MILLIS) onBusy();
        while (!recentSends.isEmpty()
                && (recentSends.size() >= MAX_RECENT_SENDS || now - recentSends.element().at > BOUNCE_MILLIS)) {
            recentSends.remove();
        }
        Send last = recentSends.peekLast();
        if (last != null && last.leaseId == leaseId && last.courier.equals(courier)) recentSends.removeLast();
        recentSends.add(new Send(leaseId, courier, now));
    }

    /** Tells the streams that have lately sent to a lease. */
    void onBounce(long leaseId, Bounce bounce) {
        List<Courier> senders = recentSends.stream()
                .filter(send -> send.leaseId == leaseId && around.now() - send.at <= BOUNCE_MILLIS)
                .map(Send::courier)
                .distinct()
                .toList();
        if (bounce == Bounce.BUSY && !senders.isEmpty()) {
            onBusy();
            busyLeases.onBusy(leaseId, around.now());
        }
        for (Courier sender : senders) sender.onBounce(leaseId, bounce, senders.size() == 1);
    }

    private void run() {
        scheduled = false;
        if (!around.time().isSure() || around.tunnels().inbound().isEmpty()) return;
        serve(express, 1);
        serve(answers, 1);
        boolean crowded = around.tunnels().isCrowded();
        serve(small, crowded ? 1 : SMALL_BACKLOG + 1);
        serve(bulk, crowded ? 1 : 4);
    }

    private boolean mayTransfer() {
        return brake.allows(() -> bulk.keySet().stream()
                .limit(MAX_PASSED_OVER)
                .mapToInt(Courier::inFlight)
                .sum());
    }

    /** Gives each stream in a lane up to {@code share} parcels at a time, until the lane or the room runs out. */
    private void serve(SequencedMap<Courier, Turn> lane, int share) {
        List<Map.Entry<Courier, Turn>> passedOver = new ArrayList<>(0);
        while (!lane.isEmpty() && passedOver.size() < MAX_PASSED_OVER && (lane != bulk || mayTransfer()) && hasRoom()) {
            Map.Entry<Courier, Turn> next = lane == small && isNewestsTurn() ? lane.lastEntry() : lane.firstEntry();
            Courier courier = next.getKey();
            leave(lane, courier);
            long waited = lane == bulk ? 0 : around.now() - next.getValue().since;
            if (waited > SLOW_WAIT_MILLIS) onBusy();
            if (waited > STARVED_WAIT_MILLIS) starvedUntil = congestedUntil;
            Progress progress = Progress.SENT;
            for (int i = 0; i < (isStarved() ? 1 : share) && progress == Progress.SENT; i++) {
                progress = courier.sendNext(lane == answers);
            }
            if (progress == Progress.SENT && lane == bulk) brake.onSent();
            if (progress == Progress.NO_ROOM) passedOver.add(next);
            else if (progress == Progress.SENT && lane != answers) courier.requestTurn();
            // Finishing one stream's messages before beginning another's keeps the average wait short.
            boolean staysFirst =
                    lane == small || (lane == bulk && around.tunnels().isCrowded());
            if (staysFirst && lane.containsKey(courier)) lane.putFirst(courier, lane.get(courier));
            courier.onServed();
        }
        for (Map.Entry<Courier, Turn> entry : passedOver.reversed()) {
            lane.putFirst(entry.getKey(), entry.getValue());
            smallBacklog += entry.getValue().backlog;
        }
    }

    /** Behind a queue that never empties everything would be served too late, so every other turn goes to its tail. */
    private boolean isNewestsTurn() {
        if (around.now() - small.firstEntry().getValue().since < STANDING_WAIT_MILLIS) return false;
        tailServed = !tailServed;
        return tailServed;
    }

    private void leave(Map<Courier, Turn> lane, Courier courier) {
        Turn turn = lane.remove(courier);
        if (turn != null) smallBacklog -= turn.backlog;
    }

    private boolean hasRoom() {
        for (Tunnel.Outbound tunnel : around.tunnels().outbound()) if (tunnel.hasRoom()) return isWithinPace();
        return false;
    }

    /** An empty tunnel takes a burst that is many seconds of a starved line, so feed it at twice the recent rate. */
    private boolean isWithinPace() {
        long now = around.now();
        if (now >= slotEnds) {
            slotEnds = now + SLOT_MILLIS;
            slotAllowance = 1 + (int) (2 * parcelsSent.at(now) * SLOT_MILLIS / Recent.SPAN_MILLIS);
        }
        if (slotAllowance > 0 || !isStarved()) return true;
        nextSlot.at(slotEnds);
        return false;
    }
}
