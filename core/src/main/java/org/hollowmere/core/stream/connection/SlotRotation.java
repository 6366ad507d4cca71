package org.hollowmere.core.stream.connection;

import java.util.Arrays;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.garlic.SlotSet;
import org.hollowmere.core.stream.memory.MemoryBudget;
import org.hollowmere.core.time.Timers;

/**
 * The order in which one destination's new streams try the slots of one address: round robin, with passive health checks
 * as in nginx. A slot that has let another answer first comes last for a while.
 *
 * <p>A slot is <i>in doubt</i> from when a message for it is overdue, and another slot has been heard since, until it is heard
 * itself. Our own tunnels are then not at fault.
 */
final class SlotRotation {
    private static final long SUSPECTED_MILLIS = 10_000;
    static final long OVERDUE_MILLIS = 1_000;

    /** Streams give up on a slot that has been in doubt for so long. It is time enough to replace all of its tunnels. */
    private static final long PATIENCE_MILLIS = 15_000;

    /** The same while memory for messages is short, so that those for a dead slot keep none from the live ones. */
    private static final long SHORT_PATIENCE_MILLIS = 1_000;

    private final long[] suspectedUntil = new long[Slot.COUNT];
    private final long[] heardAt = new long[Slot.COUNT];
    private final long[] doubtedSince = new long[Slot.COUNT];
    private SlotSet online = SlotSet.NONE;
    private int cursor;

    SlotRotation(int first) {
        cursor = first;
        Arrays.fill(suspectedUntil, Long.MIN_VALUE);
        Arrays.fill(heardAt, Long.MIN_VALUE);
        Arrays.fill(doubtedSince, Timers.NEVER);
    }

    /** The first slot for a new stream. */
    int takeTurn(SlotSet known, long now) {
        online = known;
        int slot = best(online, cursor, now);
        cursor = (slot + 1) % Slot.COUNT;
        return slot;
    }

    /** The first from that number on that is not suspected, unless all are. */
    int best(SlotSet among, int from, long now) {
        SlotSet sound = among;
        for (int slot = 0; slot < Slot.COUNT; slot++) {
            if (now < suspectedUntil[slot]) sound = sound.without(SlotSet.of(slot));
        }
        return (sound.isEmpty() ? among : sound).firstFrom(from);
    }

    void onHeard(int slot, long now) {
        heardAt[slot] = now;
        if (!online.has(slot)) online = online.with(SlotSet.of(slot));
        doubtedSince[slot] = Timers.NEVER;
    }

    /**
     * Whether a stream should fail, whose message to that slot has been under way since that time. Memory that is so full
     * that nothing can be sent to another slot counts as having heard it.
     */
    boolean givesUpOn(int slot, long inTransitSince, MemoryBudget<?> sending, long now) {
        long overdueAt = Math.max(heardAt[slot], inTransitSince) + OVERDUE_MILLIS;
        if (doubtedSince[slot] == Timers.NEVER) {
            boolean isStuck = now > overdueAt && !sending.hasRoom(MemoryBudget.NEXT_MESSAGE_LIMIT);
            if (online.without(SlotSet.of(slot)).numbers().stream()
                    .noneMatch(other -> isStuck || heardAt[other] > overdueAt)) return false;
            doubtedSince[slot] = now;
        }
        return now - doubtedSince[slot]
                >= (sending.hasRoom(MemoryBudget.BASE_LIMIT) ? PATIENCE_MILLIS : SHORT_PATIENCE_MILLIS);
    }

    void onAnswered(int slot) {
        suspectedUntil[slot] = Long.MIN_VALUE;
    }

    void onOvertaken(int slot, long now) {
        suspectedUntil[slot] = now + SUSPECTED_MILLIS;
    }
}
