package org.hollowmere.core.stream.schedule;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.hollowmere.core.stream.schedule.Sender.Progress;
import org.hollowmere.core.time.Timers;

/**
 * The transfers that have used a third of their time. They no longer take turns, but are sent earliest deadline first. When the
 * rate has fallen, some then arrive, where equal shares would make all of them late.
 */
final class LateTransfers {
    private static final long LATE_WITH_MILLIS_LEFT = 30_000;

    /** Bounds the work of looking for one that can send. */
    private static final int MAX_PASSED_OVER = 8;

    private record Entry(long deadline, long number, Sender stream) {}

    private final Timers timers;
    private final TreeSet<Entry> byDeadline =
            new TreeSet<>(Comparator.comparingLong(Entry::deadline).thenComparingLong(Entry::number));
    private final Map<Sender, Entry> byStream = new HashMap<>(0);
    private final List<Entry> passedOver = new ArrayList<>(0);
    private long added;

    LateTransfers(Timers timers) {
        this.timers = timers;
    }

    /** The stream has a fragment of a transfer to send. */
    void update(Sender stream) {
        long deadline = stream.deadline();
        Entry old = byStream.get(stream);
        if (old != null && old.deadline == deadline) return;
        remove(stream);
        if (deadline - timers.now() > LATE_WITH_MILLIS_LEFT) return;
        var entry = new Entry(deadline, added++, stream);
        byStream.put(stream, entry);
        byDeadline.add(entry);
    }

    void remove(Sender stream) {
        Entry entry = byStream.remove(stream);
        if (entry != null) byDeadline.remove(entry);
    }

    /** Returns whether one has sent a datagram. */
    boolean serveFirst() {
        while (!byDeadline.isEmpty() && passedOver.size() < MAX_PASSED_OVER) {
            Entry first = byDeadline.first();
            Progress progress = first.stream.sendFragments();
            if (progress == Progress.SENT) return true;
            byDeadline.remove(first);
            if (progress == Progress.IDLE) remove(first.stream);
            else passedOver.add(first);
        }
        return false;
    }

    void endRound() {
        for (Entry entry : passedOver) if (entry.equals(byStream.get(entry.stream))) byDeadline.add(entry);
        passedOver.clear();
    }
}
