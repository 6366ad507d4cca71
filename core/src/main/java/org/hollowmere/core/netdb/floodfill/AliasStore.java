package org.hollowmere.core.netdb.floodfill;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.hollowmere.core.netdb.record.AliasSlot;
import org.hollowmere.core.netdb.record.AliasSlot.Entry;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timers;

/**
 * A floodfill's aliases. It cannot tell a true entry from a false one, so it keeps several in each slot, and no request
 * removes one. When a slot or the store is full, existing entries can be renewed and new ones are refused.
 */
public final class AliasStore {
    static final int MAX_SLOTS = 4096;

    /** Long enough for an entry to survive a restart of its owner's router. */
    static final long KEEP_MILLIS = 600_000;

    /** An owner who was refused has asked again by then. */
    private static final long REFUSAL_MILLIS = 60_000;

    private final Timers timers;
    private final ExpiringMap<AliasSlot, ExpiringMap<Entry, Entry>> slots;
    private long refusingUntil = Long.MIN_VALUE;

    public AliasStore(Timers timers) {
        this.timers = timers;
        slots = new ExpiringMap<>(timers, KEEP_MILLIS, MAX_SLOTS);
    }

    /** False if there is no room. */
    public boolean put(AliasSlot slot, Entry entry) {
        ExpiringMap<Entry, Entry> entries = slots.get(slot);
        if (entries == null) {
            if (slots.isFull()) {
                refusingUntil = timers.now() + REFUSAL_MILLIS;
                return false;
            }
            entries = new ExpiringMap<>(timers, KEEP_MILLIS, AliasSlot.MAX_ENTRIES);
        }
        if (!entries.has(entry) && entries.isFull()) return false;
        entries.put(entry, entry);
        slots.put(slot, entries);
        return true;
    }

    /** Whether a slot may be missing only for want of room. */
    boolean isOverrun() {
        return timers.now() < refusingUntil;
    }

    List<Entry> get(AliasSlot slot) {
        ExpiringMap<Entry, Entry> entries = slots.get(slot);
        return entries == null ? List.of() : entries.keys();
    }

    public List<Map<String, Object>> describe() {
        HexFormat hex = HexFormat.of();
        var records = new ArrayList<Map<String, Object>>();
        for (AliasSlot slot : slots.keys()) {
            for (Entry entry : get(slot)) {
                records.add(new TreeMap<>(Map.of(
                        "kind",
                        "alias",
                        "slot",
                        hex.formatHex(slot.reveal()),
                        "ciphertext",
                        hex.formatHex(entry.reveal()))));
            }
        }
        return records;
    }
}
