package org.hollowmere.lab.history;

import java.net.Inet4Address;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hollowmere.core.netdb.record.BlindedKey;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.lab.history.UnlistedKeys.Owner;

/**
 * Searches one relay's records for a pair that ties an unlisted router's IP address to one of its destinations: that
 * destination's lease record, and a link with the router or its peer backup.
 *
 * <p>A pair begins with a store or with a packet. So the records are listed only after one of those, and only if the
 * other half has come here lately. That is seldom enough for a network of any size.
 */
public final class PairSearch {
    /** Longer than an idle link or a backup is kept. */
    private static final long ADDRESS_LASTS_MS = 400_000;

    /** Longer than a record is kept. */
    private static final long RECORD_LASTS_MS = 65_000;

    /** A cache node's copies come with no store, so they are looked for this often. */
    private static final long COPIES_EVERY_MS = 5_000;

    private static final long LONG_AGO = Long.MIN_VALUE;

    private final int relay;
    private final UnlistedKeys keys;
    private final IntPredicate isUnlisted;
    private final Names names;
    private final Timebase time;
    private final HistoryWriter history;
    private final Supplier<List<Map<String, Object>>> records;

    // By unlisted router.
    private final Map<Integer, Long> heardAt = new HashMap<>();
    private final Map<Integer, Long> storedAt = new HashMap<>();

    private long anyHeardAt = LONG_AGO;
    private long servedAt = LONG_AGO;
    private long nextSearchAt = LONG_AGO;

    /** @param records the relay's answer to {@code relay_records} */
    public PairSearch(
            int relay,
            UnlistedKeys keys,
            IntPredicate isUnlisted,
            Names names,
            Timebase time,
            HistoryWriter history,
            Supplier<List<Map<String, Object>>> records) {
        this.relay = relay;
        this.keys = keys;
        this.isUnlisted = isUnlisted;
        this.names = names;
        this.time = time;
        this.history = history;
        this.records = records;
    }

    public void onStored(BlindedKey key) {
        long now = now();
        servedAt = now;
        for (Owner owner : keys.ownersOf(key.revealPrefix())) {
            storedAt.put(owner.router(), now);
            if (heardAt.getOrDefault(owner.router(), LONG_AGO) >= now - ADDRESS_LASTS_MS)
                search(now, records.get(), List.of(owner), true);
        }
    }

    public void onLookupRequest() {
        servedAt = now();
    }

    public void onPacket(Endpoint source) {
        if (keys.isEmpty()) return;
        int router = names.router(source);
        if (router == HistoryWriter.NOBODY || !isUnlisted.test(router)) return;
        long now = now();
        heardAt.put(router, now);
        anyHeardAt = now;
        if (storedAt.getOrDefault(router, LONG_AGO) >= now - RECORD_LASTS_MS) nextSearchAt = now;
    }

    /** The driver calls this once the relay has handled a packet, or a turn's packets. */
    public void searchIfDue() {
        if (anyHeardAt == LONG_AGO) return;
        long now = now();
        if (now < nextSearchAt || anyHeardAt < now - ADDRESS_LASTS_MS || servedAt < now - RECORD_LASTS_MS) return;
        nextSearchAt = now + COPIES_EVERY_MS;
        search(now);
    }

    /** Searches whether or not it is due. */
    public void search(long t) {
        if (keys.isEmpty()) return;
        List<Map<String, Object>> held = records.get();
        List<Owner> owners = field(held, "lease_record", "blinded_key")
                .flatMap(key -> keys.ownersOf(HexFormat.fromHexDigitsToLong(key, 0, 2 * Long.BYTES)).stream())
                .distinct()
                .toList();
        if (!owners.isEmpty()) search(t, held, owners, false);
    }

    private void search(long t, List<Map<String, Object>> held, List<Owner> owners, boolean given) {
        for (Kind.Trace trace : Kind.Trace.values()) {
            Set<Integer> routers =
                    field(held, Kind.code(trace), "address").map(this::routerAt).collect(Collectors.toSet());
            for (Owner owner : owners) {
                if (routers.contains(owner.router())) history.paired(t, relay, owner.destination(), trace, given);
            }
        }
    }

    private static Stream<String> field(List<Map<String, Object>> records, String kind, String name) {
        return records.stream()
                .filter(record -> kind.equals(record.get("kind")))
                .map(record -> String.valueOf(record.get(name)));
    }

    /** The lab's networks are IPv4. */
    private int routerAt(String endpoint) {
        int colon = endpoint.lastIndexOf(':');
        byte[] address = Inet4Address.ofLiteral(endpoint.substring(0, colon)).getAddress();
        return names.router(Endpoint.ipv4(Bytes.i32(address, 0), Integer.parseInt(endpoint.substring(colon + 1))));
    }

    private long now() {
        return time.now().getAsLong();
    }
}
