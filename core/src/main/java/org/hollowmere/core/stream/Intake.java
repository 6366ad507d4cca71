package org.hollowmere.core.stream;

import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * The memory for a destination's incoming messages, and who must give it back when it is short.
 *
 * <p>Reserving a message's whole size at its first piece lets a crowd of senders take turns, where otherwise each would
 * hold a part and none could finish. But one piece then claims a MiB. So streams that fall behind lose what they have not
 * used, and once much has been reserved in vain, pieces are charged only as they come.
 */
final class Intake {
    private static final int MOST_IN_VAIN = 3 << 20;
    private static final long WARY_MILLIS = 300_000;
    private static final long SWEEP_EVERY_MILLIS = 250;

    /** To end one stream only so that another can get ahead of itself, it must be this much further behind. */
    private static final long FAR_BEHIND_MILLIS = 12_000;

    private final Memory memory = new Memory();
    private final Recent reservedInVain = new Recent();
    /** Those that hold something which they cannot hand over yet. */
    private final LinkedHashSet<Inbox> waiting = new LinkedHashSet<>(2);

    private long waryUntil = Long.MIN_VALUE;
    private long nextSweep = Long.MIN_VALUE;

    boolean reserves(long now) {
        return now >= waryUntil;
    }

    /** Whether less than {@code level} is in use, or is after others than {@code asker} have given some back. */
    boolean makeRoom(int level, Inbox asker, long now) {
        if (!memory.isBelow(level) && now >= nextSweep) sweep(level, asker, now);
        return memory.isBelow(level);
    }

    void charge(int bytes) {
        memory.add(bytes);
    }

    void onReservedInVain(int bytes, long now) {
        reservedInVain.add(bytes, now);
        if (reservedInVain.at(now) >= MOST_IN_VAIN) waryUntil = now + WARY_MILLIS;
    }

    void setWaiting(Inbox inbox, boolean waits) {
        if (waits) waiting.add(inbox);
        else waiting.remove(inbox);
    }

    private void sweep(int level, Inbox asker, long now) {
        nextSweep = now + SWEEP_EVERY_MILLIS;
        List<Inbox> slowestFirst = waiting.stream()
                .filter(inbox -> inbox.behindAt() <= now && !inbox.equals(asker))
                .sorted(Comparator.comparingLong(Inbox::behindAt))
                .toList();
        for (Inbox inbox : slowestFirst) inbox.giveUpReservations(now);
        if (memory.isBelow(level)) return;
        long behindSince = level == Memory.AMPLE ? now - FAR_BEHIND_MILLIS : now;
        for (Inbox inbox : slowestFirst) {
            if (memory.isBelow(level - Frame.MAX_SIZE) || inbox.behindAt() > behindSince) return;
            inbox.evict();
        }
    }
}
