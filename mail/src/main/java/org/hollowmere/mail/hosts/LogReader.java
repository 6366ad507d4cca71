package org.hollowmere.mail.hosts;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.Cursor;
import org.hollowmere.store.client.Page;
import org.hollowmere.store.client.Quorum;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.protocol.Place;
import org.hollowmere.store.record.Listed;
import org.hollowmere.store.record.Selection;

/** One reader's place in each host's log, for some boxes. Several threads may read at once, and each then meets the same records. */
final class LogReader {
    /** After this, a host that keeps naming records which it does not give is no longer waited for. */
    private static final Duration THIRD_HOST_WITHIN = Duration.ofSeconds(10);

    private static final Duration TWO_HOSTS_WITHIN = Duration.ofSeconds(60);

    @FunctionalInterface
    interface Sink {
        /** False to end the read here. */
        boolean take(Page page) throws StorageFailure;
    }

    private final HostCalls hosts;
    private final Selection selection;
    private final byte[] credential;
    private final Predicate<Listed> wanted;
    private volatile Map<Address, Place> places = new ConcurrentHashMap<>();

    LogReader(HostCalls hosts, Selection selection, byte[] credential, Predicate<Listed> wanted) {
        this.hosts = hosts;
        this.selection = selection;
        this.credential = credential;
        this.wanted = wanted;
    }

    /** The next read begins at the start of each log. */
    synchronized void rewind() {
        places = new ConcurrentHashMap<>();
    }

    Cursor place() {
        return new Cursor(Map.copyOf(places));
    }

    /** The next read begins no later than an earlier {@link #place}. */
    synchronized void goBackTo(Cursor earlier) {
        var back = new ConcurrentHashMap<Address, Place>();
        places.forEach((host, now) -> {
            Place then = earlier.places().get(host);
            if (then != null && then.log() == now.log()) back.put(host, then.position() < now.position() ? then : now);
        });
        places = back;
    }

    boolean hasRead(Address host) {
        return places.containsKey(host);
    }

    /**
     * Reads until two hosts' logs have ended, or all three. Returns the hosts whose logs have, or empty if the sink ended it.
     *
     * @param part what each host is asked for. If that is inline, only the first page is, which saves a short read a round trip.
     */
    Optional<Quorum> read(Function<Address, Selection> part, boolean ofAll, Sink sink) throws StorageFailure {
        Map<Address, Selection> asked = new HashMap<>();
        long foundAt = Platform.current().nanoTime();
        for (boolean waitsForAll = ofAll; ; ) {
            Map<Address, Place> from = places;
            Page page = hosts.read(
                    selection,
                    host -> asked.computeIfAbsent(host, part),
                    credential,
                    new Cursor(Map.copyOf(from)),
                    wanted,
                    waitsForAll);
            boolean goesOn = sink.take(page);
            asked.replaceAll((_, it) -> Selection.of(it.kinds(), it.boxes()));
            page.next().places().forEach((host, place) -> from.merge(host, place, LogReader::further));
            if (!page.found().isEmpty()) foundAt = Platform.current().nanoTime();
            boolean hasTwo = page.complete().assurance().isAtLeast(Assurance.CONFIRMED);
            boolean isStuck = !page.more() || Futures.hasPassed(hasTwo ? THIRD_HOST_WITHIN : TWO_HOSTS_WITHIN, foundAt);
            if ((hasTwo && !ofAll) || (isStuck && waitsForAll)) {
                hosts.confirm(page.complete());
                return Optional.of(page.complete());
            }
            if (!goesOn) return Optional.empty();
            // One of the two that answer first may be holding it up.
            waitsForAll = ofAll || page.found().isEmpty();
        }
    }

    private static Place further(Place known, Place next) {
        return known.log() == next.log() && known.position() > next.position() ? known : next;
    }
}
