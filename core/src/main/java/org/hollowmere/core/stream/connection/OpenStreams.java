package org.hollowmere.core.stream.connection;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.Set;
import org.hollowmere.core.stream.schedule.Slices;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.client.Tunnel;

/**
 * A destination's open streams, arranged so that a change of its tunnels reaches only those that it concerns.
 *
 * <p>A stream with something under way hears of every change at once. An idle one is <i>parked</i> under the inbound tunnels that its
 * peer depends on, and hears nothing until it wakes or one of those leaves service. It must then send new leases. Those
 * streams are told at a steady pace, since a hundred thousand at once would fill the tunnels that are left.
 */
final class OpenStreams {
    /** Visiting so many costs less than parking them. */
    private static final int FEW = 256;

    private static final long TELL_EVERY_MILLIS = 16;

    /** In time for a message that waits at the peer. */
    private static final long TELL_ALL_WITHIN_MILLIS = 20_000;

    private final SequencedSet<Entry> awake = new LinkedHashSet<>(2);

    /** An empty set stays until one of its tunnels has gone. */
    private final Map<Set<Tunnel.Inbound>, SequencedSet<Entry>> parked = new LinkedHashMap<>(0);

    private final Queue<SequencedSet<Entry>> toTell = new ArrayDeque<>(0);
    private final Timers timers;
    private final Timer telling;
    private int count;

    final class Entry {
        private final StreamConnection stream;
        private SequencedSet<Entry> set = awake;

        private Entry(StreamConnection stream) {
            this.stream = stream;
        }

        /** Returns whether it may have missed a change. */
        boolean unpark() {
            if (set == awake) return false;
            parkSome();
            moveTo(awake);
            return true;
        }

        void remove() {
            set.remove(this);
            count--;
        }

        private void parkIfIdle() {
            if (awake.size() <= FEW || !stream.isIdle()) return;
            moveTo(parked.computeIfAbsent(stream.tunnelsOfPeer(), _ -> new LinkedHashSet<>()));
        }

        private void moveTo(SequencedSet<Entry> next) {
            set.remove(this);
            set = next;
            next.add(this);
        }
    }

    OpenStreams(Timers timers) {
        this.timers = timers;
        telling = timers.timer(this::tellSome);
    }

    Entry add(StreamConnection stream) {
        parkSome();
        var entry = new Entry(stream);
        awake.add(entry);
        count++;
        return entry;
    }

    int count() {
        return count;
    }

    /** For rare events only, such as the destination's end. */
    List<StreamConnection> all() {
        var all = new ArrayList<>(awake);
        toTell.forEach(all::addAll);
        parked.values().forEach(all::addAll);
        return all.stream().map(entry -> entry.stream).toList();
    }

    void onTunnelsChanged() {
        Slices.visit(timers, List.copyOf(awake), this::tellUnlessEnded);
        for (Set<Tunnel.Inbound> tunnels : List.copyOf(parked.keySet())) {
            if (!tunnels.stream().allMatch(Tunnel::isInService)) toTell.add(parked.remove(tunnels));
        }
        if (!toTell.isEmpty() && !telling.isSet()) tellSome();
    }

    /** Two for each that wakes, so the idle ones never pile up. */
    private void parkSome() {
        for (int i = 0; i < 2 && awake.size() > FEW; i++) {
            Entry oldest = awake.getFirst();
            awake.addLast(oldest);
            oldest.parkIfIdle();
        }
    }

    private void tellSome() {
        long left = Math.ceilDiv(count * TELL_EVERY_MILLIS, TELL_ALL_WITHIN_MILLIS);
        while (left > 0 && !toTell.isEmpty()) {
            for (; left > 0 && !toTell.element().isEmpty(); left--)
                tell(toTell.element().getFirst());
            if (toTell.element().isEmpty()) toTell.remove();
        }
        if (!toTell.isEmpty()) telling.after(TELL_EVERY_MILLIS);
    }

    private void tellUnlessEnded(Entry entry) {
        if (entry.set.contains(entry)) tell(entry);
    }

    private void tell(Entry entry) {
        if (entry.set != awake) entry.moveTo(awake);
        entry.stream.onTunnelsChanged();
        entry.parkIfIdle();
    }
}
