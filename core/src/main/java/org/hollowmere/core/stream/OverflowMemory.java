package org.hollowmere.core.stream;

import java.util.LinkedHashSet;

/**
 * Memory for incoming messages that have waited too long for their turn. Those who hold the usual memory may be slow
 * senders or one attacker, and nothing tells which. Here nothing is reserved and the oldest message gives way, so a
 * flood must send as much as this holds in the time that an honest message takes. A crowd would finish nothing that
 * way, which is why it comes last.
 */
final class OverflowMemory {
    /** Two of the longest messages. */
    static final int BYTES = 2 << 20;

    /** Those whose next message is here, the oldest first. */
    private final LinkedHashSet<ReceiveBuffer> unfinished = new LinkedHashSet<>(2);

    private long used;

    /** Whether there is room for a fragment, if necessary after ending streams that came here before {@code asker}. */
    boolean makeRoom(ReceiveBuffer asker) {
        while (used >= BYTES && !unfinished.isEmpty() && !unfinished.getFirst().equals(asker)) {
            unfinished.removeFirst().evict();
        }
        return used < BYTES;
    }

    void charge(ReceiveBuffer holder, int bytes) {
        unfinished.add(holder);
        used += bytes;
    }

    /** Its message is the application's now, or its stream has ended. */
    void onFinished(ReceiveBuffer holder) {
        unfinished.remove(holder);
    }

    void release(int bytes) {
        used -= bytes;
        assert used >= 0;
    }
}
