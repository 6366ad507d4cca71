package org.hollowmere.core.router;

import java.util.List;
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
    private static final long REMEMBER_MILLIS = 600_000;

    /** Beyond this the oldest is forgotten. A router saves 255 peers. */
    private static final int MAX_REMEMBERED = 1_024;

    private record Sighting(Endpoint witness, long at) {}

    private final Timers timers;
    private final ExpiringMap<Endpoint, Sighting> latest;

    Witnesses(Timers timers) {
        this.timers = timers;
        latest = new ExpiringMap<>(timers, REMEMBER_MILLIS, MAX_REMEMBERED);
    }

    void onSending(Endpoint to) {
        latest.put(to, new Sighting(to, timers.now()));
    }

    List<Endpoint> all() {
        return recent().stream().map(Sighting::witness).toList();
    }

    /** With their times, or routers that followed each other would never forget one. */
    byte[] save(long wallClock) {
        var out = new WireWriter();
        for (Sighting sighting : recent()) sighting.witness.write(out).i64(wallClock - (timers.now() - sighting.at));
        return out.toBytes();
    }

    void restore(byte[] saved, long wallClock) throws Malformed {
        for (var in = new WireReader(saved); in.remaining() > 0; ) {
            Endpoint witness = Endpoint.read(in);
            long age = Math.max(0, wallClock - in.i64()); // The clock may have been set back.
            if (!latest.has(witness)) latest.put(witness, new Sighting(witness, timers.now() - age));
        }
    }

    private List<Sighting> recent() {
        return latest.values().stream()
                .filter(sighting -> timers.now() - sighting.at < REMEMBER_MILLIS)
                .toList();
    }
}
