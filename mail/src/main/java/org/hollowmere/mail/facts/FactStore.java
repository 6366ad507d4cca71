package org.hollowmere.mail.facts;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * Where one run of a mailbox finds its letters and facts: three hosts, or one file, which counts as all three. Several threads may use
 * it at once. A write is on two hosts when it returns. One that fails may have taken effect for any of its records, now or later.
 */
public interface FactStore {
    @FunctionalInterface
    interface Sink {
        void take(Fact fact) throws StorageFailure;
    }

    /** What the hosts say of a letter. */
    sealed interface Finding {
        /** Some host has shown it. It has been written back if it was on only one, and there was room. */
        record Stored(StoredLetter letter) implements Finding {}

        enum Missing implements Finding {
            /** Two hosts say, or one proves, that it was erased as acknowledged. */
            ERASED,
            /** By the network's clock, whoever still has it. */
            EXPIRED,
            /** Two hosts have nothing of it, but the third is unheard, or its sender may still be writing it. */
            UNHEARD,
            /** It was discarded, or all hosts have nothing of it and tell of no break since its time. */
            NEVER_STORED,
            /** The hosts have nothing of it, and may have lost it. */
            LOST
        }
    }

    /**
     * Gives the facts that two hosts had when the call began, and any others that it meets. It may leave out what an earlier call has
     * given, or this run has written, so all calls of a run must feed the same {@code Facts}.
     *
     * @param ofAll whether to wait a little for the third host
     * @return whether all three hosts have been heard so
     */
    boolean list(boolean ofAll, Sink sink) throws StorageFailure;

    /** Whether some host has not answered at all in this run. It does not wait. */
    default boolean hasUnheardHost() {
        return false;
    }

    /**
     * The first phase of Paxos: writes a ballot, and then {@linkplain #list lists} at two hosts that have it.
     *
     * @return the highest ballot that those hosts have, or the next if another run has bid this one first. Either must be proven.
     */
    long prepare(long ballot, Sink sink) throws StorageFailure;

    /** The highest ballot that a listing has met, which outlasts its picks. It does not wait. */
    default long listedBallot() {
        return 0;
    }

    /**
     * In one round trip, also while a host is down. Acks and {@link Fact.Done} may use the last of the room.
     *
     * @return if there are picks, the highest ballot at two hosts once they had them. Otherwise 0.
     */
    long write(List<Fact> facts) throws StorageFailure;

    LetterFeed letters();

    /** As its header says. A file need not tell, since it stores no message behind the stream that withdraws it. */
    default Optional<Series> seriesOf(StoredLetter letter) {
        return Optional.empty();
    }

    /** It answers for the first, and for as many more as about 1 MiB holds. */
    Map<Position, Finding> find(List<Position> letters) throws StorageFailure;

    /** Frees the room of acknowledged letters, for good. Only the {@code Sweeper} calls it. */
    void erase(List<Position> letters) throws StorageFailure;

    /** Frees the room of those letters' picks, for good. A file stores none. */
    default void erasePicks(List<Position> letters) throws StorageFailure {}

    /** Whether {@link #compactLabels} is due. It says so once, and does not wait. */
    default boolean takeTurnToCompactLabels() {
        return false;
    }

    /** Makes the labels of acknowledged mail quicker to list. Only their hashes stay. */
    default void compactLabels(Predicate<Fact.Label> isAcknowledged) throws StorageFailure {}

    /** Takes those messages out of letters that stay, by their {@code seq}s. Hosts erase only whole letters. */
    default void eraseText(Map<Position, LongPredicate> messages) throws StorageFailure {}

    /** Frees the room of letters whose senders were told that they had failed. */
    void discard(List<Position> letters) throws StorageFailure;

    /** The second at which the oldest stored letter's position began, or {@code Long.MAX_VALUE}. Empty unless all three hosts answer. */
    OptionalLong oldestLetter() throws StorageFailure;

    /** Forgets letters by address and their erasures before that second, acks and labels 8 days before it, and other facts 32 days before it. */
    void raiseFloor(long began) throws StorageFailure;

    /** Of a mailbox that is deleted: erases the picks and the keys that are done, unless a letter has come meanwhile. */
    void forgetKeys() throws StorageFailure;
}
