package org.hollowmere.chat;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;

/**
 * How far each stream of one connection may be acknowledged. An ack erases mail at the hosts, with all before it in its stream.
 * So none passes a part of an unfinished file, which another machine may have to fetch from its start. But mail that could
 * fill the drop is acknowledged, or the rest would never come.
 */
final class PendingAcks {
    private static final long NOTHING = -1;

    private record Held(long seq, int bytes) {}

    private static final class Stream {
        final String label;

        /** For each unfinished file, in the order of the stream, the message before its first part. */
        final SequencedMap<Long, Long> limits = new LinkedHashMap<>();

        /** All that has been handled and not acknowledged, whether it is a part of such a file or only behind one. */
        final Queue<Held> held = new ArrayDeque<>();

        long heldBytes;
        long handled = NOTHING;

        Stream(String label) {
            this.label = label;
        }
    }

    private final Map<String, Stream> streams = new HashMap<>();

    /** A file that was resumed has parts in several. */
    private final Map<Long, Set<Stream>> byFile = new LinkedHashMap<>();

    private final Set<Stream> changed = new LinkedHashSet<>();
    private final long mostHeld;
    private long allHeld;

    /** Strangers, and correspondents, each have a quarter of the token's quota. Half of that stays free. */
    PendingAcks(long quota) {
        mostHeld = quota / 8;
    }

    /** For a message that has been saved or discarded. */
    void add(Event.Message message) {
        Stream stream = streams.computeIfAbsent(message.stream(), Stream::new);
        var held = new Held(message.seq(), message.data().length + Client.BYTES_PER_MESSAGE);
        stream.handled = held.seq;
        stream.held.add(held);
        stream.heldBytes += held.bytes;
        allHeld += held.bytes;
        changed.add(stream);
    }

    /** For a part of the unfinished file with that number in the history. True if it is the first. */
    boolean hold(Event.Message part, long file) {
        boolean isFirst = !byFile.containsKey(file);
        Stream stream = streams.computeIfAbsent(part.stream(), Stream::new);
        stream.limits.putIfAbsent(file, stream.handled);
        byFile.computeIfAbsent(file, _ -> new LinkedHashSet<>()).add(stream);
        add(part);
        return isFirst;
    }

    /** Once the file is whole, can never be, or is no longer wanted. */
    void release(long file) {
        for (Stream stream : byFile.getOrDefault(file, Set.of())) {
            if (stream.limits.remove(file) != null) changed.add(stream);
        }
        byFile.remove(file);
    }

    List<Long> unfinishedFiles() {
        return List.copyOf(byFile.keySet());
    }

    /** The acks that have become due, by stream. */
    Map<String, Long> take() {
        var due = new LinkedHashMap<String, Long>();
        for (Stream stream : changed) advance(stream, due);
        changed.clear();
        while (allHeld > mostHeld) {
            Stream largest = Collections.max(streams.values(), Comparator.comparingLong(it -> it.heldBytes));
            for (long file : largest.limits.keySet())
                requireNonNull(byFile.get(file)).remove(largest);
            largest.limits.clear();
            advance(largest, due);
        }
        return due;
    }

    private void advance(Stream stream, Map<String, Long> due) {
        long limit = stream.limits.isEmpty()
                ? stream.handled
                : stream.limits.firstEntry().getValue();
        while (!stream.held.isEmpty() && stream.held.element().seq <= limit) {
            Held held = stream.held.remove();
            stream.heldBytes -= held.bytes;
            allHeld -= held.bytes;
            due.put(stream.label, held.seq);
        }
        if (stream.limits.isEmpty()) streams.remove(stream.label);
    }
}
