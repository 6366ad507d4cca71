package org.hollowmere.core.garlic;

import java.util.List;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.tunnel.cell.Lease;
import org.jspecify.annotations.Nullable;

/**
 * What a sender needs to reach a destination: its current leases and prekey.
 *
 * @param version increases with every change
 * @param incarnation random at each start of the destination; a stream is bound to one
 * @param startedBy a time on the owner's clock, no later than {@code version}, by which this incarnation had begun
 * @param leases the fastest first
 * @param others the address's other slots that floodfills say are online. It is a hint, which nobody has signed
 * @param readerSecret of the invitation that has decrypted it, if the address is private
 */
public record LeaseSet(
        long version,
        long incarnation,
        long startedBy,
        PreKey preKey,
        List<Lease> leases,
        Slot slot,
        SlotSet others,
        @Nullable Seed readerSecret) {
    public static final int MAX_LEASES = 16;

    /** Of an address that one router serves. */
    public LeaseSet(long version, long incarnation, long startedBy, PreKey preKey, List<Lease> leases) {
        this(version, incarnation, startedBy, preKey, leases, Slot.SOLE);
    }

    public LeaseSet(long version, long incarnation, long startedBy, PreKey preKey, List<Lease> leases, Slot slot) {
        this(version, incarnation, startedBy, preKey, leases, slot, SlotSet.NONE, null);
    }

    public LeaseSet with(List<Lease> liveLeases, SlotSet otherSlots) {
        return new LeaseSet(version, incarnation, startedBy, preKey, liveLeases, slot, otherSlots, readerSecret);
    }

    /** Whether other routers may serve the address too. */
    public boolean isOneOfSeveral() {
        return slot.shared() || !others.isEmpty();
    }

    /** Its own slot, and the others. */
    public SlotSet slots() {
        return SlotSet.of(slot.number()).with(others);
    }

    /** Whether the owner says that it started after that time. One that has run for long gives no time of its own. */
    public boolean startedAfter(long time) {
        return startedBy < version && startedBy > time;
    }

    /** Whether the owner limits new streams, or may have to at any moment since it can add no more leases. */
    public boolean isBusy() {
        return preKey.effort() > 0 || preKey.share() < PreKey.FULL_SHARE || leases.size() == MAX_LEASES;
    }
}
