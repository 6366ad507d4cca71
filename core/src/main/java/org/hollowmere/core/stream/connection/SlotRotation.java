package org.hollowmere.core.stream.connection;

import java.util.Arrays;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.garlic.SlotSet;

/**
 * The order in which one destination's new streams try the slots of one address: round robin, with passive health checks
 * as in nginx. A slot that has let another answer first comes last for a while.
 */
final class SlotRotation {
    private static final long SUSPECTED_MILLIS = 10_000;

    private final long[] suspectedUntil = new long[Slot.COUNT];
    private int cursor;

    SlotRotation(int first) {
        cursor = first;
        Arrays.fill(suspectedUntil, Long.MIN_VALUE);
    }

    /** The first slot for a new stream. */
    int takeTurn(SlotSet online, long now) {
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

    void onAnswered(int slot) {
        suspectedUntil[slot] = Long.MIN_VALUE;
    }

    void onOvertaken(int slot, long now) {
        suspectedUntil[slot] = now + SUSPECTED_MILLIS;
    }
}
