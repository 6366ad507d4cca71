package org.hollowmere.lab.machine;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.rpc.RpcTransport;
import org.hollowmere.store.rpc.Timeouts;
import org.jspecify.annotations.Nullable;

/**
 * What the streaming layer promises, and no more: a message arrives once and in order, or its stream fails within a
 * minute. A request whose stream has failed may have been carried out, or may yet be.
 */
public final class SimNetwork {
    private static final long MIN_FAILURE_NANOS = Duration.ofMillis(500).toNanos();
    private static final long MAX_FAILURE_NANOS = Duration.ofSeconds(60).toNanos();

    /** A message takes between {@code delay} and twice that, after the time that its bytes take. */
    public record Line(Duration delay, long bytesPerSecond) {}

    /** Sees each request as it is sent. */
    @FunctionalInterface
    public interface Observer {
        void onRequest(SimMachine from, byte[] request);
    }

    private record Listener(SimProcess process, RpcTransport.Service service) {}

    private final Scheduler scheduler;
    private final Line line;
    private final RandomGenerator random;
    private final Observer observer;
    private final Map<Address, List<Listener>> listeners = new HashMap<>();
    private final List<BiPredicate<SimMachine, SimMachine>> partitions = new ArrayList<>();

    public SimNetwork(Scheduler scheduler, Line line, RandomGenerator random, Observer observer) {
        this.scheduler = scheduler;
        this.line = line;
        this.random = random;
        this.observer = observer;
    }

    public RpcTransport join(SimProcess process, Address address) {
        return new Endpoint(process, address);
    }

    /** If two running processes have one address, each stream reaches either. */
    public void listen(SimProcess process, Address address, RpcTransport.Service service) {
        listeners.computeIfAbsent(address, _ -> new ArrayList<>()).add(new Listener(process, service));
    }

    /** Loses what one machine sends to another if {@code cuts} says so, until the returned action is run. */
    public Runnable partition(BiPredicate<SimMachine, SimMachine> cuts) {
        partitions.add(cuts);
        return () -> partitions.remove(cuts);
    }

    private @Nullable Listener find(Address address) {
        List<Listener> running = listeners.getOrDefault(address, List.of()).stream()
                .filter(each -> each.process.isAlive())
                .toList();
        return running.isEmpty() ? null : running.get(running.size() == 1 ? 0 : random.nextInt(running.size()));
    }

    private boolean isCut(SimProcess from, SimProcess to) {
        return partitions.stream().anyMatch(cuts -> cuts.test(from.machine(), to.machine()));
    }

    private final class Endpoint implements RpcTransport {
        private final SimProcess process;
        private final Address address;

        Endpoint(SimProcess process, Address address) {
            this.process = process;
            this.address = address;
        }

        @Override
        public Address address() {
            return address;
        }

        @Override
        public long now() throws IOException {
            return process.machine().networkTime();
        }

        @Override
        public Timeouts timeouts() {
            return Timeouts.DEFAULT;
        }

        @Override
        public Channel connect(Address peer) {
            return new Channel() {
                private @Nullable Stream stream;

                @Override
                public CompletableFuture<byte[]> call(byte[] request) {
                    process.checkAlive();
                    observer.onRequest(process.machine(), request);
                    if (stream == null || stream.closed) stream = new Stream(Endpoint.this, peer);
                    return stream.call(request);
                }

                @Override
                public long progress() {
                    return stream == null ? 0 : stream.bytesAcknowledged();
                }

                @Override
                public void reset() {
                    if (stream != null) stream.close();
                }
            };
        }
    }

    /** One direction of a stream. */
    private final class Pipe {
        private long sentAt;
        private long arrivesAt;
        private long bytesAccepted;

        long bytesSent() {
            return bytesAccepted - Math.max(0, sentAt - scheduler.now()) * line.bytesPerSecond / 1_000_000_000L;
        }

        void send(int bytes, Runnable onArrival) {
            bytesAccepted += bytes;
            long delay = line.delay.toNanos();
            sentAt = Math.max(sentAt, scheduler.now()) + bytes * 1_000_000_000L / line.bytesPerSecond;
            arrivesAt = Math.max(arrivesAt, sentAt + random.nextLong(delay, 2 * delay));
            scheduler.after(arrivesAt - scheduler.now(), onArrival);
        }
    }

    private final class Stream {
        private final Endpoint caller;
        private final Address peer;
        private final Pipe out = new Pipe();
        private final Pipe back = new Pipe();
        private final AtomicLong cursor = new AtomicLong();
        private final Deque<byte[]> requests = new ArrayDeque<>();
        private final Deque<CompletableFuture<byte[]>> unanswered = new ArrayDeque<>();
        private @Nullable Listener server;

        /** Nothing more gets through, but the caller may not know yet. */
        private boolean broken;

        private boolean closed;
        private long bytesAcknowledged;

        Stream(Endpoint caller, Address peer) {
            this.caller = caller;
            this.peer = peer;
        }

        CompletableFuture<byte[]> call(byte[] request) {
            var response = new CompletableFuture<byte[]>();
            unanswered.add(response);
            out.send(request.length, () -> onRequest(request));
            return response;
        }

        long bytesAcknowledged() {
            if (!broken && server != null && !isCut(caller.process, server.process))
                bytesAcknowledged = out.bytesSent();
            return bytesAcknowledged;
        }

        void close() {
            closed = true;
            while (!unanswered.isEmpty()) unanswered.remove().completeExceptionally(new IOException("stream_closed"));
        }

        private void onRequest(byte[] request) {
            if (server == null) {
                server = find(peer);
                if (server != null && server.process.isAlive()) server.process.onDeath(this::breakOff);
            }
            Listener to = server;
            if (broken || to == null || !to.process.isAlive() || isCut(caller.process, to.process)) {
                breakOff();
                return;
            }
            requests.add(request);
            if (requests.size() == 1) to.process.start(() -> serve(to));
        }

        private void serve(Listener by) {
            while (!requests.isEmpty()) {
                byte[] response = answer(by.service, requests.element());
                by.process.checkAlive();
                requests.remove();
                back.send(response.length, () -> onResponse(by, response));
            }
        }

        /** Unlike a real server, it holds a request whatever the stream's next one is. */
        private byte[] answer(RpcTransport.Service service, byte[] request) {
            var holds = new ArrayList<CompletableFuture<Void>>();
            var server = new RpcTransport.Server() {
                @Override
                public AtomicLong cursor() {
                    return cursor;
                }

                @Override
                public boolean mayHold() {
                    return holds.isEmpty();
                }

                @Override
                public void hold(CompletableFuture<Void> until, Duration limit) {
                    holds.add(until);
                    scheduler.after(limit.toNanos(), () -> until.complete(null));
                }
            };
            byte[] response = service.answer(caller.address, request, server);
            try {
                for (CompletableFuture<Void> hold : holds) Futures.await(hold);
            } catch (IOException _) {
                return response; // Its process has been killed.
            }
            return holds.isEmpty() ? response : service.answer(caller.address, request, server);
        }

        private void onResponse(Listener from, byte[] response) {
            if (isCut(from.process, caller.process)) breakOff();
            if (!broken && !closed) unanswered.remove().complete(response);
        }

        private void breakOff() {
            if (broken) return;
            broken = true;
            long limit = random.nextBoolean() ? MAX_FAILURE_NANOS : MAX_FAILURE_NANOS / 10;
            scheduler.after(random.nextLong(MIN_FAILURE_NANOS, limit), this::close);
        }
    }
}
