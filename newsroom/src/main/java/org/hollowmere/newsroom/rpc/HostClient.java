package org.hollowmere.newsroom.rpc;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.protocol.Request;
import org.hollowmere.newsroom.protocol.Response;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.rpc.RpcTransport;
import org.hollowmere.store.rpc.Timeouts;
import org.jspecify.annotations.Nullable;

/** A channel to one host, which believes nothing that it can check. For one thread at a time. */
public final class HostClient implements AutoCloseable {
    /** Enough chunks to keep a route busy, and few enough to arrive within a message's minute on a slow line. */
    public static final int WINDOW = 8;

    /** For requests whose answers are mostly short, such as letters. */
    static final int WIDE_WINDOW = 128;

    private static final int STALL_CHECKS_PER_RETRY = 4;

    /** The host said no. */
    public static final class Refusal extends IOException {
        private static final long serialVersionUID = 1;

        public final Response.Refusal why;

        Refusal(Response.Refusal why) {
            super(why.name().toLowerCase(Locale.ROOT));
            this.why = why;
        }
    }

    /** The host's response was forged, altered or senseless. */
    public static final class BadResponse extends IOException {
        private static final long serialVersionUID = 1;

        public BadResponse(@Nullable String what) {
            super(what);
        }
    }

    /** The time given to {@link #endAfter} is up. */
    static final class OutOfTime extends IOException {
        private static final long serialVersionUID = 1;
    }

    @FunctionalInterface
    public interface Step<T> {
        void accept(int index, T value) throws IOException;
    }

    @FunctionalInterface
    public interface Requests {
        Request make(int index) throws IOException;
    }

    private final NewsroomId newsroom;
    private final Address address;
    private final RpcTransport.Channel channel;
    private final Timeouts timeouts;
    private BooleanSupplier outOfTime = () -> false;
    private Supplier<Duration> responseTimeout;
    private @Nullable Supplier<Duration> stallTimeout;
    private int chunksReceived;

    public HostClient(RpcTransport network, NewsroomId newsroom, Address address) {
        this.newsroom = newsroom;
        this.address = address;
        channel = network.connect(address);
        timeouts = network.timeouts();
        responseTimeout = timeouts::response;
    }

    public Address address() {
        return address;
    }

    /** Once this long has passed, no further response is waited for. */
    void endAfter(Duration turn) {
        long startedAt = Platform.current().nanoTime();
        endWhen(() -> Futures.hasPassed(turn, startedAt));
    }

    void endWhen(BooleanSupplier turnIsOver) {
        outOfTime = turnIsOver;
    }

    int chunksReceived() {
        return chunksReceived;
    }

    /** Asked anew before each wait for a response. */
    void setResponseTimeout(Supplier<Duration> timeout) {
        responseTimeout = timeout;
    }

    /** While one is set, a wait for a response also fails once the host has acknowledged no byte for this long. */
    void setStallTimeout(@Nullable Supplier<Duration> timeout) {
        stallTimeout = timeout;
    }

    /** A refusal is returned like any other response. */
    public Response ask(Request request) throws IOException {
        return await(channel.call(request.toBytes()));
    }

    public <T extends Response> T ask(Request request, Class<T> expected) throws IOException {
        return as(expected, ask(request));
    }

    /** Makes requests {@code from} to {@code to}, exclusive, with {@link #WINDOW} of them in flight. */
    public void pipeline(int from, int to, Requests requests, Step<Response> onResponse) throws IOException {
        pipeline(from, to, WINDOW, requests, onResponse);
    }

    /** Makes one request for each element, with {@link #WIDE_WINDOW} of them in flight. */
    public <T> void askEach(List<T> elements, Function<T, Request> request, Step<Response> onResponse)
            throws IOException {
        pipeline(0, elements.size(), WIDE_WINDOW, i -> request.apply(elements.get(i)), onResponse);
    }

    private void pipeline(int from, int to, int window, Requests requests, Step<Response> onResponse)
            throws IOException {
        var inFlight = new ArrayDeque<CompletableFuture<byte[]>>();
        try {
            for (int next = from, answered = from; answered < to; answered++) {
                while (next < to && inFlight.size() < window) {
                    inFlight.add(channel.call(requests.make(next++).toBytes()));
                }
                onResponse.accept(answered, await(inFlight.remove()));
            }
        } finally {
            if (!inFlight.isEmpty()) channel.reset();
        }
    }

    public Item getItem(ItemId id) throws IOException {
        Item item = ask(new Request.Get(id), Response.Found.class).item();
        if (!item.id().equals(id)) throw new BadResponse("an item was altered");
        return item;
    }

    /** Fetches items, and passes over those that the host no longer has. */
    public void getItems(List<ItemId> ids, Step<Response.Found> onFound) throws IOException {
        askEach(ids, Request.Get::new, (i, response) -> {
            if (response instanceof Response.Refused(var why) && why.meansAbsent()) return;
            Response.Found found = as(Response.Found.class, response);
            if (!found.item().id().equals(ids.get(i))) throw new BadResponse("an item was altered");
            onFound.accept(i, found);
        });
    }

    public void getChunks(Item item, int from, int to, Step<byte[]> onChunk) throws IOException {
        ItemId id = item.id();
        pipeline(from, to, i -> new Request.GetChunk(id, i), (i, response) -> {
            byte[] chunk = as(Response.Chunk.class, response).sealed();
            if (!item.manifest().matches(i, chunk)) throw new BadResponse("a chunk was altered");
            chunksReceived++;
            onChunk.accept(i, chunk);
        });
    }

    public static <T extends Response> T as(Class<T> expected, Response response) throws IOException {
        if (response instanceof Response.Refused(var why)) throw new Refusal(why);
        if (!expected.isInstance(response)) throw new BadResponse("the response is of the wrong kind");
        return expected.cast(response);
    }

    @Override
    public void close() {
        channel.reset();
    }

    private Response await(CompletableFuture<byte[]> response) throws IOException {
        try {
            if (outOfTime.getAsBoolean()) throw new OutOfTime();
            return Response.parse(awaitBytes(response), newsroom);
        } catch (Malformed e) {
            throw new BadResponse(e.getMessage());
        } finally {
            if (!response.isDone()) channel.reset();
        }
    }

    private byte[] awaitBytes(CompletableFuture<byte[]> response) throws IOException {
        if (stallTimeout == null) return Futures.await(response, responseTimeout.get());
        long startedAt = Platform.current().nanoTime();
        long movedAt = startedAt;
        long acknowledged = 0;
        while (!Futures.completesWithin(response, timeouts.retry().dividedBy(STALL_CHECKS_PER_RETRY))) {
            long before = acknowledged;
            acknowledged = channel.bytesAcknowledged();
            if (acknowledged != before) movedAt = Platform.current().nanoTime();
            if (Futures.hasPassed(stallTimeout.get(), movedAt)) throw new IOException("stalled");
            if (Futures.hasPassed(responseTimeout.get(), startedAt)) throw new IOException("timeout");
        }
        return Futures.await(response, responseTimeout.get());
    }
}
