package org.hollowmere.store.rpc;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.channels.Channel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.stream.Bottleneck;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.node.Deadline;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.jspecify.annotations.Nullable;

/** A {@link RpcTransport} on one of a router's destinations. Each channel is a stream, and each call a message on it. */
public final class StreamNetwork implements RpcTransport {
    /** Takes the streams that others open. It is called on the router's thread. */
    public interface Server {
        void onRequest(Stream stream, long seq, byte[] piece);

        void onRoom(Stream stream);

        void onDelivered(Stream stream);

        void onClosed(Stream stream);

        void onDuplicated(boolean duplicated);
    }

    /** For a client's router to join, or to learn the time again. */
    public static final Duration JOIN_TIMEOUT = Duration.ofSeconds(45);

    private static final long NOT_FOUND = Long.MIN_VALUE;
    private static final long SAMPLE_EVERY_MILLIS = 1_000;

    /** A call goes on with the group's other hosts, and its caller tries this one again. */
    private static final long RECORD_PATIENCE_MILLIS = 500;

    private final RouterLoop loop;
    private final Destination destination;
    private final @Nullable Server server;
    private final CompletableFuture<Void> ready = new CompletableFuture<>();
    private final Map<Stream, StreamChannel> channels = new HashMap<>();
    /** When each peer that it has called was last heard, or {@link #NOT_FOUND}. They are a group's few hosts. */
    private final Map<Address, Long> heardAt = new ConcurrentHashMap<>();

    private final Timer sampling;

    private boolean duplicated;

    /** On the router's thread. With a server the destination is published, and without one it can only dial out. */
    public StreamNetwork(RouterLoop loop, Seed keys, @Nullable Server server) throws Refused {
        this.loop = loop;
        this.server = server;
        sampling = loop.timer(this::sampleProgress);
        destination = loop.destinations().open(keys, server != null, new Events());
    }

    /** Completes when the destination first has tunnels and, if it is published, can be found. */
    public CompletableFuture<Void> ready() {
        return ready;
    }

    @Override
    public Address address() {
        return destination.address();
    }

    @Override
    public long now() throws IOException {
        return time(NetworkTime::now);
    }

    @Override
    public long latest() throws IOException {
        return time(NetworkTime::latest);
    }

    @Override
    public long surelyPast() throws IOException {
        return time(NetworkTime::earliest) - 2 * NetworkTime.MAX_ERROR_MILLIS;
    }

    /** A client waits while its router doubts the time. A host does not, since its callers can ask another. */
    private long time(Function<NetworkTime, Long> reading) throws IOException {
        for (long began = Platform.current().nanoTime();
                ;
                Futures.sleep(timeouts().retry())) {
            Optional<Long> time =
                    Futures.await(loop.submit(() -> Optional.of(loop.router().clock())
                            .filter(NetworkTime::isSynchronised)
                            .map(reading)));
            if (time.isPresent()) return time.get();
            if (server != null || Futures.hasPassed(JOIN_TIMEOUT, began)) {
                throw new IOException("the router does not know the time yet");
            }
        }
    }

    /** Routers that it has links to send keepalives several times in this long. */
    @Override
    public boolean isOffline() {
        Duration silence = timeouts().straggler();
        return isKnownThat(() -> loop.router().heardAt() < loop.now() - silence.toMillis());
    }

    @Override
    public boolean hasStopped() {
        return loop.stopped().isDone();
    }

    @Override
    public boolean losesLongPackets() {
        return isKnownThat(() -> loop.router().status().losesLongPackets());
    }

    @Override
    public boolean lacksSafeRoute() {
        return isKnownThat(destination::lacksSafeRoute);
    }

    /** False too once the router has stopped. */
    private boolean isKnownThat(Supplier<Boolean> onRoutersThread) {
        try {
            return Futures.await(loop.submit(onRoutersThread));
        } catch (IOException _) {
            return false;
        }
    }

    @Override
    public Optional<Duration> silenceOf(Address peer) {
        return Optional.ofNullable(heardAt.get(peer))
                .filter(at -> at != NOT_FOUND)
                .map(at -> Duration.ofMillis(Deadline.monotonicClock() - at));
    }

    @Override
    public boolean isCongested(Address peer) {
        try {
            return Futures.await(loop.submit(() -> isHeldBack(peer)));
        } catch (IOException _) {
            return false;
        }
    }

    @Override
    public Channel connect(Address peer) {
        return new StreamChannel(peer);
    }

    @Override
    public Timeouts timeouts() {
        return Timeouts.DEFAULT;
    }

    /** See {@link Destination#hideIncomingTransfers}. */
    public void hideIncomingTransfers() {
        loop.execute(destination::hideIncomingTransfers);
    }

    public void close() {
        loop.execute(destination::close);
    }

    /** Our calls cannot get out, and its record was not missing. */
    private boolean isHeldBack(Address peer) {
        long lately = loop.now() - timeouts().straggler().toMillis();
        long heard = heardAt.getOrDefault(peer, lately);
        if (heard == NOT_FOUND || loop.router().heardAt() < lately) return false;
        Bottleneck bottleneck = destination.status().heldBackBy();
        return bottleneck == Bottleneck.RELAYS || (bottleneck == Bottleneck.LINE && destination.isReady());
    }

    /** No event tells of the acknowledgement of a part of a message. */
    private void sampleProgress() {
        for (StreamChannel channel : channels.values()) {
            long bytes = requireNonNull(channel.stream).bytesAcknowledged();
            if (bytes != channel.sampledBytes) heardAt.put(channel.peer, loop.now());
            channel.sampledBytes = bytes;
            if (!channel.unanswered.isEmpty()) sampling.after(SAMPLE_EVERY_MILLIS);
        }
    }

    private record Piece(byte[] bytes, boolean isFirst, CompletableFuture<byte[]> call) {}

    /** Its callers each keep only a few calls waiting. */
    private final class StreamChannel implements Channel {
        private final Address peer;
        private final Deque<Piece> unsent = new ArrayDeque<>();
        private final Deque<CompletableFuture<byte[]>> unanswered = new ArrayDeque<>();
        private Pieces responses = new Pieces();
        private @Nullable Stream stream;
        private long sampledBytes;

        StreamChannel(Address peer) {
            this.peer = peer;
        }

        @Override
        public CompletableFuture<byte[]> call(byte[] request) {
            if (loop.stopped().isDone()) return CompletableFuture.failedFuture(new IOException("the router stopped"));
            var response = new CompletableFuture<byte[]>();
            loop.execute(() -> {
                List<byte[]> pieces = Pieces.of(request);
                for (int i = 0; i < pieces.size(); i++) unsent.add(new Piece(pieces.get(i), i == 0, response));
                unanswered.add(response);
                send();
            });
            return response;
        }

        @Override
        public void withdraw(CompletableFuture<byte[]> call) {
            loop.execute(() -> {
                if (unsent.stream().noneMatch(piece -> piece.isFirst && piece.call == call)) return;
                unsent.removeIf(piece -> piece.call == call);
                unanswered.removeIf(each -> each == call);
                call.cancel(false);
                send();
            });
        }

        @Override
        public long progress() throws IOException {
            return Futures.await(
                    loop.submit(() -> stream == null ? 0 : stream.bytesAcknowledged() + stream.fragmentsReceived()));
        }

        @Override
        public void reset() {
            loop.execute(() -> fail(Reason.STREAM_CLOSED));
        }

        void send() {
            try {
                if (stream == null) {
                    stream = destination.connect(peer);
                    stream.awaitRecordOnlyFor(RECORD_PATIENCE_MILLIS);
                    channels.put(stream, this);
                    sampledBytes = 0;
                }
                if (!sampling.isSet()) sampling.after(SAMPLE_EVERY_MILLIS);
                while (!unsent.isEmpty() && stream.hasRoomFor(unsent.element().bytes.length)) {
                    stream.send(new Message(unsent.remove().bytes));
                }
            } catch (Refused refused) {
                fail(refused.reason());
            }
        }

        void onResponse(byte[] piece) {
            heardAt.put(peer, loop.now());
            try {
                if (unanswered.size()
                        <= unsent.stream().filter(it -> Pieces.isLast(it.bytes)).count())
                    throw new Malformed("nothing was asked");
                responses.add(piece).ifPresent(response -> unanswered.remove().complete(response));
            } catch (Malformed _) {
                fail(Reason.STREAM_CLOSED);
            }
        }

        void fail(Reason reason) {
            if (reason.isLackOfRecord()) heardAt.put(peer, NOT_FOUND);
            if (stream != null) {
                channels.remove(stream);
                stream.abort(Reason.STREAM_CLOSED);
                stream = null;
            }
            unsent.clear();
            responses = new Pieces();
            while (!unanswered.isEmpty()) unanswered.remove().completeExceptionally(new IOException(reason.code()));
        }
    }

    private final class Events implements Destination.Listener {
        @Override
        public void onMessage(Stream stream, long seq, Message message, long deadline) {
            StreamChannel channel = channels.get(stream);
            if (channel != null) {
                stream.ack(seq);
                channel.onResponse(message.data());
            } else if (server != null) {
                server.onRequest(stream, seq, message.data());
            } else {
                stream.abort(Reason.STREAM_CLOSED);
            }
        }

        @Override
        public void onRoom(Stream stream) {
            StreamChannel channel = channels.get(stream);
            if (channel != null) channel.send();
            else if (server != null) server.onRoom(stream);
        }

        @Override
        public void onClosed(Stream stream, Reason reason) {
            StreamChannel channel = channels.get(stream);
            if (channel != null) channel.fail(reason);
            else if (server != null) server.onClosed(stream);
        }

        @Override
        public void onReady() {
            ready.complete(null);
        }

        @Override
        public void onDuplicate() {
            followDuplicate();
        }

        /** Nothing announces that a duplicate has gone, but this comes with each renewal of the lease set. */
        @Override
        public void onStillReady() {
            if (duplicated) followDuplicate();
        }

        private void followDuplicate() {
            if (server == null || duplicated == destination.status().duplicated()) return;
            duplicated = !duplicated;
            server.onDuplicated(duplicated);
        }

        @Override
        public void onDelivered(Stream stream, long seq) {
            // For a request it means nothing: only the response says that it was carried out.
            if (server != null) server.onDelivered(stream);
        }

        @Override
        public void onFailed(Stream stream, long seq, Outcome outcome, Reason reason) {
            // A failure ends the stream, so onClosed follows.
        }

        @Override
        public void onPublished(long version) {
            // Callers look the destination up themselves.
        }
    }
}
