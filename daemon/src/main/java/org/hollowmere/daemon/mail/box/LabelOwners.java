package org.hollowmere.daemon.mail.box;

import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.daemon.mail.box.Storage.Item;
import org.hollowmere.daemon.mail.box.Storage.Section;
import org.hollowmere.store.wire.Suite;

/**
 * Which stream each label names, as the hosts had them at one time. Readers at two routers can choose the same label, and either
 * may send an old ack again. So a label names a stream only if it can mean no other. Every stream also has a label of the router's,
 * which is the same on every machine, and is shown under that otherwise.
 */
final class LabelOwners {
    private static final int MAX_LABELS = 32_768;

    private record Owner(String stream, Asker asker) {}

    private final Storage storage;
    private final OwnRecords own;
    private final KeyIndex keys;
    private final long router;

    /** Empty for a label that several have. */
    private final Map<String, Optional<Owner>> stored = new HashMap<>();

    /** What the labels that have lately been shown name for this reader. */
    private final SequencedMap<String, String> shown = new LinkedHashMap<>();

    /** It lists the notes, since every parcel with a reader's label has one. */
    LabelOwners(Storage storage, OwnRecords own, KeyIndex keys, long router) throws StorageFailure {
        this.storage = storage;
        this.own = own;
        this.keys = keys;
        this.router = router;
        List<Position> hidden = own.hidden();
        storage.forEachPage(Section.NOTES, items -> {
            for (Item item : items) if (!hidden.contains(item.name().position())) add(Note.of(item));
        });
    }

    /** A name that no other stream has. */
    static String streamOf(Parcel parcel, Storage storage) {
        return stream(parcel.label().toString(), parcel.position(), parcel.asker(), storage);
    }

    /** The runs of a file follow each other, so there a label is enough. */
    static String streamInFile(String label) {
        return StreamLabels.isRouters(label) ? label : hashed(label, 0, Asker.UNKNOWN);
    }

    List<String> labels(int limit) {
        return stored.keySet().stream().limit(limit).toList();
    }

    /** The keys must have been loaded. */
    synchronized Object labelOf(Parcel parcel) throws StorageFailure {
        if (!parcel.hasReadersLabel() || !storage.isRemote()) return parcel.label();
        String label = parcel.label().toString();
        String stream = streamOf(parcel, storage);
        String named = shown.get(label);
        if (named == null && stored.containsKey(label))
            named = streamStoredUnder(label).orElse("");
        if (named == null && own.has(parcel.position())) named = stream;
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

    /** Empty if another stream has the label too, or has lately had it, unless a reader at this router then used it anew. */
    Optional<String> streamStoredUnder(String label) throws StorageFailure {
        Owner owner = stored.getOrDefault(label, Optional.empty()).orElse(null);
        if (owner == null) return Optional.empty();
        long stream = CopyList.Named.numberOf(owner.stream);
        if (keys.awaitingAck(Originals.By.LABEL, label, Long.MAX_VALUE).stream().anyMatch(it -> it.stream() != stream))
            return Optional.empty();
        for (LabelUse use : keys.usesOf(label)) {
            boolean follows = use.wasAt(router) || use.key().storedAt() <= owner.asker.since();
            if (!use.isOf(stream) && !(follows && owner.asker.router() == router)) return Optional.empty();
        }
        return Optional.of(owner.stream);
    }

    private void add(Note note) {
        if (StreamLabels.isRouters(note.label())) return;
        if (stored.size() >= MAX_LABELS && !stored.containsKey(note.label())) return;
        var owner = new Owner(stream(note.label(), note.parcel(), note.asker(), storage), note.asker());
        stored.merge(note.label(), Optional.of(owner), (a, b) -> a.equals(b) ? a : Optional.empty());
    }

    private static String stream(String label, Position parcel, Asker asker, Storage storage) {
        return storage.isRemote() && !StreamLabels.isRouters(label)
                ? hashed(label, parcel.writer(), asker)
                : streamInFile(label);
    }

    private static String hashed(String label, long writer, Asker asker) {
        return StreamLabels.of(Bytes.i64(
                Suite.hash("mail label", Bytes.of(writer), asker.toBytes(), label.getBytes(StandardCharsets.UTF_8)),
                0));
    }
}
