package org.hollowmere.core.garlic;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Malformed;
import org.jspecify.annotations.Nullable;

/**
 * Parcels whose tag is not known yet: halves of openings, and garlic that overtook its opening. When it is full some
 * are dropped, and their senders try again. Any noise looks like such garlic, whereas half an opening takes knowing the
 * address, so they have a bench each.
 */
final class WaitingRoom {
    private static final long STAY_MILLIS = 30_000;
    /** Long enough for a second half that a link had to send again, or that a busy gateway held back. */
    private static final long FAIR_STAY_MILLIS = 2_000;

    private static final int MAX_GARLIC_PER_TAG = 64;

    private final Timers timers;
    private final RandomGenerator random;
    private final Timer expiry;
    private final Bench halves = new Bench(2048);
    private final Bench strays = new Bench(1024);

    private static final class Guest {
        long lastHeard;
        final byte[] @Nullable [] parts = new byte[2][];
        final List<byte[]> garlic = new ArrayList<>(2);

        int parcels() {
            return garlic.size() + (parts[0] == null ? 0 : 1) + (parts[1] == null ? 0 : 1);
        }
    }

    private final class Bench {
        private final int maxParcels;
        /** The one that has been quiet longest comes first. */
        private final LinkedHashMap<Long, Guest> guests = new LinkedHashMap<>(2);

        private int parcels;

        Bench(int maxParcels) {
            this.maxParcels = maxParcels;
        }

        void seat(long tag, Guest guest) {
            while (parcels + guest.parcels() > maxParcels) take(nextToGo());
            guest.lastHeard = timers.now();
            guests.put(tag, guest);
            parcels += guest.parcels();
            expiry.noLaterThan(timers.now() + STAY_MILLIS);
        }

        @Nullable
        Guest take(long tag) {
            Guest guest = guests.remove(tag);
            if (guest != null) parcels -= guest.parcels();
            return guest;
        }

        void expire() {
            for (Map.Entry<Long, Guest> first; (first = guests.firstEntry()) != null; take(first.getKey())) {
                if (first.getValue().lastHeard + STAY_MILLIS > timers.now()) {
                    expiry.noLaterThan(first.getValue().lastHeard + STAY_MILLIS);
                    return;
                }
            }
        }

        void clear() {
            guests.clear();
            parcels = 0;
        }

        /** If the oldest always went, a flood that was quick enough would leave no opening a chance. */
        private long nextToGo() {
            Map.Entry<Long, Guest> oldest = guests.firstEntry();
            if (timers.now() - oldest.getValue().lastHeard >= FAIR_STAY_MILLIS) return oldest.getKey();
            return guests.keySet().stream()
                    .skip(random.nextInt(guests.size()))
                    .findFirst()
                    .orElseThrow();
        }
    }

    WaitingRoom(Timers timers, RandomGenerator random) {
        this.timers = timers;
        this.random = random;
        this.expiry = timers.timer(() -> {
            halves.expire();
            strays.expire();
        });
    }

    void addGarlic(long tag, byte[] parcel) {
        Guest guest = take(tag);
        if (guest.garlic.size() < MAX_GARLIC_PER_TAG) guest.garlic.add(parcel);
        (guest.parcels() > guest.garlic.size() ? halves : strays).seat(tag, guest);
    }

    /** The whole opening, if both parts are now here. A later part replaces an earlier, which may have been forged. */
    @Nullable
    Opening addPart(long tag, int index, byte[] parcel) throws Malformed {
        Guest guest = take(tag);
        byte[][] parts = guest.parts;
        parts[index] = parcel;
        halves.seat(tag, guest);
        return parts[0] == null || parts[1] == null ? null : Opening.join(parts[0], parts[1]);
    }

    /** Forgets a tag, and gives up its garlic. */
    List<byte[]> remove(long tag) {
        Guest guest = take(tag);
        if (halves.parcels + strays.parcels == 0) expiry.cancel();
        return guest.garlic;
    }

    void clear() {
        halves.clear();
        strays.clear();
        expiry.cancel();
    }

    /** The guest with this tag, off its bench, or a new one. */
    private Guest take(long tag) {
        Guest guest = halves.take(tag);
        if (guest == null) guest = strays.take(tag);
        return guest == null ? new Guest() : guest;
    }
}
