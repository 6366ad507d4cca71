package org.hollowmere.newsroom.rpc;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.newsroom.protocol.Records;
import org.hollowmere.store.client.ChunkPipeline;
import org.hollowmere.store.client.HostChannel;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.rpc.Timeouts;
import org.jspecify.annotations.Nullable;

/** A stream to one host for files, which believes nothing that it can check. For one thread at a time. */
public final class HostClient implements AutoCloseable {
    private static final int STALL_CHECKS_PER_RETRY = 4;

    /** A host that serves has said that it does not have what was asked for. */
    public static final class Absent extends IOException {
        private static final long serialVersionUID = 1;
    }

    @FunctionalInterface
    public interface Step<T> {
        void accept(int index, T value) throws IOException;
    }

    @FunctionalInterface
    interface Requests {
        Request make(int index) throws IOException;
    }

    private final Records records;
    private final HostChannel channel;
    private final Timeouts timeouts;
    private BooleanSupplier turnIsOver = () -> false;
    private @Nullable Supplier<Duration> stallTimeout;
    private int chunksReceived;

    public HostClient(HostGroup hosts, Address address) {
        records = hosts.records();
        channel = hosts.client().connect(address);
        timeouts = hosts.network().timeouts();
    }

    public Address address() {
        return channel.address();
    }

    public Item getItem(ItemId id) throws IOException {
        HostChannel.Answer answer = await(channel.send(new Request.Get(List.of(Records.idOf(id)))));
        List<byte[]> found = answer.as(Response.Records.class).each();
        if (found.isEmpty() || found.getFirst().length == 0) throw absence(answer);
        return switch (parse(found.getFirst())) {
            case NewsroomRecord.Mail(var _, Item item) when item.id().equals(id) -> item;
            case NewsroomRecord.Deletion _ -> throw absence(answer);
            default -> throw new IOException("an item was altered");
        };
    }

    public void getChunks(Item item, int from, int to, Step<byte[]> onChunk) throws IOException {
        RecordId id = Records.idOf(item.id());
        var calls = new ChunkPipeline(from, to, index -> channel.send(new Request.GetChunk(id, index)));
        long startedAt = Platform.current().nanoTime();
        for (int i = from; i < to; i++) {
            // Slow start. On a slow line, a chunk's lost fragments would otherwise wait behind later chunks until its
            // time is up.
            long arrivingSoon = (i - from)
                    * timeouts.straggler().toMillis()
                    / (Futures.since(startedAt).toMillis() + 1);
            HostChannel.Answer answer = await(calls.next(Math.clamp(arrivingSoon, 1, Integer.MAX_VALUE)));
            if (answer.response().equals(Response.Declined.as(Refusal.Reason.NOT_HELD))) throw absence(answer);
            byte[] chunk = answer.as(Response.Chunk.class).bytes();
            if (!item.manifest().matches(i, chunk)) throw new IOException("a chunk was altered");
            chunksReceived++;
            onChunk.accept(i, chunk);
        }
    }

    @Override
    public void close() {
        channel.close();
    }

    /** Passes on the items whose tombstones the host shows. */
    void getTombstones(List<RecordId> ids, Consumer<ItemId> onDeleted) throws IOException {
        if (ids.isEmpty()) return;
        for (byte[] bytes : channel.send(new Request.Get(ids))
                .await(timeouts.straggler())
                .as(Response.Records.class)
                .each()) {
            if (bytes.length > 0 && parse(bytes) instanceof NewsroomRecord.Deletion deletion)
                onDeleted.accept(deletion.tombstone().item(records.newsroom()));
        }
    }

    /** Once that is so, no further response is waited for. */
    void endWhen(BooleanSupplier isOver) {
        turnIsOver = isOver;
    }

    int chunksReceived() {
        return chunksReceived;
    }

    /** A wait for a response then also fails once the host has neither acknowledged nor sent anything for this long. */
    void setStallTimeout(Supplier<Duration> timeout) {
        stallTimeout = timeout;
    }

    /** Makes requests {@code from} to {@code to}, exclusive, with several in flight. */
    void pipeline(int from, int to, Requests requests, Step<HostChannel.Answer> onAnswer) throws IOException {
        var calls = new ChunkPipeline(from, to, index -> channel.send(requests.make(index)));
        for (int index = from; index < to; index++) onAnswer.accept(index, await(calls.next()));
    }

    private HostChannel.Answer await(HostChannel.Call call) throws IOException {
        if (turnIsOver.getAsBoolean()) throw new IOException("its turn is over");
        if (stallTimeout == null) return call.await(timeouts.response());
        long startedAt = Platform.current().nanoTime();
        long movedAt = startedAt;
        long progress = 0;
        while (!Futures.completesWithin(call.done(), timeouts.retry().dividedBy(STALL_CHECKS_PER_RETRY))) {
            long before = progress;
            progress = channel.progress();
            if (progress != before) movedAt = Platform.current().nanoTime();
            if (Futures.hasPassed(stallTimeout.get(), movedAt)) throw new IOException("stalled");
            if (Futures.hasPassed(timeouts.response(), startedAt)) throw new IOException("timeout");
        }
        return call.await(Duration.ZERO);
    }

    private NewsroomRecord parse(byte[] bytes) throws IOException {
        try {
            return NewsroomRecord.parse(bytes, records.newsroom());
        } catch (Malformed e) {
            throw new IOException("a record was altered", e);
        }
    }

    private static IOException absence(HostChannel.Answer answer) {
        return answer.standing().state() == Standing.State.SERVING
                ? new Absent()
                : new IOException("it is catching up");
    }
}
