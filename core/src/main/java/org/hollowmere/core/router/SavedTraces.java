package org.hollowmere.core.router;

import java.util.Set;
import java.util.stream.Collectors;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/**
 * Carries a server's {@link AddressTraces} over a restart, since relays keep its links and backups for minutes after it has
 * stopped. A relay that the disk lacks could be given a record beside those. One that it names in vain would be dialled
 * while it holds a record. So both kinds of change are saved at once.
 */
final class SavedTraces {
    /** A start makes many dials together, and they share one write. */
    private static final long BATCH_MILLIS = 250;

    /** Drivers save at least every two minutes, and a trace lasts for under six. */
    private static final long MATTER_MILLIS = 600_000;

    private final AddressTraces traces;
    private final Timer batch;
    private final Runnable onOutdated;
    private Set<Endpoint> announced = Set.of();

    SavedTraces(Timers timers, AddressTraces traces, Runnable onOutdated) {
        this.traces = traces;
        this.onOutdated = onOutdated;
        batch = timers.timer(this::announce);
    }

    void onSending(Endpoint dialled) {
        if (!announced.contains(dialled) && !batch.isSet()) batch.after(BATCH_MILLIS);
    }

    void onGivenRecord(Contact floodfill) {
        if (announced.contains(floodfill.endpoint())) batch.after(0);
    }

    byte[] save(long wallClock) {
        var out = new WireWriter().i64(wallClock);
        traces.toSave().forEach(relay -> relay.withoutZeroRttKey().write(out));
        return out.toBytes();
    }

    /** Old ones are left out, or relays that have forgotten the router would be dialled, and see its start. */
    void restore(byte[] saved, long wallClock) {
        try {
            var in = new WireReader(saved);
            if (in.i64() < wallClock - MATTER_MILLIS) return;
            while (in.remaining() > 0) traces.onLeftBehind(Contact.read(in));
        } catch (Malformed _) {
            // An older file has none.
        }
    }

    private void announce() {
        Set<Endpoint> now = traces.toSave().stream().map(Contact::endpoint).collect(Collectors.toSet());
        if (now.equals(announced)) return;
        announced = now;
        onOutdated.run();
    }
}
