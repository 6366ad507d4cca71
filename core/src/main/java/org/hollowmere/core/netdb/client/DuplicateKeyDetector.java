package org.hollowmere.core.netdb.client;

import java.util.function.LongConsumer;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.garlic.SlotSet;
import org.hollowmere.core.netdb.record.FreshnessSignature;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.core.time.Timers;

/**
 * Detects that another router is running a destination with the same keys, in the same slot, or in any if this one has named none. A floodfill's reply is unsigned,
 * so it only triggers a lookup. The evidence is a fresh, signed lease set of another incarnation.
 */
public final class DuplicateKeyDetector {
    /** For this long after a start, the lease set of this router's previous run can still appear fresh. */
    private static final long EARLIER_RUN_MILLIS =
            FreshnessSignature.GOOD_FOR_MILLIS + 2 * NetworkTime.MAX_ERROR_MILLIS;

    /**
     * Bounds the lookups that a lying floodfill can cause, and how often two routers supersede each other's versions.
     */
    private static final long CHECK_INTERVAL_MILLIS = 15_000;

    /** Several checks, since each router sees the other only while the other's version is the higher. */
    private static final long REMEMBERED_MILLIS = 120_000;

    private final Timers timers;
    private final LookupClient lookups;
    private final Address address;
    private final long incarnation;
    private final LongConsumer onDuplicate;

    /** Each claim has its own limit, or a false one would keep a true one of the other kind from being checked. */
    private long nextCheckOfOwnSlot;

    private long nextCheckOfOtherSlots;
    private long duplicatedUntil = Long.MIN_VALUE;

    /** {@code onDuplicate} is given the other router's version. */
    public DuplicateKeyDetector(
            Timers timers, LookupClient lookups, Address address, long incarnation, LongConsumer onDuplicate) {
        this.timers = timers;
        this.lookups = lookups;
        this.address = address;
        this.incarnation = incarnation;
        this.onDuplicate = onDuplicate;
        nextCheckOfOwnSlot = timers.now() + EARLIER_RUN_MILLIS;
        nextCheckOfOtherSlots = nextCheckOfOwnSlot;
    }

    public boolean isDuplicated() {
        return timers.now() < duplicatedUntil;
    }

    /** Called when a floodfill claims to hold a version above our own. */
    public void onSuperseded(LeaseSet own) {
        if (timers.now() < nextCheckOfOwnSlot) return;
        nextCheckOfOwnSlot = timers.now() + CHECK_INTERVAL_MILLIS;
        check(SlotSet.of(own.slot().number()), own.version(), onDuplicate);
    }

    /** There is no version to outrank, since each slot has its own. */
    public void onOtherSlots() {
        if (timers.now() < nextCheckOfOtherSlots) return;
        nextCheckOfOtherSlots = timers.now() + CHECK_INTERVAL_MILLIS;
        check(SlotSet.ALL.without(SlotSet.of(0)), 0, _ -> {});
    }

    private void check(SlotSet slots, long newerThan, LongConsumer ifFound) {
        lookups.lookUp(address, newerThan, true, new LookupClient.Listener() {
            @Override
            public SlotSet wanted() {
                return slots;
            }

            @Override
            public void onFound(LeaseSet found) {
                if (found.incarnation() == incarnation
                        || !wanted().has(found.slot().number())) return;
                duplicatedUntil = timers.now() + REMEMBERED_MILLIS;
                ifFound.accept(found.version());
            }

            @Override
            public void onFailed(LookupClient.Failure failure) {}
        });
    }
}
