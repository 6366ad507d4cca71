package org.hollowmere.mail.box;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.hollowmere.core.stream.Receipt;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.node.Deadline;

/**
 * Where one mailbox's records are kept: on a group of hosts, or on this disk. Several threads may use it at once. A change
 * is durable when it returns. One that fails may have taken effect for any of its records, now or later.
 */
public interface Storage extends AutoCloseable {
    /** Of the bodies in one change together, unless it has a single message. */
    int MAX_BYTES = 512 << 10;

    /** Of the records that one change writes or erases. */
    int MAX_RECORDS = 1024;

    enum Section {
        /** Each is a {@link Parcel}. */
        PARCELS,
        /** Each is a {@link Note} on the parcel at the same position. */
        NOTES,
        /** Each lists the {@link MessageKey}s of some erased parcels. */
        KEYS,
        /** What a storage keeps for itself. */
        OWN,
        /** Each lists the fingerprints of some messages that a {@link Move} has brought. They stay for ever. In a file, each lists parcels of a move that was abandoned. */
        MOVED,
        // These five have the facts, as in FactFormat.
        PICKS,
        SKIPS,
        LABELS,
        ACKS,
        DONE,
        /** Each says that a {@link Move} has ended, or marks the mailbox in some other way. They stay for ever. */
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

    /** What a receipt for mail that is kept here stands for. */
    Receipt receipt();

    /** Whether it is a round trip away, and may take only some of a change's records. A disk takes all new mail or none. */
    boolean isRemote();

    Continuity continuity();

    long quotaBytes();

    /** The highest {@link Position#began} that it knows of without asking. New mail goes behind it, whatever the clock says. */
    default long newestEpoch() {
        return 0;
    }

    /** Returns once {@link #newestEpoch} covers all runs that ended before this one began. It is quick when it is repeated. */
    default void findNewestEpoch() throws StorageFailure {}

    /** Whether it is of no more use until it is opened anew. It does not wait. */
    default boolean hasFailed() {
        return false;
    }

    /** Only hosts can keep one. */
    default Optional<? extends Drop> drop() {
        return Optional.empty();
    }

    /** Returns once it is known to answer. */
    default void probe() throws StorageFailure {}

    /** Starts to fetch what a reader will need first. */
    default void prefetch() {}

    /** Whether writes take twice as long as they can. It does not wait. */
    default boolean isCongested() {
        return false;
    }

    /** Another router may have changed the records. Any thread may call it, and it does not wait. */
    default void forgetWhatIsKnown() {}

    /** The same, for one section. */
    default void forget(Section section) {}

    /** Writes new mail, if there is room, and no parcel after its deadline. Returns why some have failed, or throws why all have. */
    Map<Position, StorageFailure> append(List<Item> items, Map<Position, Deadline> deadlines, long networkTime)
            throws StorageFailure;

    /** Writes what is not new mail, for which there is room even in a full mailbox. */
    void write(List<Item> items) throws StorageFailure;

    /** For good, also if a record has not been written yet. */
    void erase(List<Name> names) throws StorageFailure;

    /** Erases the data of a parcel's messages with these {@code seq}s, and leaves their keys. Hosts erase only whole parcels. */
    default void eraseData(Position parcel, Set<Long> seqs) throws StorageFailure {}

    /** Erases what a failed {@link #append} may have written. */
    default void retract(List<Name> names) throws StorageFailure {
        erase(names);
    }

    /** Whether a reader would still meet that parcel, or that letter of the drop. */
    default boolean holds(Position parcel) throws StorageFailure {
        List<Item> next =
                list(Section.PARCELS, parcel.withCount(parcel.count() - 1)).items();
        return !next.isEmpty() && next.getFirst().name().position().equals(parcel);
    }

    /** It has all that was written before the call, and not erased. What it has is durable. */
    Page list(Section section, Position after) throws StorageFailure;

    default void forEachPage(Section section, PageReader reader) throws StorageFailure {
        for (Position after = Position.START; ; ) {
            Page page = list(section, after);
            if (!page.items().isEmpty()) reader.take(page.items());
            if (!page.more()) return;
            after = page.items().getLast().name().position();
        }
    }

    /** Frees what erased records still take. Nothing new is written at a position that began before that time. */
    default void compact(long networkTime) throws StorageFailure {}

    @Override
    void close();
}
