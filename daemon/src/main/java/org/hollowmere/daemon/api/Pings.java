package org.hollowmere.daemon.api;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.time.Timer;
import org.hollowmere.node.Reactor;
import org.hollowmere.node.StreamKind;
import org.jspecify.annotations.Nullable;

/** Pings that await their receipt. Each has a new stream, which may have to wait for admission first. */
final class Pings {
    /** As for {@code open} and {@code send}. The waits for tunnels, admission and the receipt could add up to twice that. */
    private static final long TIMEOUT_MILLIS = 55_000;

    private record Ping(ApiReply reply, long startedAt, Timer timeout) {}

    private final Reactor loop;
    // Bounded by the destination's limit on streams.
    private final Map<Stream, Ping> byStream = new HashMap<>();

    Pings(Reactor loop) {
        this.loop = loop;
    }

    void start(Stream stream, ApiReply reply, long askedAt) {
        Timer timeout = loop.timer(() -> giveUp(stream));
        timeout.at(askedAt + TIMEOUT_MILLIS);
        byStream.put(stream, new Ping(reply, loop.now(), timeout));
        onRoom(stream);
    }

    void onRoom(Stream stream) {
        if (!byStream.containsKey(stream) || !stream.hasRoom()) return;
        try {
            stream.send(StreamKind.PING.message(new byte[0]));
            stream.close();
        } catch (Refused e) {
            reject(stream, e.reason());
            stream.abort(e.reason());
        }
    }

    void onDelivered(Stream stream) {
        Ping ping = remove(stream);
        if (ping == null) return;
        long wait = loop.now() - ping.startedAt;
        if (stream.slot().shared())
            ping.reply.ok("wait_ms", wait, "slot", stream.slot().number());
        else ping.reply.ok("wait_ms", wait);
    }

    void onFailed(Stream stream, Reason reason) {
        // The far router has closed it, as it does while its server is down. That is an answer too.
        if (reason == Reason.STREAM_CLOSED) onDelivered(stream);
        else reject(stream, reason);
    }

    /** Before their destination is closed. */
    void close() {
        for (Stream stream : List.copyOf(byStream.keySet())) reject(stream, Reason.STREAM_CLOSED);
    }

    private void reject(Stream stream, Reason reason) {
        Ping ping = remove(stream);
        if (ping != null) ping.reply.reject(Rejection.of(reason));
    }

    private void giveUp(Stream stream) {
        onFailed(stream, Reason.TIMEOUT);
        stream.abort(Reason.TIMEOUT);
    }

    private @Nullable Ping remove(Stream stream) {
        Ping ping = byStream.remove(stream);
        if (ping != null) ping.timeout.cancel();
        return ping;
    }
}
