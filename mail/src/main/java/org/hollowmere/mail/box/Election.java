package org.hollowmere.mail.box;

import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.mail.box.CopyList.Named;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.jspecify.annotations.Nullable;

/**
 * Has all runs show the same copy of a keyed message, as Disk Paxos chooses a value. A run takes a <i>ballot</i> once, and then
 * <i>pins</i> each page's copies before it shows them, in one round trip. It <i>detaches</i> the other copies from their streams
 * before it shows what follows them. So an ack means the same messages wherever it is sent. The argument is
 * {@code verify/models/repeats.pml}.
 *
 * <p>A file needs none of these records, since every run meets its mail in the same order.
 */
public final class Election {
    private static final int NO_BALLOT = 0;
    private static final int RANDOM_BITS = 30;
    private static final int MAX_BALLOTS = 6;

    /** Storage that several runs share. */
    public interface Hosts extends Storage {
        @FunctionalInterface
        interface Reading {
            void run() throws StorageFailure;
        }

        long surelyPast() throws StorageFailure;

        /**
         * Writes a ballot, and then has the keys read from hosts that have it.
         *
         * @return the highest ballot that any of them has
         */
        long prepare(long ballot, Reading keys) throws StorageFailure;

        /** A short page, for which the third host is given some time too. */
        LogRecovery.Survey survey(Section section, Position after) throws StorageFailure;

        /** Returns the highest ballot that the hosts had once they had the record. */
        long writeUnder(long ballot, Item record) throws StorageFailure;
    }

    @FunctionalInterface
    interface Stored {
        boolean has(Position parcel) throws StorageFailure;
    }

    private final @Nullable Hosts hosts;
    private final Originals originals;
    private final KeyIndex keys;
    private final Hosts.Reading reloadKeys;

    /** Its records have a writer of their own, since another thread writes keys meanwhile. */
    private final OwnRecords writer = new OwnRecords(() -> Import.EPOCH + 1);

    private final Turns turns = new Turns();
    private long ballot = NO_BALLOT;
    private long highestBallot = NO_BALLOT;

    Election(Storage storage, Originals originals, KeyIndex keys, Hosts.Reading reloadKeys) {
        hosts = storage instanceof Hosts shared ? shared : null;
        this.originals = originals;
        this.keys = keys;
        this.reloadKeys = reloadKeys;
    }

    /** Of these copies, the ones that the pass shows. Hosts that have no room for pins do not keep it from that. */
    Set<KeyPin> choose(List<Named> copies, long pass, Stored stored) throws StorageFailure {
        if (copies.isEmpty()) return Set.of();
        try (var _ = turns.take()) {
            if (hosts != null && hasLostAChoice(copies, pass, stored)) reloadKeys.run();
            var choices = new ArrayList<>(propose(copies, pass, stored));
            if (hosts != null) {
                var _ = MailStore.unlessRefused(() -> {
                    long began = Platform.current().nanoTime();
                    for (int tries = 0; !pin(hosts, choices); tries++) {
                        if (tries == MAX_BALLOTS) throw StorageFailure.congested();
                        if (tries > 0) backOff(began);
                        takeBallot(hosts);
                        choices.clear();
                        choices.addAll(propose(copies, pass, stored));
                    }
                    return true;
                });
            }
            Set<KeyPin> shown = choices.stream().map(Named::copy).collect(Collectors.toCollection(HashSet::new));
            shown.retainAll(copies.stream().map(Named::copy).collect(Collectors.toSet()));
            if (hosts != null)
                for (Named it : copies) if (originals.hasUnpinnedTwin(it.copy(), pass)) shown.remove(it.copy());
            for (KeyPin copy : shown) originals.onChosen(copy, pass);
            return shown;
        }
    }

    /** After {@link #choose}: whether every run will choose alike. Until then no reader may go past any copy of that message. */
    boolean isDecided(KeyPin copy, boolean isChosen, long pass) throws StorageFailure {
        if (hosts == null) return true;
        return isChosen
                ? originals.isAgreed(copy)
                : originals.hasAgreedLike(copy) && !originals.hasUnpinnedTwin(copy, pass);
    }

    /**
     * For a copy that an ack passes over. Its reader's run has pinned or detached it, unless that was of an earlier release. So if
     * neither is known, a host may be withholding the record, and all three must answer.
     *
     * @return the time from which all records are now known
     */
    long requireRecordOf(KeyPin copy, long knownFrom) throws StorageFailure, Malformed {
        long from = Math.max(0, copy.key().storedAt() - 2000 * OwnRecords.EPOCH_SECONDS);
        if (hosts == null
                || knownFrom <= from
                || originals.isDetached(copy)
                || originals.chosenLike(copy, 0, false).contains(copy)) return knownFrom;
        for (var after = new Position(from / 1000, 0, 0); ; ) {
            LogRecovery.Survey survey = hosts.survey(Storage.Section.KEYS, after);
            if (!survey.isOfAll())
                throw new StorageFailure(
                        StorageFailure.Kind.UNAVAILABLE,
                        "A mail host is silent that may know what that acknowledgement means.",
                        "Acknowledge those messages once this connection has been shown them.");
            for (Storage.Item record : survey.page().items()) keys.add(record);
            if (!survey.page().more()) return from;
            after = survey.page().items().getLast().name().position();
        }
    }

    /** From now on no ack of their streams names them. */
    void detach(List<KeyPin> repeats) throws StorageFailure {
        if (hosts == null || repeats.isEmpty()) return;
        try (var _ = turns.take()) {
            write(hosts, CopyList.DETACHED, repeats.stream().map(Named::without).toList());
        }
    }

    /** Whether a copy that was chosen in place of one of these has gone. Another run's ack may have erased it. */
    private boolean hasLostAChoice(List<Named> copies, long pass, Stored stored) throws StorageFailure {
        for (Named it : copies) {
            KeyPin best = originals.chosenLike(it.copy(), pass, false).stream()
                    .findFirst()
                    .orElse(it.copy());
            if (!best.parcel().equals(it.copy().parcel())
                    && !keys.isAcknowledged(it.copy())
                    && !stored.has(best.parcel())) return true;
        }
        return false;
    }

    /** For each message that is not acknowledged, its best copy that is still stored. */
    private Set<Named> propose(List<Named> copies, long pass, Stored stored) throws StorageFailure {
        var choices = new LinkedHashSet<Named>();
        var newest = new HashMap<ByteBuffer, KeyPin>();
        for (Named it : copies) {
            KeyPin copy = it.copy();
            if (keys.isAcknowledged(copy)) continue;
            KeyPin earlier = newest.get(ByteBuffer.wrap(copy.key().digest()));
            if (earlier != null && earlier.overlaps(copy)) continue;
            KeyPin best = bestLike(copy, pass, stored);
            newest.put(ByteBuffer.wrap(copy.key().digest()), best);
            choices.add(best.equals(copy) ? it : Named.without(best));
        }
        return choices;
    }

    private KeyPin bestLike(KeyPin copy, long pass, Stored stored) throws StorageFailure {
        for (KeyPin other : originals.chosenLike(copy, pass, hosts == null)) {
            if (other.parcel().equals(copy.parcel()) || stored.has(other.parcel())) return other;
        }
        return copy;
    }

    /** False if that takes a higher ballot. */
    private boolean pin(Hosts at, List<Named> choices) throws StorageFailure {
        var unpinned = new ArrayList<Named>();
        for (Named it : choices) if (!originals.isAgreed(it.copy())) unpinned.add(it);
        if (unpinned.isEmpty()) return true;
        if (ballot == NO_BALLOT || ballot < highestBallot) return false;
        write(at, CopyList.PINS, unpinned);
        if (ballot < highestBallot) return false;
        for (Named it : unpinned) originals.onAgreed(it.copy());
        return true;
    }

    /** The time only makes it likely that the first try is high enough. */
    private void takeBallot(Hosts at) throws StorageFailure {
        long round = Math.max(at.surelyPast() / 1000, (highestBallot >> RANDOM_BITS) + 1);
        long next = (round << RANDOM_BITS) | Platform.current().random().nextLong(1L << RANDOM_BITS);
        highestBallot = at.prepare(next, reloadKeys);
        ballot = next;
    }

    private void write(Hosts at, long kind, List<Named> copies) throws StorageFailure {
        for (int from = 0; from < copies.size(); ) {
            List<Named> some = copies.subList(from, Math.min(copies.size(), from + CopyList.MAX_COPIES));
            var list = new CopyList(kind, ballot, some);
            Position position = writer.next(at.surelyPast());
            if (kind == CopyList.PINS)
                highestBallot = Math.max(highestBallot, at.writeUnder(ballot, list.toItem(position)));
            else at.write(List.of(list.toItem(position)));
            if (KeyIndex.isOverlooked(position, at.surelyPast())) continue;
            keys.add(position, list);
            from += some.size();
        }
    }

    /** So that two runs do not outbid each other for ever. */
    private static void backOff(long began) throws StorageFailure {
        try {
            Futures.sleep(Duration.ofMillis(Platform.current()
                    .random()
                    .nextLong(Math.clamp(Futures.since(began).toMillis(), 1, 10_000))));
        } catch (InterruptedIOException _) {
            throw StorageFailure.offline();
        }
    }
}
