package org.hollowmere.core.router;

import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/**
 * Those to whom a source's or a desk's router has lately sent a packet, for whatever reason. One that did not answer
 * counts too, since it may have chosen not to, or its answer may have been lost.
 */
final class Witnesses {
    /** One that has seen nothing of the router for so long has little to match a call with. */
    static final long REMEMBER_MILLIS = 600_000;

    /** Beyond this the oldest is forgotten. A router saves 255 peers. */
    private static final int MAX_REMEMBERED = 1_024;

    /** A checkpoint dates each witness so far ahead, and so stays true for that long while it is sent more. */
    static final long AHEAD_MILLIS = 30_000;

    private record Sighting(Endpoint witness, long at, long atTheLatest) {}

    private final Timers timers;
    private final ExpiringMap<Endpoint, Sighting> latest;

    /** The times that the last checkpoint gave. */
    private Map<Endpoint, Long> checkpointed = Map.of();

    private boolean needsCheckpoint;

    Witnesses(Timers timers) {
        this.timers = timers;
        latest = new ExpiringMap<>(timers, REMEMBER_MILLIS, MAX_REMEMBERED);
    }

    void onSending(Endpoint to) {
        latest.put(to, new Sighting(to, timers.now(), timers.now() + AHEAD_MILLIS));
        needsCheckpoint |= timers.now() > checkpointed.getOrDefault(to, Long.MIN_VALUE);
    }

    List<Endpoint> relays() {
        return recent().stream()
                .map(Sighting::witness)
                .filter(witness -> witness.port() != 0)
                .toList();
    }

    /** They are kept with port 0, which no relay has. */
    List<Endpoint> bridges() {
        return recent().stream()
                .map(Sighting::witness)
                .filter(witness -> witness.port() == 0)
                .toList();
    }

    /** With their times, or routers that followed each other would never forget one. */
    byte[] save(long wallClock) {
        return write(Sighting::at, wallClock);
    }

    /** Whether a packet has been sent that the last checkpoint does not cover. */
    boolean needsCheckpoint() {
        return needsCheckpoint;
    }

    /** Like {@link #save}, for a router that goes on sending. */
    byte[] checkpoint(long wallClock) {
        checkpointed = recent().stream().collect(Collectors.toMap(Sighting::witness, Sighting::atTheLatest));
        needsCheckpoint = false;
        return write(Sighting::atTheLatest, wallClock);
    }

    void restore(byte[] saved, long wallClock) throws Malformed {
        read(saved).forEach((witness, seenAt) -> {
            // A checkpoint's times may lie ahead, and the clock may have been set back.
            long at = timers.now() - Math.max(0, wallClock - seenAt);
            if (!latest.has(witness)) latest.put(witness, new Sighting(witness, at, at));
        });
    }

    /** The newest time in {@code own} stands for the present. */
    static byte[] merge(byte[] own, byte[] others) throws Malformed {
        Map<Endpoint, Long> times = read(own);
        if (times.isEmpty()) return others;
        long now = Collections.max(times.values());
        read(others).forEach((witness, seenAt) -> {
            if (seenAt > now - AHEAD_MILLIS - REMEMBER_MILLIS)
                times.merge(witness, Math.min(seenAt, now + AHEAD_MILLIS), Math::max);
        });
        var out = new WireWriter();
        times.entrySet().stream()
                .limit(MAX_REMEMBERED)
                .forEach(each -> each.getKey().write(out).i64(each.getValue()));
        return out.toBytes();
    }

    private static Map<Endpoint, Long> read(byte[] saved) throws Malformed {
        var times = new LinkedHashMap<Endpoint, Long>();
        for (var in = new WireReader(saved); in.remaining() > 0; ) times.putIfAbsent(Endpoint.read(in), in.i64());
        return times;
    }

    private byte[] write(ToLongFunction<Sighting> time, long wallClock) {
        var out = new WireWriter();
        for (Sighting sighting : recent())
            sighting.witness.write(out).i64(wallClock - (timers.now() - time.applyAsLong(sighting)));
        return out.toBytes();
    }

    private List<Sighting> recent() {
        return latest.values().stream()
                .filter(sighting -> timers.now() - sighting.at < REMEMBER_MILLIS)
                .toList();
    }
}
