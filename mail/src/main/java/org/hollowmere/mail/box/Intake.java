package org.hollowmere.mail.box;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.hollowmere.mail.box.MailStore.Arrival;
import org.hollowmere.mail.box.MailStore.Verdict;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.node.Deadline;

/** One batch of new mail on its way to the storage.  */
final class Intake {
    private final Storage storage;
    private final OwnRecords own;
    private final KeyIndex keys;
    private final LongSupplier clock;
    private final long networkTime;

    private final List<Verdict> verdicts = new ArrayList<>();
    private final List<Parcel> parcels = new ArrayList<>();
    private final Map<Position, Deadline> deadlines = new HashMap<>();
    private final Map<String, Parcel> byStream = new HashMap<>();

    private final Map<Position, AtomicReference<Position>> previous = new HashMap<>();
    private final Set<String> broken = new HashSet<>();
    /** Those with a parcel. What a stream has before that is confirmed by its key, whatever becomes of the write. */
    private final List<Integer> dependOnTheWrite = new ArrayList<>();

    Intake(Storage storage, OwnRecords own, KeyIndex keys, LongSupplier clock) {
        this.storage = storage;
        this.own = own;
        this.keys = keys;
        this.clock = clock;
        networkTime = clock.getAsLong();
    }

    /** Returns the result for each message, in order. */
    List<Verdict> store(List<Arrival> arrivals, Consumer<StorageFailure> onTrouble) {
        var failures = new HashMap<String, StorageFailure>();
        try {
            if (storage instanceof LogRecovery.Hosts hosts) checkOriginals(hosts, arrivals);
            for (Arrival arrival : arrivals) add(arrival);
            if (!parcels.isEmpty()) write(failures);
        } catch (StorageFailure e) {
            for (String stream : byStream.keySet())
                failures.put(stream, verdicts.size() < arrivals.size() ? e.withNothingWritten() : e);
            while (verdicts.size() < arrivals.size()) verdicts.add(Verdict.of(e));
            if (failures.isEmpty()) onTrouble.accept(e);
        }
        for (Parcel parcel : parcels) {
            StorageFailure failure = failures.get(parcel.label().toString());
            if (failure == null) own.onConfirmed(parcel);
            else own.onFailed(parcel, LabelOwners.streamOf(parcel, storage), !failure.wroteNothing());
        }
        parcels.removeIf(parcel -> failures.containsKey(parcel.label().toString()));
        for (Parcel parcel : parcels) previousOf(parcel).set(parcel.position());
        for (int index : dependOnTheWrite) {
            StorageFailure failure = failures.get(arrivals.get(index).stored().stream());
            if (failure != null) verdicts.set(index, Verdict.of(failure));
        }
        failures.values().stream().findAny().ifPresent(onTrouble);
        return verdicts;
    }

    List<Parcel> confirmed() {
        return parcels;
    }

    /** Hosts may have lost them in a break of which this run has not heard. */
    private void checkOriginals(LogRecovery.Hosts hosts, List<Arrival> arrivals) throws StorageFailure {
        var digests = new TreeMap<Position, List<byte[]>>();
        for (Arrival arrival : arrivals) {
            byte[] digest = MessageKey.digest(arrival.stored().from(), arrival.key());
            if (digest.length == 0) continue;
            for (Position parcel : keys.unreadWith(digest))
                digests.computeIfAbsent(parcel, _ -> new ArrayList<>()).add(digest);
        }
        for (Position parcel : hosts.notOnTwo(List.copyOf(digests.keySet()))) {
            for (byte[] digest : digests.getOrDefault(parcel, List.of())) keys.forgetUnread(digest);
        }
    }

    private void add(Arrival arrival) throws StorageFailure {
        StoredMessage message = arrival.stored();
        byte[] digest = MessageKey.digest(message.from(), arrival.key());
        boolean isRepeated = digest.length > 0 && keys.has(digest, networkTime);

        Verdict verdict = Verdict.SAFE;
        if (broken.contains(message.stream())) verdict = Verdict.SKIPPED;
        else if (arrival.deadline().millisLeft() < MailStore.SYNC_MARGIN_MILLIS) verdict = Verdict.LATE;
        else if (digest.length > 0 && !isRepeated && !keys.admit(message.from(), networkTime))
            verdict = Verdict.TOO_MANY_KEYS;

        if (verdict != Verdict.SAFE) {
            broken.add(message.stream());
        } else if (!isRepeated) {
            Parcel parcel = parcelFor(message, arrival.readerCameAt());
            parcel.letters().add(new Parcel.Letter(message.seq(), digest, message.data()));

            previous.put(parcel.position(), arrival.lastParcel());
            deadlines.merge(parcel.position(), arrival.deadline(), (a, b) -> a.millisLeft() <= b.millisLeft() ? a : b);
        }
        if (verdict == Verdict.SAFE && byStream.containsKey(message.stream())) dependOnTheWrite.add(verdicts.size());
        verdicts.add(verdict);
    }

    /** Hosts copy records one by one, so a stream with two in a batch could be left with a gap. */
    private Parcel parcelFor(StoredMessage message, long readerCameAt) {
        Parcel parcel = byStream.get(message.stream());
        if (parcel != null && (storage.isRemote() || parcel.hasRoomOnDiskFor(message))) return parcel;
        parcel = new Parcel(own.nextParcel(networkTime), message.label(), message.from(), networkTime);
        if (readerCameAt != 0) parcel = parcel.askedBy(own.reader(readerCameAt));
        parcels.add(parcel);
        byStream.put(message.stream(), parcel);
        return parcel;
    }

    /** The clock is read last, so a freeze makes the recorded deadline later than the one that the receipt is judged by. */
    private Parcel withAttempt(Parcel parcel) {
        long left = Objects.requireNonNull(deadlines.get(parcel.position())).millisLeft();
        return parcel.with(new Parcel.Attempt(
                left + clock.getAsLong(),
                own.decidedUpTo(),
                Objects.requireNonNull(previousOf(parcel).get())));
    }

    private AtomicReference<Position> previousOf(Parcel parcel) {
        return Objects.requireNonNull(previous.get(parcel.position()));
    }

    /** One of two signers may lie. So unless all have signed, a second write tells later runs that the parcel had its receipt. */
    private Map<Position, StorageFailure> append(LogRecovery.Hosts hosts, List<Item> items) throws StorageFailure {
        var onlyOnTwo = new ArrayList<Position>();
        var refused = new HashMap<>(hosts.append(items, deadlines, networkTime, onlyOnTwo::add));
        onlyOnTwo.removeIf(it -> Objects.requireNonNull(deadlines.get(it)).hasPassed());
        try {
            if (!onlyOnTwo.isEmpty()) hosts.write(own.onSigned(onlyOnTwo));
        } catch (StorageFailure e) {
            onlyOnTwo.forEach(parcel -> refused.put(parcel, e));
        }
        return refused;
    }

    /** Adds why streams have failed. A sender chooses its deadline, so one that is near must not fail the others. */
    private void write(Map<String, StorageFailure> failures) throws StorageFailure {
        if (storage.isRemote()) parcels.replaceAll(this::withAttempt);
        List<Item> items =
                parcels.stream().flatMap(parcel -> parcel.toItems().stream()).toList();
        Map<Position, StorageFailure> refused = storage instanceof LogRecovery.Hosts hosts
                ? append(hosts, items)
                : storage.append(items, deadlines, networkTime);
        for (Parcel parcel : parcels) {
            StorageFailure failure = refused.get(parcel.position());
            // A disk stalled, or this process was frozen.
            if (failure == null
                    && Objects.requireNonNull(deadlines.get(parcel.position())).hasPassed())
                failure = StorageFailure.late();
            if (failure != null) failures.putIfAbsent(parcel.label().toString(), failure);
        }
    }
}
