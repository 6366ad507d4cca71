package org.hollowmere.daemon.mail.box;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.jspecify.annotations.Nullable;

/**
 * Finds the messages that acks name. A reader may acknowledge what another run showed it, so a message counts as gone only if a
 * listing that began after its ack lacks it. For one thread at a time.
 */
final class AckSearch {
    /** An ack must be answered within 55 s. */
    private static final Duration LONGEST = Duration.ofSeconds(15);

    /** The mail that came to the mailbox's address. */
    interface Listing {
        /** Nothing that follows rests on what was known before. */
        void begin() throws StorageFailure, Malformed;

        /** Indexes a page. Returns where to go on, or the start once there are no more. */
        Position index(Position after) throws StorageFailure, Malformed;
    }

    private final Storage storage;
    private final ParcelIndex parcels;
    private final Listing listing;
    /** So that an ack which is sent twice costs no listing. */
    private final StreamMarks done = new StreamMarks();
    /** The acks for which the listing began. It goes on where it was when they are sent again. */
    private Map<String, Long> sought = Map.of();

    private @Nullable Position after;
    private Drop.@Nullable Walk walk;

    AckSearch(Storage storage, ParcelIndex parcels, Listing listing) {
        this.storage = storage;
        this.parcels = parcels;
        this.listing = listing;
    }

    /** Returns once the index has each of those messages that is still stored. */
    void find(Map<String, Long> acks) throws StorageFailure, Malformed {
        long began = Platform.current().nanoTime();
        for (var ack : acks.entrySet()) {
            if (done.reaches(ack.getKey(), ack.getValue()) || parcels.reaches(ack.getKey(), ack.getValue())) continue;
            // Nobody else adds to a file, so one listing is enough.
            if (storage.isRemote() ? sought.getOrDefault(ack.getKey(), -1L) < ack.getValue() : sought.isEmpty()) {
                listing.begin();
                sought = Map.copyOf(acks);
                after = Position.START;
                walk = storage.drop().map(Drop::walk).orElse(null);
            }
            while ((after != null || walk != null) && !parcels.reaches(ack.getKey(), ack.getValue())) {
                if (Futures.hasPassed(LONGEST, began)) {
                    throw new StorageFailure(
                            StorageFailure.Kind.LATE,
                            "The mailbox has not found that message yet.",
                            "Send the acknowledgement again.");
                }
                step();
            }
        }
        if (storage.isRemote()) sought = Map.of();
    }

    /** Of an ack that named a stored message. */
    void onDone(String stream, long seq) {
        done.raise(stream, seq);
    }

    private void step() throws StorageFailure, Malformed {
        if (after != null) after = listing.index(after);
        if (Position.START.equals(after)) after = null;
        if (walk != null && !walk.step(new DropIndexer(parcels, 0, new ArrayList<>(), false))) walk = null;
    }
}
