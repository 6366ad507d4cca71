package org.hollowmere.store.disk;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.store.platform.Today;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Format;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.record.Selection;
import org.hollowmere.store.record.Tag;

/**
 * What a group stores, for whom and for how long. Methods that are given {@link Holdings} run under the disk's lock, so they
 * must be quick and must not wait. The others run on any thread.
 *
 * <p>Quotas are the policy's. The store itself refuses a client only what the disk has no room for.
 */
public interface Policy extends Format {
    /** The part of a decision that depends on what is stored. It is asked in the transaction that would store the record. */
    @FunctionalInterface
    interface Admission {
        Admission GRANTED = _ -> Optional.empty();

        static Admission refusing(Refusal.Reason reason) {
            return _ -> Optional.of(Refusal.of(reason));
        }

        Optional<Refusal> refusal(Holdings holdings) throws IOException;
    }

    /** For a record that must be on the disk by a deadline. That takes a second commit, and a late one is erased again. */
    record Timed(BooleanSupplier isLate, Admission otherwise) implements Admission {
        @Override
        public Optional<Refusal> refusal(Holdings holdings) throws IOException {
            return isLate.getAsBoolean()
                    ? Optional.of(Refusal.of(Refusal.Reason.WRONG_DATE))
                    : otherwise.refusal(holdings);
        }
    }

    /** For a client's record, after {@link #verify}. A record that is held already gets its receipt whatever this says. */
    Admission admit(Entry entry, byte[] credential, Today today);

    /** For a client's chunk, which matches its record. */
    default Admission admitChunk(Entry entry, int index, byte[] credential, Today today) {
        return Admission.refusing(Refusal.Reason.NOT_ALLOWED);
    }

    /**
     * What the caller may list of that, or empty to refuse. A scan asks with its box and no kinds. A reader who was
     * shown less than was asked for is later given the whole listing again.
     *
     * @param isVouchedFor whether the host serves, or has copied from one that did, so that its disk is no longer an old one
     */
    Optional<Selection> mayList(Address caller, Selection selection, byte[] credential, boolean isVouchedFor);

    /** Of the lines in one page of a client's listing. Many short records need more, at up to 8,192. */
    default int linesPerPage() {
        return Entry.MAX_BATCH;
    }

    /**
     * Checks that another host's record has cost what every record must, such as a least proof of work. As with {@link
     * #verify}, the result must depend on nothing else: a host that gives a record which fails is not caught up from.
     */
    default void verifyCopy(Entry entry) throws Malformed {}

    /** The account that a record is charged to as it is stored, for a format whose bytes must not name that. */
    default Tag accountOf(Entry entry, Holdings holdings) throws IOException {
        return entry.account();
    }

    /** When a host holds all the watches that it can, the account with the most makes room. */
    default Tag accountOfWatch(Tag box, Holdings holdings) throws IOException {
        return box;
    }

    /** The records that one client is told are absent, if it asks for them by their ids. */
    @FunctionalInterface
    interface Hidden {
        Hidden NOTHING = (_, _, _) -> false;

        boolean includes(RecordId id, int kind, Holdings holdings) throws IOException;
    }

    default Hidden hiddenFrom(Address caller, byte[] credential) {
        return Hidden.NOTHING;
    }

    /** Whether a client that offers this record again is given its receipt again, though a higher version has replaced it. */
    default boolean hidesReplacementOf(Entry offered, byte[] credential) {
        return false;
    }

    /** Whether a record stays although its day has come by both clocks. It is asked again every hour. */
    default boolean keeps(Entry entry, Holdings holdings, Today today) throws IOException {
        return false;
    }

    /** The kinds that it {@link #keeps}, and that tombstones delete. Past their date, no one old disk can bring them back. */
    default List<Integer> revivableKinds() {
        return List.of();
    }

    /** Whether the log, up to that position, has a record which shows that the group once had this one. */
    default boolean hasTraceOf(RecordId overdue, Holdings holdings, long position) throws IOException {
        return false;
    }

    /**
     * Of these overdue records, which another host lacks, those that a deletion would have left a trace of, and that have
     * none. They are kept, since that host may have lost them.
     *
     * @param lossDay the last on which the other host may have lost a record
     */
    default Set<RecordId> neverDeletedAmong(Set<RecordId> lacked, int lossDay, Holdings holdings, Today today)
            throws IOException {
        return Set.of();
    }

    /** Whether {@link #hasTraceOf} may rest on this record. */
    default boolean isTrace(Entry entry) {
        return false;
    }

    /** The disk has been checked, at the start or after damage. No request has used it yet. */
    default void onOpened(Holdings holdings) throws IOException {}

    /** After the commit, and before the receipt. */
    default void onStored(Entry entry, Holdings holdings) throws IOException {}

    /** Whether the caller has a budget of its own for responses. It is asked on the router's thread. */
    default boolean isMember(Address caller) {
        return false;
    }

    /** What a stored record needs of the disk before it can be erased. It adds up to {@link Holdings#roomToErase}. */
    default long roomToErase(int kind, byte[] record) {
        return 0;
    }

    /**
     * It is told before any request.
     *
     * @param areOthersFull whether no other host can take a record, so that none can be confirmed
     */
    default void onStarted(BooleanSupplier areOthersFull) {}

    /** What a host copies before the rest, since {@link #accountOf} goes by it. */
    default Optional<Selection> copiedFirst() {
        return Optional.empty();
    }

    /** Whether it refuses new mail for lack of room. */
    default boolean isFull(Holdings holdings) throws IOException {
        return false;
    }

    default int percentFull(Holdings holdings, long quota) throws IOException {
        long room = Math.min(quota, holdings.bytes() + holdings.freeDisk());
        return holdings.bytes() >= room ? 100 : (int) (100 * holdings.bytes() / room);
    }

    /** How much of the free disk a new record must leave for records that are needed to make room, even if it is a copy. */
    default long leavesFree(Entry entry) {
        return 0;
    }

    /** How much of the free disk any chunk must leave for records, even if it is a copy. */
    default long chunksLeaveFree() {
        return 0;
    }

    /** What a host copies even while it has no room for the records before. Anyone must be allowed to list it. */
    default Optional<Selection> urgent() {
        return Optional.empty();
    }

    /** Whether a record may use most of the {@link #diskReserve}, as a tombstone may. */
    default boolean mayUseReserve(Entry entry) {
        return false;
    }

    /** The part of its own file that it holds for the same records, should other files fill the disk. */
    default long heldReserve() {
        return 0;
    }

    /**
     * Whether a host that has no room to catch up may answer clients as an arbiter. They must then conclude nothing from one
     * serving host alone, and there must be no {@link #revivableKinds}.
     */
    default boolean allowsArbiters() {
        return false;
    }

    /** What is left free, so that records can still be erased. */
    default long diskReserve() {
        return 8 << 20;
    }
}
