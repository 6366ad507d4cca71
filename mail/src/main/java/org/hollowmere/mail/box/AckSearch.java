package org.hollowmere.mail.box;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.mail.box.MailStore.AckResult;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StreamLabels;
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

        void reloadKeys() throws StorageFailure;

        LabelOwners currentLabels() throws StorageFailure;
    }

    /** The connection on which acks have come, with what it was shown under each label. */
    record Reader(LabelOwners labels, StreamMarks shown, long shownUpTo) {}

    private final Storage storage;
    private final OwnRecords own;
    private final ParcelIndex parcels;
    private final KeyIndex keys;
    private final Originals originals;
    private final Listing listing;
    /** So that an ack which is sent twice costs no listing. */
    private final StreamMarks done = new StreamMarks();
    /** The acks for which the listing began. It goes on where it was when they are sent again. */
    private Map<String, Long> sought = Map.of();

    private @Nullable Position after;
    private Drop.@Nullable Walk walk;

    AckSearch(
            Storage storage, OwnRecords own, ParcelIndex parcels, KeyIndex keys, Originals originals, Listing listing) {
        this.own = own;
        this.keys = keys;
        this.originals = originals;
        this.storage = storage;
        this.parcels = parcels;
        this.listing = listing;
    }

    /** Hands each ack to the removal, unless its label is ambiguous. */
    Map<String, AckResult> carryOut(Map<String, Long> acks, Reader reader, Removal removal)
            throws StorageFailure, Malformed {
        Set<String> unseen = acks.entrySet().stream()
                .filter(it -> !reader.shown.reaches(it.getKey(), it.getValue()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
        LabelOwners current = reader.labels;
        if (storage.isRemote() && !unseen.isEmpty()) {
            if (!unseen.stream().allMatch(StreamLabels::isRouters)) current = listing.currentLabels();
            listing.reloadKeys(); // They say what has been detached, and which labels have been used.
        }
        var results = new HashMap<String, AckResult>();
        var streams = new LinkedHashMap<String, String>();
        var wanted = new LinkedHashMap<String, Long>();
        for (var ack : acks.entrySet()) {
            String label = ack.getKey();
            KeyPin detached = originals.detachedUnder(label).orElse(null);
            if (detached != null) {
                if (ack.getValue() >= detached.seq()) removal.acknowledge(detached);
                results.put(label, AckResult.DONE);
                continue;
            }
            String stream = streamNamed(label, reader.labels, unseen.contains(label) ? current : null)
                    .orElse(null);
            if (stream == null)
                results.put(
                        label,
                        current.mayHave(label)
                                ? AckResult.AMBIGUOUS
                                : ofGoneStream(label, ack.getValue(), reader.labels, removal));
            else streams.put(label, stream);
            if (stream != null && unseen.contains(label)) wanted.merge(stream, ack.getValue(), Math::max);
        }
        find(wanted);
        for (var named : streams.entrySet()) {
            long seq = Objects.requireNonNull(acks.get(named.getKey()));
            results.put(named.getKey(), carryOut(named.getValue(), seq, reader.shownUpTo, removal));
        }
        return results;
    }

    /** @param current null if the reader has been shown the message on this connection */
    private Optional<String> streamNamed(String label, LabelOwners readers, @Nullable LabelOwners current)
            throws StorageFailure {
        if (StreamLabels.isRouters(label)) return Optional.of(label);
        if (!storage.isRemote()) return readers.streamInFileUnder(label);
        return current == null ? readers.streamShownUnder(label) : current.streamStoredUnder(label);
    }

    /** Another router may have shown this run's mail. */
    private AckResult carryOut(String stream, long seq, long shownUpTo, Removal removal)
            throws StorageFailure, Malformed {
        boolean isFound = storage.isRemote() && (parcels.reaches(stream, seq) || own.hasTakenBack(stream, seq));
        boolean hasNamed = removal.acknowledge(stream, seq, isFound ? Long.MAX_VALUE : shownUpTo);
        if (hasNamed && isFound) done.raise(stream, seq);

        for (CopyList.Named it : keys.awaitingAck(Originals.By.STREAM, stream, seq)) {
            if (parcels.numberOf(it.copy().parcel()).isEmpty()) removal.acknowledgeGone(it.copy(), seq);
        }
        return hasNamed ? AckResult.DONE : AckResult.NOTHING;
    }

    /** No stored mail has that label, but a reader may have been shown some that its writer has since taken back. */
    private AckResult ofGoneStream(String label, long seq, LabelOwners readers, Removal removal)
            throws StorageFailure, Malformed {
        List<CopyList.Named> gone = keys.awaitingAck(Originals.By.LABEL, label, seq);
        if (gone.isEmpty()) return wasErasedElsewhere(label, readers) ? AckResult.DONE : AckResult.NOTHING;
        long stream = gone.getFirst().stream();
        if (gone.stream().anyMatch(it -> it.stream() != stream) || !isOnlyUse(label, stream))
            return AckResult.AMBIGUOUS;
        for (CopyList.Named it : gone) removal.acknowledgeGone(it.copy(), seq);
        return AckResult.NOTHING;
    }

    /** Whether the label can only mean the stream that has been fetched under it for this reader. */
    private boolean wasErasedElsewhere(String label, LabelOwners readers) throws StorageFailure {
        String fetched = readers.streamShownUnder(label).orElse(null);
        return fetched != null && !keys.usesOf(label).isEmpty() && isOnlyUse(label, CopyList.Named.numberOf(fetched));
    }

    private boolean isOnlyUse(String label, long stream) throws StorageFailure {
        return keys.usesOf(label).stream().allMatch(it -> it.isOf(stream));
    }

    /** Returns once the index has each of those messages that is still stored. */
    private void find(Map<String, Long> acks) throws StorageFailure, Malformed {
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

    private void step() throws StorageFailure, Malformed {
        if (after != null) after = listing.index(after);
        if (Position.START.equals(after)) after = null;
        if (walk != null && !walk.step(new DropIndexer(parcels, 0, null, false))) walk = null;
    }
}
