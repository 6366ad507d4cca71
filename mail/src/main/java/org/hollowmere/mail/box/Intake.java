package org.hollowmere.mail.box;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.hollowmere.mail.box.MailStore.Arrival;
import org.hollowmere.mail.box.MailStore.Verdict;
import org.hollowmere.mail.facts.Asker;
import org.hollowmere.mail.facts.Fact;
import org.hollowmere.mail.facts.Key;
import org.hollowmere.mail.facts.Ledger;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StoredLetter;
import org.hollowmere.mail.facts.StreamLabels;
import org.hollowmere.node.Deadline;
import org.jspecify.annotations.Nullable;

/** One batch of new mail on its way to the storage. */
final class Intake {
    private static final Set<Verdict> LACKS_ROOM = Set.of(Verdict.OVER_QUOTA, Verdict.DISK_FULL, Verdict.REVOKED);

    /** A label alone names no stream, since a reader may use it again. */
    private record Source(String label, Asker asker) {}

    private final MailStorage storage;
    private final OwnRecords own;
    private final Ledger ledger;
    private final KeyQuota quota;
    private final LongSupplier clock;
    private final long networkTime;
    private final List<Verdict> verdicts = new ArrayList<>();
    private final List<Parcel> parcels = new ArrayList<>();
    private final Map<Position, Deadline> deadlines = new HashMap<>();
    private final Map<Source, Parcel> byStream = new HashMap<>();
    private final Set<Source> broken = new HashSet<>();

    /** Those with a parcel. What a stream has before that is confirmed by its key, whatever becomes of the write. */
    private final List<Integer> dependOnTheWrite = new ArrayList<>();

    Intake(MailStorage storage, OwnRecords own, Ledger ledger, KeyQuota quota, LongSupplier clock) {
        this.storage = storage;
        this.own = own;
        this.ledger = ledger;
        this.quota = quota;
        this.clock = clock;
        networkTime = clock.getAsLong();
    }

    /** Returns the result for each message, in order. */
    List<Verdict> store(List<Arrival> arrivals, Consumer<StorageFailure> onTrouble) {
        var failures = new HashMap<Source, StorageFailure>();
        try {
            long newestEpoch = Math.max(Parcel.EPOCH_OF_IMPORTS, storage.newestEpoch());
            for (Arrival arrival : arrivals) add(arrival, newestEpoch);
            if (!parcels.isEmpty()) write(failures);
        } catch (StorageFailure e) {
            for (Source stream : byStream.keySet()) failures.put(stream, e);
            while (verdicts.size() < arrivals.size()) verdicts.add(Verdict.of(e));
            if (failures.isEmpty()) onTrouble.accept(e);
        }
        parcels.removeIf(parcel -> failures.containsKey(sourceOf(parcel)));
        for (int index : dependOnTheWrite) {
            Arrival arrival = arrivals.get(index);
            StorageFailure failure = failures.get(sourceOf(arrival));
            if (failure != null) verdicts.set(index, Verdict.of(failure));
            else
                arrival.inflow()
                        .lastParcel()
                        .set(Objects.requireNonNull(byStream.get(sourceOf(arrival)))
                                .position());
        }
        failures.values().stream().findAny().ifPresent(onTrouble);
        try {
            confirmResendsWithoutRoom(arrivals);
        } catch (StorageFailure e) {
            onTrouble.accept(e);
        }
        return verdicts;
    }

    List<Parcel> confirmed() {
        return parcels;
    }

    /**
     * A resend of unread mail is stored, so that what follows it on its stream waits until the original has been shown. If there is no
     * room, the original's receipt counts for it, and its stream takes no new mail. Hosts may have lost an unread original in a break of
     * which this run has not heard, so they are asked. One that its sender may withdraw counts for nothing.
     */
    private void confirmResendsWithoutRoom(List<Arrival> arrivals) throws StorageFailure {
        var originals = new TreeMap<Integer, Position>();
        for (int i = 0; i < arrivals.size(); i++) {
            Position original = LACKS_ROOM.contains(verdicts.get(i)) ? originalOf(keyOf(arrivals.get(i))) : null;
            if (original != null && !ledger.mayBeWithdrawn(original)) originals.put(i, original);
        }
        var lost = new HashSet<>(storage.notOnTwo(List.copyOf(new TreeSet<>(originals.values()))));
        var ended = new HashSet<Source>();
        for (int i = 0; i < arrivals.size(); i++) {
            Arrival arrival = arrivals.get(i);
            Verdict verdict = verdicts.get(i);
            if (verdict == Verdict.SAFE || ended.contains(sourceOf(arrival))) continue;
            boolean isKnown = originals.containsKey(i) ? !lost.contains(originals.get(i)) : isDone(keyOf(arrival));
            if (isKnown && LACKS_ROOM.contains(verdict)) {
                arrival.inflow().refusal().set(verdict);
                verdicts.set(i, Verdict.SAFE);
            } else {
                ended.add(sourceOf(arrival));
            }
        }
    }

    private Source sourceOf(Arrival arrival) {
        String label = arrival.stored().stream();
        MailStore.Inflow inflow = arrival.inflow();
        return new Source(
                label,
                StreamLabels.isRouters(label)
                        ? Asker.UNKNOWN
                        : new Asker(own.connectionAt(inflow.readerCameAt()), inflow.number()));
    }

    private static Source sourceOf(Parcel parcel) {
        return new Source(parcel.label().toString(), parcel.asker());
    }

    private @Nullable Key keyOf(Arrival arrival) {
        byte[] digest = MessageKey.digest(arrival.stored().from(), arrival.key());
        return digest.length == 0 ? null : Key.of(digest, networkTime, false);
    }

    private boolean isDone(@Nullable Key key) {
        return key != null && ledger.isDone(key);
    }

    /** Until the facts are listed, that may itself be a repeat, which does not prolong its key. */
    private @Nullable Position originalOf(@Nullable Key key) {
        return key != null && ledger.hasListed() && !ledger.isDone(key) ? ledger.originalOf(key) : null;
    }

    private void add(Arrival arrival, long newestEpoch) {
        StoredMessage message = arrival.stored();
        byte[] digest = MessageKey.digest(message.from(), arrival.key());
        Key key = keyOf(arrival);
        boolean hasOriginal = originalOf(key) != null;
        boolean isRepeated = isDone(key);
        Verdict refusal = arrival.inflow().refusal().get();
        if (refusal != null) {
            verdicts.add(refusal);
            return;
        }
        Verdict verdict = Verdict.SAFE;
        if (broken.contains(sourceOf(arrival))) verdict = Verdict.SKIPPED;
        else if (arrival.deadline().millisLeft() < MailStore.SYNC_MARGIN_MILLIS) verdict = Verdict.LATE;
        else if (digest.length > 0 && !isRepeated && !hasOriginal && !quota.admit(message.from(), networkTime))
            verdict = Verdict.TOO_MANY_KEYS;

        if (verdict != Verdict.SAFE) {
            broken.add(sourceOf(arrival));
        } else if (!isRepeated
                || (message.seq() == 0 && storage.withdraws(arrival.inflow().header(), message.from()))) {
            Parcel parcel = parcelFor(arrival, newestEpoch);
            parcel.letters().add(new Parcel.Letter(message.seq(), digest, message.data()));
            deadlines.merge(parcel.position(), arrival.deadline(), (a, b) -> a.millisLeft() <= b.millisLeft() ? a : b);
        }
        if (verdict == Verdict.SAFE && byStream.containsKey(sourceOf(arrival))) dependOnTheWrite.add(verdicts.size());
        verdicts.add(verdict);
    }

    /** Hosts copy records one by one, so a stream with two in a batch could be left with a gap. */
    private Parcel parcelFor(Arrival arrival, long newestEpoch) {
        StoredMessage message = arrival.stored();
        MailStore.Inflow inflow = arrival.inflow();
        Parcel last = byStream.get(sourceOf(arrival));
        if (last != null && (storage.isRemote() || last.hasRoomOnDiskFor(message))) return last;
        Parcel parcel = new Parcel(own.next(networkTime, newestEpoch), message.label(), message.from(), networkTime)
                .after(
                        last != null
                                ? last.position()
                                : Objects.requireNonNull(inflow.lastParcel().get()))
                .withHeader(inflow.header())
                .askedBy(sourceOf(arrival).asker);

        parcels.add(parcel);
        byStream.put(sourceOf(arrival), parcel);
        return parcel;
    }

    /** Adds why streams have failed. A sender chooses its deadline, so one that is near must not fail the others. */
    private void write(Map<Source, StorageFailure> failures) throws StorageFailure {
        var labels = new ArrayList<Fact.Label>();
        for (Parcel parcel : parcels) {
            StoredLetter letter = parcel.toLetter(storage.isRemote());
            ledger.onWriting(letter.stream(), letter.last());
            if (parcel.hasReadersLabel())
                labels.add(Fact.Label.of(letter, parcel.label().toString(), letter.sentAt()));
        }
        Map<Position, StorageFailure> refused = storage.append(parcels, labels, deadlines, clock.getAsLong());
        for (Parcel parcel : parcels) {
            StorageFailure failure = refused.get(parcel.position());
            if (failure != null) failures.putIfAbsent(sourceOf(parcel), failure);
        }
        labels.removeIf(it -> refused.containsKey(it.letter()));
        ledger.onWritten(labels);
    }
}
