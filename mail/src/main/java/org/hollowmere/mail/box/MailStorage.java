package org.hollowmere.mail.box;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.stream.Receipt;
import org.hollowmere.mail.facts.Fact;
import org.hollowmere.mail.facts.FactStore;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.node.Deadline;

/** Where one mailbox's mail is kept: on a group of hosts, or on this disk. Several threads may use it at once. */
public interface MailStorage extends FactStore, AutoCloseable {
    /** What a receipt for mail that is kept here stands for. */
    Receipt receipt();

    /** Whether it is a round trip away, may take only some of a write's records, and may be used by other routers too. */
    boolean isRemote();

    Continuity continuity();

    /** Whether a missing letter may not have been acknowledged. */
    default boolean mayLackLetters() {
        return continuity().restored();
    }

    long quotaBytes();

    /** The highest {@link Position#began} of all runs that ended before this one began. It is quick when it is repeated. */
    long newestEpoch() throws StorageFailure;

    /** Between batches: no later record of a file is dated before that second. At hosts the floor stays days behind every epoch. */
    default void beginEpoch(long began) throws StorageFailure {}

    /**
     * Writes new mail, if there is room, and no parcel after its deadline. Nothing is taken back. Returns why some have failed, or
     * throws why all have.
     *
     * @param labels each is a part of the parcel at its position, and must be on the same two hosts
     */
    Map<Position, StorageFailure> append(
            List<Parcel> parcels, List<Fact.Label> labels, Map<Position, Deadline> deadlines, long networkTime)
            throws StorageFailure;

    /** Those of these letters that two hosts do not now say they have. It fetches no bodies. */
    List<Position> notOnTwo(List<Position> letters) throws StorageFailure;

    /** Whether a file has parcels of a batch that failed. No reader is shown them. It does not wait. */
    default boolean hasUnconfirmed() {
        return false;
    }

    default void retractUnconfirmed() throws StorageFailure {}

    /** The network's time. Hosts are reached only once that is certain, so they have no need of the caller's guess. */
    default long timeOr(long guess) throws StorageFailure {
        return guess;
    }

    /** Of a file: whether all its letters can be met at once. Otherwise only its reader meets them, page by page. */
    default boolean hasRoomForIndex() throws StorageFailure {
        return true;
    }

    /** Only hosts can keep one. */
    default Optional<? extends Drop> drop() {
        return Optional.empty();
    }

    /** Whether it is of no more use until it is opened anew. It does not wait. */
    default boolean hasFailed() {
        return false;
    }

    /** Returns once it is known to answer. */
    default void probe() throws StorageFailure {}

    /** Whether writes take twice as long as they can. It does not wait. */
    default boolean isCongested() {
        return false;
    }

    @Override
    void close();

    /** Whether a reader must come to a stream with that header, so that a failed message is not shown after later ones. */
    default boolean withdraws(byte[] header, Address from) {
        return false;
    }
}
