package org.hollowmere.daemon.mail.box;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.hollowmere.daemon.mail.box.MailStore.Arrival;
import org.hollowmere.daemon.mail.box.MailStore.Verdict;
import org.hollowmere.daemon.mail.box.Storage.Item;
import org.hollowmere.node.Deadline;

/** One batch of new mail on its way to the storage. It reads nothing there, so it waits for one write and no more. */
final class Intake {
    private final Storage storage;
    private final OwnRecords own;
    private final KeyIndex keys;
    private final long networkTime;
    private final List<Verdict> verdicts = new ArrayList<>();
    private final List<Parcel> parcels = new ArrayList<>();
    private final List<Deadline> deadlines = new ArrayList<>();
    private final Map<String, Parcel> byStream = new HashMap<>();
    private final Set<String> broken = new HashSet<>();
    /** Those with a parcel. What a stream has before that is confirmed by its key, whatever becomes of the write. */
    private final List<Integer> dependOnTheWrite = new ArrayList<>();

    Intake(Storage storage, OwnRecords own, KeyIndex keys, long networkTime) {
        this.storage = storage;
        this.own = own;
        this.keys = keys;
        this.networkTime = networkTime;
    }

    /** Returns the result for each message, in order. */
    List<Verdict> store(List<Arrival> arrivals, Consumer<StorageFailure> onTrouble) {
        List<Item> items = List.of();
        try {
            for (Arrival arrival : arrivals) add(arrival);
            items = parcels.stream()
                    .flatMap(parcel -> parcel.toItems().stream())
                    .toList();
            if (!items.isEmpty()) write(items);
            parcels.forEach(own::onConfirmed);
        } catch (StorageFailure e) {
            own.onFailed(
                    parcels,
                    e.wroteNothing()
                            ? List.of()
                            : items.stream().map(Item::name).toList());
            parcels.clear();
            for (int index : dependOnTheWrite) verdicts.set(index, Verdict.of(e));
            while (verdicts.size() < arrivals.size()) verdicts.add(Verdict.of(e));
            onTrouble.accept(e);
        }
        return verdicts;
    }

    List<Parcel> confirmed() {
        return parcels;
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
            parcelFor(message).letters().add(new Parcel.Letter(message.seq(), digest, message.data()));
            deadlines.add(arrival.deadline());
        }
        if (verdict == Verdict.SAFE && byStream.containsKey(message.stream())) dependOnTheWrite.add(verdicts.size());
        verdicts.add(verdict);
    }

    /** Hosts copy records one by one, so a stream with two in a batch could be left with a gap. */
    private Parcel parcelFor(StoredMessage message) {
        Parcel parcel = byStream.get(message.stream());
        if (parcel != null && (storage.isRemote() || parcel.hasRoomOnDiskFor(message))) return parcel;
        parcel = new Parcel(
                own.nextParcel(networkTime), message.label(), message.from(), networkTime, new ArrayList<>());
        parcels.add(parcel);
        byStream.put(message.stream(), parcel);
        return parcel;
    }

    private void write(List<Item> items) throws StorageFailure {
        Deadline deadline = deadlines.stream()
                .min(Comparator.comparingLong(Deadline::millisLeft))
                .orElseThrow();
        storage.append(items, deadline, networkTime);
        if (deadline.hasPassed()) throw StorageFailure.late(); // A disk stalled, or this process was frozen.
    }
}
