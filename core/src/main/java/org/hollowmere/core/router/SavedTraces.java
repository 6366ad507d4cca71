package org.hollowmere.core.router;

import java.util.List;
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
    private Set<Endpoint> withBackups = Set.of();
    private Set<Endpoint> withLinks = Set.of();

    SavedTraces(Timers timers, AddressTraces traces, Runnable onOutdated) {
        this.traces = traces;
        this.onOutdated = onOutdated;
        batch = timers.timer(this::announce);
    }

    void onSending(Endpoint dialled) {
        if (!withBackups.contains(dialled) && !batch.isSet()) batch.after(BATCH_MILLIS);
    }

    void onGivenRecord(Contact floodfill) {
        if (withBackups.contains(floodfill.endpoint()) || withLinks.contains(floodfill.endpoint())) batch.after(0);
    }

    byte[] save(long wallClock) {
        List<Contact> holders = traces.withBackups();
        var out = new WireWriter().i64(wallClock).u8(holders.size());
        holders.forEach(relay -> relay.withoutZeroRttKey().write(out));
        traces.withLinks().forEach(relay -> relay.withoutZeroRttKey().write(out));
        return out.toBytes();
    }

    /** Old ones are left out, or relays that have forgotten the router would be dialled, and see its start. */
    void restore(byte[] saved, long wallClock) {
        try {
            var in = new WireReader(saved);
            if (in.i64() < wallClock - MATTER_MILLIS) return;
            for (int count = in.u8(); count > 0; count--) traces.onLeftBehind(Contact.read(in));
            while (in.remaining() > 0) traces.onLinkedLastRun(Contact.read(in));
        } catch (Malformed _) {
            // An older file has none.
        }
    }

    private void announce() {
        Set<Endpoint> backups = endpoints(traces.withBackups());
        Set<Endpoint> links = endpoints(traces.withLinks());
        if (backups.equals(withBackups) && links.equals(withLinks)) return;
        withBackups = backups;
        withLinks = links;
        onOutdated.run();
    }

    private static Set<Endpoint> endpoints(List<Contact> relays) {
        return relays.stream().map(Contact::endpoint).collect(Collectors.toSet());
    }
}
