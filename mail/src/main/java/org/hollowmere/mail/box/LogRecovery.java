package org.hollowmere.mail.box;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Page;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.node.Deadline;

/**
 * Decides the parcels that other runs have left in doubt, as BookKeeper recovers a ledger. A killed run may leave one on a
 * single host, and it must not turn up after a reader has found it absent.
 *
 * <p>A listing of two hosts has every parcel that had its receipt before the listing began, and none has a receipt after
 * its deadline. So whatever it lacks, and was due by then, has failed, and a {@link Closing} says so to all later runs.
 * A host that signed and then denies it cannot have a parcel made void: see {@link SignedList}. The argument is {@code verify/models/closing.pml}.
 */
public final class LogRecovery {
    /** Deadlines are 15 s short of promise 1's minute, of which clocks take six. */
    public static final long EVERY_MILLIS = 5_000;

    private static final long UNKNOWN = Long.MAX_VALUE;

    /** Positions at which some host says that it has a parcel that is not void. If there may be more, it ends at {@code next}. */
    public record Names(List<Position> positions, Optional<Position> next) {}

    /** A page, and whether every host has answered for it. Only then can no one host have hidden a record. */
    public record Survey(Page page, boolean isOfAll) {}

    /** Storage at which a failed write can take effect later. */
    public interface Hosts extends Storage {
        /** A time that has passed by every router's clock. */
        long surelyPast() throws StorageFailure;

        /** As {@link Storage#append}, and names the stored parcels for which some host has not signed. */
        Map<Position, StorageFailure> append(
                List<Item> items, Map<Position, Deadline> deadlines, long networkTime, Consumer<Position> onlyOnTwo)
                throws StorageFailure;

        /** As {@link Storage#retract}, and writes that record in the same request. */
        void retract(List<Name> names, Item record) throws StorageFailure;

        /** Of these parcels, those for which two hosts do not now sign. */
        List<Position> notOnTwo(List<Position> parcels) throws StorageFailure;

        /** Of these parcels, those that are not proven to be erased. */
        List<Position> notErased(List<Position> parcels) throws StorageFailure;

        /** A short page, for which the third host is given some time too. */
        Survey survey(Section section, Position after) throws StorageFailure;

        /** Such a time from before any parcel was listed. */
        long beforeListing();

        /** The latest that has come with the notes. */
        Optional<Item> closing();

        /** The same, but fetched again if that was over {@link #EVERY_MILLIS} ago. */
        Optional<Item> recentClosing() throws StorageFailure;

        void writeClosing(long upTo, byte[] body) throws StorageFailure;

        /** Whether that parcel has been written again as one that no closing may exclude. */
        boolean isKept(Item parcel);

        /** It fetches no bodies, and so verifies nothing. */
        Names nameParcels(Position after) throws StorageFailure;

        /** As {@link #list}, but never from memory. */
        Page fetchParcels(Position after) throws StorageFailure;
    }

    private final Hosts hosts;
    private final OwnRecords own;
    private final Originals originals;
    private final Retraction retraction;
    /** Other runs' parcels that are on two hosts, or that a later parcel of their writer calls settled. */
    private final PositionRanges met = new PositionRanges();
    /** The last deadline that another run's parcel can have. */
    private final AtomicLong lastDeadline = new AtomicLong(UNKNOWN);

    /** Those that a closing excludes, and that cannot be made void until all hosts answer. */
    private final PositionRanges doubted = new PositionRanges();

    private final Turns closingNow = new Turns();
    private volatile Closing closing = new Closing(0, 0, new PositionRanges());
    /** It has met every parcel that had a receipt and was due by then. Zero until all have been listed once. */
    private volatile long metUpTo;

    private volatile long unbrokenSince;

    LogRecovery(Hosts hosts, OwnRecords own, Originals originals, Retraction retraction) {
        this.retraction = retraction;
        this.hosts = hosts;
        this.own = own;
        this.originals = originals;
    }

    /** Another router may be writing. Any thread may call it, and it does not wait. */
    void reopen() {
        lastDeadline.set(UNKNOWN);
    }

    /** Whether a parcel of another run may still turn up. */
    boolean isOpen() {
        return closing.upTo() < lastDeadline.get();
    }

    long surelyPast() throws StorageFailure {
        long now = hosts.surelyPast();
        lastDeadline.compareAndSet(UNKNOWN, now + Stream.OUTCOME_WITHIN_MILLIS);
        return now;
    }

    void onNotesLoaded() throws StorageFailure, Malformed {
        adopt(hosts.closing());
        var _ = surelyPast();
    }

    void onAllListed() {
        if (metUpTo > 0) return;
        unbrokenSince = hosts.continuity().since();
        metUpTo = hosts.beforeListing();
    }

    /** Of these parcels of other runs, those that exist. The others are made void, once no host can be hiding their receipt. */
    List<Parcel> admit(List<Item> items) throws StorageFailure, Malformed {
        var admitted = new ArrayList<Parcel>();
        var failed = new ArrayList<Parcel>();
        var surveys = new HashMap<Name, Survey>();
        for (Item item : items) {
            Parcel parcel = Parcel.of(item);
            // Another run may have found it absent since this one read the notes.
            if (parcel.attempt() != null && !closing.parcels().contains(parcel.position()))
                adopt(hosts.recentClosing());
            if (isExcluded(parcel) && !hosts.isKept(item)) {
                Name list = SignedList.nameFor(parcel.position());
                Survey survey = surveys.get(list);
                if (survey == null)
                    survey = hosts.survey(list.section(), list.position().withCount(0));
                surveys.put(list, survey);
                if (!isSigned(parcel.position(), survey)) {
                    if (survey.isOfAll) failed.add(parcel);
                    else onDoubted(parcel.position());
                    continue;
                }
            }
            onMet(parcel);
            admitted.add(parcel);
        }
        if (!failed.isEmpty()) {
            var _ = MailStore.unlessRefused(() -> {
                retraction.takeBack(failed);
                return true;
            });
        }
        return admitted;
    }

    /**
     * Of these parcels, which have had receipts, the first that is still stored. A listing can lack it, since its pages are no
     * snapshot, and since one of its two hosts may lie. It fails if only a silent host could tell.
     */
    Optional<Position> firstStored(List<Position> parcels) throws StorageFailure, Malformed {
        for (Position parcel : hosts.notErased(parcels)) {
            Survey survey = hosts.survey(Section.PARCELS, parcel.withCount(parcel.count() - 1));
            List<Item> found = survey.page.items().stream()
                    .filter(it -> it.name().position().equals(parcel))
                    .toList();
            if (!found.isEmpty() && (own.has(parcel) || !admit(found).isEmpty())) return Optional.of(parcel);
            boolean mayBeLost = hosts.continuity().since() >= 1000 * parcel.began();
            if (!survey.isOfAll && !mayBeLost)
                throw new StorageFailure(
                        StorageFailure.Kind.UNAVAILABLE,
                        "Mail waits for an earlier message, which no host that answers has shown.",
                        "Tell the hosts' operator if this lasts.");
        }
        return Optional.empty();
    }

    /** Closes other runs' logs as far as the first listing allows, in one round trip. */
    void closeAsListed() throws StorageFailure {
        try (var _ = closingNow.take()) {
            writeClosing();
        }
    }

    private void writeClosing() throws StorageFailure {
        long upTo = metUpTo;
        if (upTo <= closing.upTo()) return;
        PositionRanges parcels = known();
        if (parcels.hasOverflowed()) return;
        var next = new Closing(unbrokenSince, upTo, parcels);
        hosts.writeClosing(upTo, next.body());
        adopt(next);
    }

    /** Looks for parcels that have turned up since it last looked, and then closes the logs up to the present. */
    void close(Runnable onLatecomer) throws StorageFailure, Malformed {
        try (var _ = closingNow.take()) {
            if (metUpTo == 0) return;
            long now = surelyPast();
            if (now - metUpTo >= EVERY_MILLIS / 2) {
                findLatecomers(onLatecomer);
                metUpTo = now;
            }
            writeClosing();
        }
    }

    /** It asks only for names, only of the epochs that can have a parcel which was not yet due, and skips known ranges. */
    private void findLatecomers(Runnable onLatecomer) throws StorageFailure, Malformed {
        long began = (metUpTo - Stream.OUTCOME_WITHIN_MILLIS) / 1000 - OwnRecords.EPOCH_SECONDS - 1;
        for (var after = new Position(Math.max(0, began), 0, 0); ; ) {
            Names names = hosts.nameParcels(after);
            PositionRanges known = known();
            boolean isAllKnown = true;
            for (Position position : names.positions()) {
                isAllKnown = isAllKnown && known.contains(position);
                if (isAllKnown) after = position;
            }
            if (isAllKnown && names.next().isEmpty()) return;
            if (isAllKnown && known.contains(names.next().orElseThrow())) {
                after = known.endOf(names.next().orElseThrow());
                continue;
            }
            // Only verified records move it on from here, so a host cannot keep it going with invented names.
            Page page = hosts.fetchParcels(after);
            List<Item> unknown = page.items().stream()
                    .filter(it -> !own.has(it.name().position())
                            && !known.contains(it.name().position()))
                    .toList();
            if (unknown.stream().anyMatch(it -> !isDoubted(it.name().position()))) onLatecomer.run();
            var _ = admit(unknown);
            if (!page.more()) return;
            after = page.items().getLast().name().position();
        }
    }

    private synchronized PositionRanges known() {
        PositionRanges known = own.all();
        known.addAll(met);
        return known;
    }

    private static boolean isSigned(Position parcel, Survey survey) throws Malformed {
        for (Item item : survey.page.items())
            if (item.name().equals(SignedList.nameFor(parcel)))
                return SignedList.of(item).has(parcel);
        return false;
    }

    /** A run may have shown a parcel while the closing that excludes it was on one host only. */
    private boolean isExcluded(Parcel parcel) throws StorageFailure {
        return closing.excludes(parcel) && !originals.hasPinIn(parcel);
    }

    private synchronized void onDoubted(Position parcel) {
        doubted.add(parcel, parcel.count());
    }

    private synchronized boolean isDoubted(Position parcel) {
        return doubted.contains(parcel);
    }

    private synchronized void onMet(Parcel parcel) {
        Position position = parcel.position();
        met.add(position, position.count());
        Parcel.Attempt attempt = parcel.attempt();
        if (attempt != null) met.add(position.withCount(0), attempt.settledUpTo());
    }

    private void adopt(Optional<Item> stored) throws Malformed {
        if (stored.isPresent()) adopt(Closing.of(stored.get()));
    }

    private synchronized void adopt(Closing other) {
        if (other.upTo() > closing.upTo()) closing = other;
    }
}
