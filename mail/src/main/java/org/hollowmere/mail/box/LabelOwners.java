package org.hollowmere.mail.box;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Asker;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StreamLabels;
import org.hollowmere.store.wire.Suite;

/**
 * Which stream each label names, as the storage had them at one time. Two readers can choose the same label, and either
 * may send an old ack again. So a label names a stream only if it can mean no other, or on the connection that chose it. Every
 * stream also has a label of the router's, which is the same on every machine, and is shown under that otherwise.
 */
final class LabelOwners {
    private static final int MAX_LABELS = 32_768;

    private record Owner(String stream, Asker asker) {}

    private final Storage storage;
    private final OwnRecords own;
    private final KeyIndex keys;
    private final Asker reader;

    /** Empty for a label that several have. */
    private final Map<String, Optional<Owner>> stored = new HashMap<>();

    /** Those of them that have other mail than what this run is taking back. */
    private final Set<String> taken = new HashSet<>();

    /** What the labels that have lately been shown name for this reader. */
    private final SequencedMap<String, String> shown = new LinkedHashMap<>();

    /** It lists the notes, since every parcel with a reader's label has one. */
    LabelOwners(Storage storage, OwnRecords own, KeyIndex keys, Asker reader) throws StorageFailure {
        this.storage = storage;
        this.own = own;
        this.keys = keys;
        this.reader = reader;
        List<Position> hidden = own.hidden();
        storage.forEachPage(Section.NOTES, items -> {
            for (Item item : items)
                add(Note.of(item), hidden.contains(item.name().position()));
        });
    }

    /** A name that no other stream has. */
    static String streamOf(Parcel parcel, Storage storage) {
        return stream(parcel.label().toString(), parcel.position(), parcel.asker(), storage);
    }

    static String streamOf(Note note, Storage storage) {
        return stream(note.label(), note.parcel(), note.asker(), storage);
    }

    /** The runs of a file follow each other, so for an earlier release a label was enough. */
    private static String streamInOldFile(String label) {
        return StreamLabels.isRouters(label) ? label : hashed(label, 0, Asker.UNKNOWN);
    }

    List<String> labels(int limit) {
        return taken.stream().limit(limit).toList();
    }

    /** The keys must have been loaded. */
    synchronized Object labelOf(Parcel parcel) throws StorageFailure {
        if (!parcel.hasReadersLabel()) return parcel.label();
        String label = parcel.label().toString();
        String stream = streamOf(parcel, storage);
        String named = shown.get(label);
        if (named == null && parcel.asker().equals(reader)) named = stream;
        if (named == null && stored.containsKey(label))
            named = streamStoredUnder(label).orElse("");
        boolean isOnlyWriter = own.has(parcel.position()) || !storage.isRemote();
        if (named == null && isOnlyWriter && isOnlyUse(label, new Owner(stream, parcel.asker()))) named = stream;
        if (named != null) shown.putLast(label, named);
        if (shown.size() > MAX_LABELS) shown.pollFirstEntry();
        return stream.equals(named) ? parcel.label() : stream;
    }

    synchronized Optional<String> streamShownUnder(String label) {
        return Optional.ofNullable(shown.get(label)).filter(it -> !it.isEmpty());
    }

    /** False if it is known that no mail has that label. */
    boolean mayHave(String label) {
        return stored.containsKey(label) || stored.size() >= MAX_LABELS;
    }

    /** Empty if another stream has the label too, or has lately had it. */
    Optional<String> streamStoredUnder(String label) throws StorageFailure {
        Owner owner = stored.getOrDefault(label, Optional.empty()).orElse(null);
        return owner != null && isOnlyUse(label, owner) ? Optional.of(owner.stream) : Optional.empty();
    }

    /** Nobody else adds to a file, so what this reader knows of it is current. */
    Optional<String> streamInFileUnder(String label) throws StorageFailure {
        if (StreamLabels.isRouters(label)) return Optional.of(label);
        Optional<String> named = streamShownUnder(label);
        return named.isPresent() ? named : streamStoredUnder(label);
    }

    private boolean isOnlyUse(String label, Owner owner) throws StorageFailure {
        long stream = CopyList.Named.numberOf(owner.stream);
        long beforeItMoved =
                owner.asker.equals(Asker.UNKNOWN) ? CopyList.Named.numberOf(streamInOldFile(label)) : stream;
        return keys.awaitingAck(Originals.By.LABEL, label, Long.MAX_VALUE).stream()
                        .allMatch(it -> it.stream() == stream)
                && keys.usesOf(label).stream().allMatch(it -> it.isOf(stream) || it.isOf(beforeItMoved));
    }

    private void add(Note note, boolean isBeingTakenBack) {
        if (StreamLabels.isRouters(note.label())) return;
        if (stored.size() >= MAX_LABELS && !stored.containsKey(note.label())) return;
        if (!isBeingTakenBack) taken.add(note.label());
        var owner = new Owner(streamOf(note, storage), note.asker());
        stored.merge(note.label(), Optional.of(owner), (a, b) -> a.equals(b) ? a : Optional.empty());
    }

    private static String stream(String label, Position parcel, Asker asker, Storage storage) {
        if (!asker.equals(Asker.UNKNOWN)) return hashed(label, 0, asker); // A move changes its writer.
        return storage.isRemote() && !StreamLabels.isRouters(label)
                ? hashed(label, parcel.writer(), asker)
                : streamInOldFile(label);
    }

    private static String hashed(String label, long writer, Asker asker) {
        return StreamLabels.of(Bytes.i64(
                Suite.hash("mail label", Bytes.of(writer), asker.toBytes(), label.getBytes(StandardCharsets.UTF_8)),
                0));
    }
}
