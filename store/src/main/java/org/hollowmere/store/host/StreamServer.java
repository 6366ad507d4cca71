package org.hollowmere.store.host;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.node.Deadline;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.store.rpc.Pieces;
import org.hollowmere.store.rpc.RpcTransport;
import org.hollowmere.store.rpc.StreamNetwork;
import org.jspecify.annotations.Nullable;

/**
 * Hands the requests of a published destination to a {@link RpcTransport.Service}, one at a time for each stream, and
 * the streams in turn. One that the service holds takes no thread. It belongs to the router's thread.
 *
 * <p>A response takes the destination's memory until its caller acknowledges it, which a hostile caller never does. So
 * each member of the group has a budget, and all strangers share one. When a budget is exceeded, the stream that has
 * held most for longest is ended, as in longest-queue drop, and never the newcomer's short answer.
 * A stranger's long response waits for room instead, or readers would end each other's streams in turn and none would finish.
 * Tenants share that budget, since the memory has no room for one each. But no stranger keeps them waiting for it.
 */
public final class StreamServer implements StreamNetwork.Server {
    /** More would starve the router's own thread, in a flood of proofs to check. */
    private static final int MAX_WORKING = 16;

    /** With those that only wait for the disk, and so the most that can share a commit. */
    private static final int MAX_THREADS = 256;

    /** The strangers' budget and one hostile member's together leave room in the 6 MiB that streams may have in flight. */
    private static final int STRANGERS_BYTES = 2 << 20;

    private static final int MEMBER_BYTES = 3 << 20;

    /** A stream's next request waits while it has this much unacknowledged. */
    private static final int STRANGER_WINDOW_BYTES = 512 << 10;

    private static final int MEMBER_WINDOW_BYTES = 2 << 20;

    /** Roughly what the streaming layer keeps for a message, besides its bytes. */
    private static final int MESSAGE_OVERHEAD = 256;

    /** No receipt is expected sooner, so among streams that are not yet late the largest is ended. */
    private static final long ROUND_TRIP_MILLIS = 1_000;

    private static final int LONG_BYTES = 64 << 10;
    /** Of the strangers' budget. The rest is for short responses. */
    private static final int ROOM_FOR_LONG_BYTES = STRANGERS_BYTES / 16 * 15;

    /** A response that others wait for has this long, and then must be acknowledged at that rate. */
    private static final long HEAD_START_MILLIS = 3_000;

    private static final int LEAST_BYTES_PER_MILLI = 50;
    private static final long SEARCH_EVERY_MILLIS = 100;

    private record Call(long seq, byte[] request) {}

    private static final class Budget {
        final int limit;
        final int window;
        /** Only those with a charge, so that idle streams cost an eviction nothing. */
        final Set<Caller> charged = new LinkedHashSet<>();

        int callers;
        long used;

        Budget(int limit, int window) {
            this.limit = limit;
            this.window = window;
        }
    }

    private static final class Caller {
        final Stream stream;
        final Budget budget;
        final Deque<Call> calls = new ArrayDeque<>();

        /** The sizes of the responses that have not been acknowledged, the unsent one included. */
        final Deque<Integer> responses = new ArrayDeque<>();

        final Deque<byte[]> unsent = new ArrayDeque<>();
        final Pieces requests = new Pieces();
        final AtomicLong cursor = new AtomicLong();
        /** Present from when its first call is held until that is answered. */
        @Nullable
        CompletableFuture<Void> hold;

        boolean scheduled;
        long requestBytes;
        long responseBytes;
        long charge;
        long waitingSince;
        long acknowledgedBefore;
        /** The length of the response to its first call, if that had no room. The call is then answered anew. */
        int wantedBytes;

        boolean hasItsTurn;

        @Nullable
        Object tenant;

        Caller(Stream stream, Budget budget) {
            this.stream = stream;
            this.budget = budget;
        }

        boolean wantsRoom() {
            return wantedBytes > 0 && !hasItsTurn;
        }

        boolean isStalled(long now) {
            if (wantsRoom() && requestBytes > LONG_BYTES) return true;
            return responseBytes > 0
                    && now - waitingSince
                            > HEAD_START_MILLIS
                                    + (stream.bytesAcknowledged() - acknowledgedBefore) / LEAST_BYTES_PER_MILLI;
        }

        /** Whether a tenant may have its room. A short response that is not yet late is spared. */
        boolean givesWay(long now) {
            return tenant == null && (charge > 2 * RpcTransport.SHORT_BYTES || isStalled(now));
        }

        void beginWaiting(long now) {
            waitingSince = now;
            acknowledgedBefore = stream.bytesAcknowledged();
        }

        void endHold() {
            if (hold != null) hold.complete(null);
        }

        /** Only a few repeats of a held request may wait behind it. All are acknowledged, since they may wait past their deadlines. */
        void keepHolding() {
            if (hold == null || hold.isDone()) return;
            if (calls.size() <= RpcTransport.MAX_HELD
                    && calls.stream().allMatch(it -> Arrays.equals(it.request, calls.element().request)))
                stream.ack(calls.getLast().seq);
            else endHold();
        }

        boolean isBlocked() {
            return !unsent.isEmpty() || unborrowedBytes() >= budget.window;
        }

        /** What a fast stream has on loan takes nothing from the other callers. */
        long unborrowedBytes() {
            return Math.max(0, responseBytes - stream.borrowedBytes());
        }
    }

    private final Executor loop;
    private final LongSupplier clock;
    private final Executor workers;
    private final RpcTransport.Service service;
    private final Map<Stream, Caller> callers = new HashMap<>();
    private final Set<Caller> ready = new LinkedHashSet<>();
    private final Budget strangers = new Budget(STRANGERS_BYTES, STRANGER_WINDOW_BYTES);
    private final Map<Address, Budget> members = new HashMap<>();
    private final RoomQueue<Caller> wantingRoom = new RoomQueue<>();

    private long nextSearchAt = Long.MIN_VALUE;
    private int working;
    private int atDisk;

    public StreamServer(RouterLoop loop, RpcTransport.Service service) {
        this(
                loop,
                Deadline::monotonicClock,
                Executors.newCachedThreadPool(
                        Thread.ofPlatform().name("host").daemon().factory()),
                service);
    }

    StreamServer(Executor loop, LongSupplier clockMillis, Executor workers, RpcTransport.Service service) {
        this.loop = loop;
        this.clock = clockMillis;
        this.workers = workers;
        this.service = service;
    }

    @Override
    public void onRequest(Stream stream, long seq, byte[] piece) {
        Caller caller = callers.computeIfAbsent(stream, this::admit);
        try {
            caller.requests.add(piece).ifPresent(request -> {
                Call first = caller.calls.peek();
                caller.calls.add(new Call(
                        seq,
                        first != null && Arrays.equals(first.request, request)
                                ? first.request
                                : request)); // Repeats share their bytes.

                caller.requestBytes += request.length + MESSAGE_OVERHEAD;
                caller.keepHolding();
                advance(caller);
            });
        } catch (Malformed _) {
            evict(caller);
        }
    }

    @Override
    public void onRoom(Stream stream) {
        Caller caller = callers.get(stream);
        if (caller != null) advance(caller);
    }

    @Override
    public void onDelivered(Stream stream) {
        Caller caller = callers.get(stream);
        if (caller == null) return;
        caller.responseBytes -= caller.responses.remove();
        caller.beginWaiting(clock.getAsLong());
        advance(caller);
    }

    @Override
    public void onClosed(Stream stream) {
        forget(stream);
        dispatch();
    }

    private void forget(Stream stream) {
        Caller caller = callers.remove(stream);
        if (caller == null) return;
        ready.remove(caller);
        stopWanting(caller);
        caller.budget.used -= caller.charge;
        caller.budget.charged.remove(caller);
        caller.endHold();
        if (--caller.budget.callers == 0) members.remove(stream.peer(), caller.budget);
    }

    @Override
    public void onDuplicated(boolean duplicated) {
        service.onDuplicated(duplicated);
    }

    private Caller admit(Stream stream) {
        Budget budget = service.isMember(stream.peer())
                ? members.computeIfAbsent(stream.peer(), _ -> new Budget(MEMBER_BYTES, MEMBER_WINDOW_BYTES))
                : strangers;
        budget.callers++;
        return new Caller(stream, budget);
    }

    private void advance(Caller caller) {
        try {
            while (!caller.unsent.isEmpty() && caller.stream.hasRoomFor(caller.unsent.element().length)) {
                caller.stream.send(new Message(caller.unsent.remove()));
            }
            if (!caller.scheduled && !caller.calls.isEmpty() && !caller.isBlocked()) {
                caller.scheduled = true;
                ready.add(caller);
            }
            charge(caller);
        } catch (Refused _) {
            evict(caller);
        }
        dispatch();
    }

    /** Requests take memory too until they are answered, but are the caller's doing only while it blocks its stream. */
    private void charge(Caller caller) {
        Budget budget = caller.budget;
        long charge = caller.unborrowedBytes()
                + (caller.isBlocked() || caller.wantsRoom() ? caller.requestBytes : 0)
                + (caller.hasItsTurn ? caller.wantedBytes : 0);
        budget.used += charge - caller.charge;
        caller.charge = charge;
        if (charge > 0) budget.charged.add(caller);
        else budget.charged.remove(caller);
        long now = clock.getAsLong();
        while (budget.used > budget.limit) {
            Caller worst = Collections.max(
                    budget.charged,
                    Comparator.comparingLong(each -> each.charge * (now - each.waitingSince + ROUND_TRIP_MILLIS)));
            evict(
                    worst.tenant == null
                            ? worst
                            : largest(budget, it -> it.givesWay(now)).orElse(worst));
        }
    }

    private void evict(Caller caller) {
        forget(caller.stream);
        caller.stream.abort(Reason.PEER_FULL);
    }

    private static Optional<Caller> largest(Budget budget, Predicate<Caller> mayBeEnded) {
        return budget.charged.stream().filter(mayBeEnded).max(Comparator.comparingLong(it -> it.charge));
    }

    private boolean makeRoomFor(Caller next) {
        long now = clock.getAsLong();
        while (strangers.used + next.wantedBytes > ROOM_FOR_LONG_BYTES) {
            if (now < nextSearchAt) return false;
            Optional<Caller> stalled =
                    largest(strangers, it -> it.isStalled(now) || (next.tenant != null && it.givesWay(now)));
            if (stalled.isEmpty()) nextSearchAt = now + SEARCH_EVERY_MILLIS;
            else evict(stalled.get());
        }
        return true;
    }

    private void stopWanting(Caller caller) {
        wantingRoom.remove(caller, caller.tenant, caller.wantedBytes / LONG_BYTES);
    }

    private void giveTurns() {
        while (wantingRoom.first().isPresent()) {
            Caller next = wantingRoom.first().orElseThrow();
            if (!makeRoomFor(next)) return;
            if (!callers.containsKey(next.stream)) continue;
            stopWanting(next);
            next.hasItsTurn = true;
            if (next.responses.isEmpty()) next.beginWaiting(clock.getAsLong());
            ready.add(next);
            charge(next);
        }
    }

    private void dispatch() {
        giveTurns();
        while (working < MAX_WORKING && working + atDisk < MAX_THREADS && !ready.isEmpty()) {
            Caller caller = ready.iterator().next();
            ready.remove(caller);
            working++;
            Address peer = caller.stream.peer();
            byte[] request = caller.calls.element().request;
            workers.execute(new Work(caller, peer, request));
        }
    }

    /** One request, on a worker's thread. */
    private final class Work implements Runnable, RpcTransport.Server {
        private final Caller caller;
        private final Address peer;
        private final byte[] request;
        private final boolean mayHold;
        private boolean isAtDisk;
        private @Nullable CompletableFuture<Void> held;

        Work(Caller caller, Address peer, byte[] request) {
            this.caller = caller;
            this.peer = peer;
            this.request = request;
            mayHold = caller.hold == null;
        }

        @Override
        public void run() {
            try {
                byte[] response = service.answer(peer, request, this);
                CompletableFuture<Void> hold = held;
                loop.execute(hold == null ? () -> onResponse(caller, response) : () -> onHeld(caller, hold));
            } finally {
                loop.execute(() -> {
                    if (isAtDisk) atDisk--;
                    else working--;
                    dispatch();
                });
            }
        }

        @Override
        public void onWaitingForDisk() {
            isAtDisk = true;
            loop.execute(() -> {
                working--;
                atDisk++;
                dispatch();
            });
        }

        @Override
        public void onTenant(Object account) {
            loop.execute(() -> caller.tenant = account);
        }

        @Override
        public AtomicLong cursor() {
            return caller.cursor;
        }

        @Override
        public boolean mayHold() {
            return mayHold;
        }

        @Override
        public void hold(CompletableFuture<Void> until, Duration limit) {
            held = until.completeOnTimeout(null, limit.toMillis(), TimeUnit.MILLISECONDS);
        }
    }

    private void onHeld(Caller caller, CompletableFuture<Void> hold) {
        caller.hold = hold;
        if (callers.containsKey(caller.stream)) caller.keepHolding();
        else caller.endHold();
        var _ = hold.thenRunAsync(
                () -> {
                    if (callers.containsKey(caller.stream)) ready.add(caller);
                    dispatch();
                },
                loop);
    }

    /** A request is acknowledged only now, so the streaming layer's window bounds the queue of requests. */
    private void onResponse(Caller caller, byte[] response) {
        if (!callers.containsKey(caller.stream)) return;
        if (caller.budget == strangers
                && response.length > LONG_BYTES
                && !caller.hasItsTurn
                && strangers.used + response.length > ROOM_FOR_LONG_BYTES) {
            caller.wantedBytes = response.length;
            wantingRoom.add(caller, caller.tenant, response.length / LONG_BYTES);
            if (caller.tenant != null) nextSearchAt = Long.MIN_VALUE;
            charge(caller);
            return;
        }
        caller.hasItsTurn = false;
        caller.wantedBytes = 0;
        Call call = caller.calls.remove();
        caller.hold = null;
        caller.stream.ack(call.seq);
        caller.requestBytes -= call.request.length + MESSAGE_OVERHEAD;
        if (caller.responses.isEmpty()) caller.beginWaiting(clock.getAsLong());
        for (byte[] piece : Pieces.of(response)) {
            caller.responses.add(piece.length + MESSAGE_OVERHEAD);
            caller.responseBytes += caller.responses.getLast();
            caller.unsent.add(piece);
        }
        caller.scheduled = false;
        advance(caller);
    }
}
