package org.hollowmere.chat;

import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.hollowmere.client.Event;

/**
 * How far each stream of one connection may be acknowledged. An ack erases mail at the hosts, with all before it in its stream.
 * So none passes a part of an unfinished file, which another machine may have to fetch from its start. But parts that could
 * fill the drop are acknowledged, or the rest would never come.
 */
final class PendingAcks {
    private static final long NOTHING = -1;

    private static final class Stream {
        final String label;
        /** For each unfinished file, in the order of the stream, the message before its first part. */
        final SequencedMap<Long, Long> limits = new LinkedHashMap<>();

        long handled = NOTHING;
        long acknowledged = NOTHING;

        Stream(String label) {
            this.label = label;
        }
    }

    private final Map<String, Stream> streams = new HashMap<>();
    /** A file that was resumed has parts in several. */
    private final Map<Long, Set<Stream>> byFile = new LinkedHashMap<>();

    private final Set<Stream> changed = new LinkedHashSet<>();

    private final Map<Long, Long> heldBytes = new HashMap<>();
    private final long mostHeld;
    private long allHeld;

    /** Strangers, and correspondents, each have a quarter of the token's quota. Half of that stays free. */
    PendingAcks(long quota) {
        mostHeld = quota / 8;
    }

    /** For a message that has been saved or discarded. */
    void add(Event.Message message) {
        Stream stream = streams.computeIfAbsent(message.stream(), Stream::new);
        stream.handled = message.seq();
        changed.add(stream);
    }

    /** For a part of the unfinished file with that number in the history. True if it is the first. */
    boolean hold(Event.Message part, long file) {
        boolean isFirst = !byFile.containsKey(file);
        Stream stream = streams.computeIfAbsent(part.stream(), Stream::new);
        stream.limits.putIfAbsent(file, stream.handled);
        byFile.computeIfAbsent(file, _ -> new LinkedHashSet<>()).add(stream);
        add(part);
        heldBytes.merge(file, (long) part.data().length, Long::sum);
        allHeld += part.data().length;
        if (allHeld > mostHeld) makeRoom();
        return isFirst;
    }

    /** The largest file's parts can be acknowledged only together with all before them. */
    private void makeRoom() {
        long largest = Collections.max(heldBytes.entrySet(), Map.Entry.comparingByValue())
                .getKey();
        byFile.getOrDefault(largest, Set.of()).stream()
                .flatMap(stream -> stream.limits.keySet().stream())
                .toList()
                .forEach(this::stopHolding);
    }

    /** Once the file is whole, or no longer wanted. */
    void release(long file) {
        stopHolding(file);
        byFile.remove(file);
    }

    private void stopHolding(long file) {
        for (Stream stream : byFile.getOrDefault(file, Set.of())) {
            stream.limits.remove(file);
            changed.add(stream);
        }
        byFile.replace(file, new LinkedHashSet<>());
        allHeld -= heldBytes.getOrDefault(file, 0L);
        heldBytes.remove(file);
    }

    List<Long> unfinishedFiles() {
        return List.copyOf(byFile.keySet());
    }

    /** The acks that have become due, by stream. */
    Map<String, Long> take() {
        var due = new LinkedHashMap<String, Long>();
        for (Stream stream : changed) {
            long limit = stream.limits.isEmpty()
                    ? stream.handled
                    : stream.limits.firstEntry().getValue();
            if (limit > stream.acknowledged) due.put(stream.label, limit);
            stream.acknowledged = limit;
            if (stream.limits.isEmpty()) streams.remove(stream.label);
        }
        changed.clear();
        return due;
    }
}
