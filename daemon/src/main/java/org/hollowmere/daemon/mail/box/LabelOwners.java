package org.hollowmere.daemon.mail.box;

import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.daemon.mail.box.Storage.Item;
import org.hollowmere.daemon.mail.box.Storage.Section;
import org.hollowmere.store.wire.Suite;

/**
 * Which stream each label names for one reader. Readers at two routers can choose the same label, so a stream is known by its
 * label and its writer. A label that one writer's mail had when the reader came names that writer's stream, and one that none
 * had names this run's. Any other stream is shown under a label of the router's, which is the same on every machine.
 */
final class LabelOwners {
    private static final int MAX_LABELS = 32_768;
    private static final int REMEMBERED_LABELS = 4096;

    private final Storage storage;
    private final long ownWriter;
    /** Empty for a label that several have. */
    private final Map<String, OptionalLong> writers = new HashMap<>();

    /** The writer that each label named at its last ack, in this run. */
    private Map<String, Long> acknowledged = Collections.synchronizedMap(new LinkedHashMap<>());

    /** It lists the notes, since every parcel with a reader's label has one. */
    LabelOwners(Storage storage, OwnRecords own) throws StorageFailure {
        this.storage = storage;
        ownWriter = storage.isRemote() ? own.writer() : 0;
        List<Position> hidden = own.hidden();
        storage.forEachPage(Section.NOTES, items -> {
            for (Item item : items) if (!hidden.contains(item.name().position())) add(Note.of(item));
        });
    }

    /** A reader may send its last ack again, so a label that has named one stream at this router never names another router's. */
    void follow(LabelOwners before) {
        acknowledged = before.acknowledged;
        writers.replaceAll((label, writer) -> {
            Long earlier = acknowledged.get(label);
            return earlier == null || writer.isEmpty() || writer.getAsLong() == ownWriter
                    ? writer
                    : OptionalLong.of(earlier);
        });
    }

    void onAck(String label) {
        if (StreamLabels.isRouters(label)) return;
        Map<String, Long> all = acknowledged;
        synchronized (all) {
            all.remove(label);
            writerOf(label).ifPresent(writer -> all.put(label, writer));
            if (all.size() > REMEMBERED_LABELS)
                all.remove(all.keySet().iterator().next());
        }
    }

    List<String> labels(int limit) {
        return writers.keySet().stream().limit(limit).toList();
    }

    boolean isAmbiguous(String label) {
        return writerOf(label).isEmpty();
    }

    /** The stream that an ack names, as in {@link #streamOf}. No stream has the name that an ambiguous label gives. */
    String streamNamed(String label) {
        OptionalLong writer = writerOf(label);
        return writer.isEmpty() ? label : stream(label, writer.getAsLong());
    }

    /** A name that no other stream has. */
    static String streamOf(Parcel parcel, Storage storage) {
        return stream(parcel.label().toString(), writerAt(parcel.position(), storage));
    }

    Object labelOf(Parcel parcel) {
        String stream = streamOf(parcel, storage);
        return streamNamed(parcel.label().toString()).equals(stream) ? parcel.label() : stream;
    }

    private void add(Note note) {
        if (StreamLabels.isRouters(note.label())) return;
        if (writers.size() >= MAX_LABELS && !writers.containsKey(note.label())) return;
        writers.merge(
                note.label(),
                OptionalLong.of(writerAt(note.parcel(), storage)),
                (a, b) -> a.equals(b) ? a : OptionalLong.empty());
    }

    private OptionalLong writerOf(String label) {
        return writers.getOrDefault(label, OptionalLong.of(ownWriter));
    }

    /** The runs of a file follow each other, and so count as one. */
    private static long writerAt(Position parcel, Storage storage) {
        return storage.isRemote() ? parcel.writer() : 0;
    }

    private static String stream(String label, long writer) {
        if (StreamLabels.isRouters(label)) return label;
        return StreamLabels.of(
                Bytes.i64(Suite.hash("mail label", Bytes.of(writer), label.getBytes(StandardCharsets.UTF_8)), 0));
    }
}
