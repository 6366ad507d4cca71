package org.hollowmere.mail.box;

import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.node.Deadline;

/**
 * One mailbox's records on this disk. Hosts keep records of the same form. Several threads may use it at once. A change
 * is durable when it returns. One that fails may have taken effect for any of its records, now or later.
 */
public interface Storage extends Records, AutoCloseable {
    /** Of the bodies in one change together, unless it has a single message. */
    int MAX_BYTES = 512 << 10;

    /** Of the records that one change writes or erases. */
    int MAX_RECORDS = 1024;

    /** The epoch of the records that say how far each writer's parcels have been erased. */
    long REACHES = 2;

    enum Section {
        /** Each is a {@link Parcel}. */
        PARCELS,
        /** Of earlier releases: each has the label of the parcel at the same position, and says how far it was acknowledged. */
        NOTES,
        /** Each lists the {@link MessageKey}s of some erased parcels. */
        KEYS,
        /** What a storage keeps for itself. */
        OWN,
        /** Each lists the fingerprints of some messages that a move has brought. They stay for ever. In a file, each lists parcels of a move that was abandoned. */
        MOVED,
        // These five have the facts, as in FactFormat.
        PICKS,
        SKIPS,
        LABELS,
        ACKS,
        DONE,
        /** Each says that a move has ended, or marks the mailbox in some other way. They stay for ever. */
        MARKS
    }

    record Name(Section section, Position position) {}

    /** Of the records with one name, only the highest version is kept. */
    record Item(Name name, long version, byte[] body) {}

    /** Some records, in order. There is at least one if there may be more. */
    record Page(List<Item> items, boolean more) {}

    @FunctionalInterface
    interface PageReader {
        void take(List<Item> items) throws StorageFailure;
    }

    Continuity continuity();

    /** Whether damage may have taken a parcel that was not acknowledged. */
    boolean mayLackParcels();

    long quotaBytes();

    /** The highest {@link Position#began} that it knows of. New mail goes behind it, whatever the clock says. */
    long newestEpoch();

    /** Raises {@link #newestEpoch} to that second. It is durable with the next change. */
    void beginEpoch(long began) throws StorageFailure;

    /** Whether the index of all its records would fit. */
    boolean hasRoomForIndex() throws StorageFailure;

    /** Whether it is of no more use until it is opened anew. It does not wait. */
    default boolean hasFailed() {
        return false;
    }

    /** Writes new parcels and their labels, if there is room. If it fails, or a deadline has passed, they are not listed. */
    void append(List<Item> parcels, List<Item> labels, Collection<Deadline> deadlines, long networkTime)
            throws StorageFailure;

    /** Whether an {@link #append} that failed may have left parcels. It does not wait. */
    boolean hasUnconfirmed();

    void retractUnconfirmed() throws StorageFailure;

    Optional<Item> get(Name name) throws StorageFailure;

    @Override
    void close();
}
