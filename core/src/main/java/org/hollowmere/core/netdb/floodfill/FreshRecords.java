package org.hollowmere.core.netdb.floodfill;

import java.util.List;
import java.util.random.RandomGenerator;
import org.hollowmere.core.garlic.SlotSet;
import org.hollowmere.core.netdb.record.LeaseRecord;
import org.jspecify.annotations.Nullable;

/** The fresh records that a floodfill has under one key: at most one for each slot. */
record FreshRecords(List<LeaseRecord> all) {
    static final FreshRecords NONE = new FreshRecords(List.of());

    boolean isEmpty() {
        return all.isEmpty();
    }

    /** The one that was renewed last. The address is online for as long as that is fresh. */
    @Nullable
    LeaseRecord latest() {
        LeaseRecord latest = null;
        for (LeaseRecord record : all) {
            if (latest == null
                    || record.freshness().madeAt() > latest.freshness().madeAt()) latest = record;
        }
        return latest;
    }

    /** A random one of the wanted slots, or else of all. This spreads first contacts over an address's routers. */
    @Nullable
    LeaseRecord draw(SlotSet wanted, RandomGenerator random) {
        if (all.size() <= 1) return latest();
        List<LeaseRecord> among = all.stream()
                .filter(record -> wanted.has(record.freshness().slot().number()))
                .toList();
        if (among.isEmpty()) among = all;
        return among.get(random.nextInt(among.size()));
    }

    SlotSet slotsBeside(LeaseRecord given) {
        SlotSet slots = SlotSet.NONE;
        for (LeaseRecord record : all)
            slots = slots.with(SlotSet.of(record.freshness().slot().number()));
        return slots.without(SlotSet.of(given.freshness().slot().number()));
    }
}
