package org.hollowmere.core.garlic;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Malformed;
import org.jspecify.annotations.Nullable;

/**
 * Parcels whose tag is not known yet: halves of openings, and garlic that overtook its opening. When it is full the
 * oldest are dropped, and their senders try again.
 */
final class WaitingRoom {
    private static final long STAY_MILLIS = 30_000;
    private static final int MAX_PARCELS = 2048;
    private static final int MAX_GARLIC_PER_TAG = 64;

    private final Timers timers;
    private final Timer expiry;
    private final LinkedHashMap<Long, Guest> guests = new LinkedHashMap<>(2);
    private int parcels;

    private static final class Guest {
        long leavesAt;
        final byte[] @Nullable [] parts = new byte[2][];
        final List<byte[]> garlic = new ArrayList<>(2);
    }

    WaitingRoom(Timers timers) {
        this.timers = timers;
        this.expiry = timers.timer(this::expire);
    }

    void addGarlic(long tag, byte[] parcel) {
        Guest guest = guest(tag);
        if (guest.garlic.size() == MAX_GARLIC_PER_TAG) return;
        guest.garlic.add(parcel);
        parcels++;
    }

    /** The whole opening, if both parts are now here. A later part replaces an earlier, which may have been forged. */
    @Nullable
    Opening addPart(long tag, int index, byte[] parcel) throws Malformed {
        byte[][] parts = guest(tag).parts;
        parts[index] = parcel;
        return parts[0] == null || parts[1] == null ? null : Opening.join(parts[0], parts[1]);
    }

    /** Forgets a tag, and gives up its garlic. */
    List<byte[]> remove(long tag) {
        Guest guest = guests.remove(tag);
        if (guest == null) return List.of();
        parcels -= guest.parts.length + guest.garlic.size();
        if (guests.isEmpty()) expiry.cancel();
        return guest.garlic;
    }

    void clear() {
        while (!guests.isEmpty()) removeOldest();
    }

    private Guest guest(long tag) {
        while (parcels >= MAX_PARCELS) removeOldest();
        Guest guest = guests.get(tag);
        if (guest == null) {
            guest = new Guest();
            parcels += guest.parts.length;
        }
        guest.leavesAt = timers.now() + STAY_MILLIS;
        guests.putLast(tag, guest);
        expiry.noLaterThan(guest.leavesAt);
        return guest;
    }

    private void expire() {
        while (!guests.isEmpty() && guests.firstEntry().getValue().leavesAt <= timers.now()) removeOldest();
        if (!guests.isEmpty()) expiry.at(guests.firstEntry().getValue().leavesAt);
    }

    private void removeOldest() {
        remove(guests.firstEntry().getKey());
    }
}
