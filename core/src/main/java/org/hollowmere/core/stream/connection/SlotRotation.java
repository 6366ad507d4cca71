package org.hollowmere.core.stream.connection;

import java.util.Arrays;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.garlic.SlotSet;
import org.hollowmere.core.stream.memory.MemoryBudget;
import org.hollowmere.core.time.Timers;

/**
 * The order in which one destination's new streams try the slots of one address: round robin, with passive health checks
 * as in nginx. A slot that has let another answer first comes last, but for one <i>trial</i> every few seconds.
 *
 * <p>A slot is <i>in doubt</i> from when a message for it is overdue, and another slot has been heard since, until it is heard
 * itself. Our own tunnels are then not at fault.
 */
final class SlotRotation {
    private static final long TRIAL_EVERY_MILLIS = 5_000;
    static final int NO_TRIAL = -1;

    /** A slot that has just come is in no cached record, so floodfills are asked this often while streams are being opened. */
    private static final long SURVEY_EVERY_MILLIS = 8_000;

    /** How often a stream with messages asks after its slot. */
    static final long CHECK_EVERY_MILLIS = 500;

    private static final long OVERDUE_MILLIS = 1_000;

    /** Streams give up on a slot that has been in doubt for so long. It is time enough to replace all of its tunnels. */
    private static final long PATIENCE_MILLIS = 15_000;

    /** The same while their messages keep another stream from sending anything. */
    private static final long SHORT_PATIENCE_MILLIS = 1_000;

    /** A stream that takes turns with others for the memory waits less, since a live slot's receipts keep freeing some. */
    private static final long STARVED_MILLIS = 2_000;

    /** A doubt ends when no stream has tried its slot for so long, since the slot may have come back unheard. */
    private static final long UNTRIED_MILLIS = 5_000;

    private final long[] trialAt = new long[Slot.COUNT];
    private final long[] probeAt = new long[Slot.COUNT];
    private final long[] heardAt = new long[Slot.COUNT];
    private final long[] doubtedSince = new long[Slot.COUNT];
    private SlotSet online = SlotSet.NONE;
    private SlotSet suspected = SlotSet.NONE;
    private long surveyAt = Timers.NEVER;
    private long ownOutageAt = Long.MIN_VALUE;
    private int cursor;

    SlotRotation(int first) {
        cursor = first;

        Arrays.fill(probeAt, Long.MIN_VALUE);
        Arrays.fill(heardAt, Long.MIN_VALUE);
        Arrays.fill(doubtedSince, Timers.NEVER);
    }

    /** A suspected slot that a new stream should try first, if one is due. */
    int takeTrial(SlotSet known, long now) {
        for (int slot = 0; slot < Slot.COUNT; slot++) {
            if (!known.has(slot) || !suspected.has(slot) || now < trialAt[slot]) continue;
            trialAt[slot] = now + TRIAL_EVERY_MILLIS;
            return slot;
        }
        return NO_TRIAL;
    }

    boolean takeSurvey(long now) {
        boolean due = now >= surveyAt;
        if (due || surveyAt == Timers.NEVER) surveyAt = now + SURVEY_EVERY_MILLIS;
        return due;
    }

    /** The first slot for any other new stream. One that has just come is next. */
    int takeTurn(SlotSet known, long now) {
        if (!online.isEmpty() && !known.without(online).isEmpty())
            cursor = known.without(online).firstFrom(cursor);
        online = known;
        int slot = best(online, cursor);
        cursor = (slot + 1) % Slot.COUNT;
        return slot;
    }

    /** The first from that number on that is not suspected, unless all are. */
    int best(SlotSet among, int from) {
        SlotSet sound = among.without(suspected);
        return (sound.isEmpty() ? among : sound).firstFrom(from);
    }

    void onHeard(int slot, long now) {
        heardAt[slot] = now;
        if (!online.has(slot)) online = online.with(SlotSet.of(slot));
        doubtedSince[slot] = Timers.NEVER;
    }

    /** None of our tunnels carries anything, so the silence until now says nothing of any slot. */
    void onOwnOutage(long now) {
        ownOutageAt = now;
        Arrays.fill(doubtedSince, Timers.NEVER);
    }

    void forgetUntriedDoubt(int slot, long now) {
        if (Math.max(doubtedSince[slot], probeAt[slot]) < now - UNTRIED_MILLIS) doubtedSince[slot] = Timers.NEVER;
    }

    long heardAt(int slot) {
        return heardAt[slot];
    }

    /**
     * A message to that slot has been under way since that time. Memory that is so full that nothing can be sent to another
     * slot counts as having heard it.
     */
    void onAwaited(int slot, long inTransitSince, MemoryBudget<?> sending, long now) {
        long overdueAt = Math.max(Math.max(heardAt[slot], ownOutageAt), inTransitSince) + OVERDUE_MILLIS;
        if (doubtedSince[slot] != Timers.NEVER || now <= overdueAt) return;
        boolean isStuck = !sending.hasRoom(MemoryBudget.NEXT_MESSAGE_LIMIT);
        for (int other : online.without(SlotSet.of(slot)).numbers()) {
            if (isStuck || heardAt[other] > overdueAt) doubtedSince[slot] = now;
        }
    }

    boolean givesUpOn(int slot, long starvedMillis, long now) {
        return doubtedSince[slot] <= now - (starvedMillis < STARVED_MILLIS ? PATIENCE_MILLIS : SHORT_PATIENCE_MILLIS);
    }

    /** Whether a stream may send to that slot until its next check. In doubt, two at a time try for all (a circuit breaker). */
    boolean takeLeaveToSend(int slot, long now) {
        if (doubtedSince[slot] == Timers.NEVER) return true;
        if (now < probeAt[slot]) return false;
        probeAt[slot] = now + CHECK_EVERY_MILLIS / 2;
        return true;
    }

    void onAnswered(int slot) {
        suspected = suspected.without(SlotSet.of(slot));
    }

    void onOvertaken(int slot, long now) {
        suspected = suspected.with(SlotSet.of(slot));
        trialAt[slot] = now + TRIAL_EVERY_MILLIS;
    }
}
