package org.hollowmere.core.stream.memory;

import java.util.LinkedHashSet;
import org.hollowmere.core.flow.FairPool;

/**
 * One destination's memory for incoming messages that have waited too long for their turn.
 *
 * <p>Those who hold the usual memory may be slow
 * senders or one attacker, and nothing tells which. Here nothing is reserved and the oldest message gives way, so a
 * flood must send as much as this holds in the time that an honest message takes. A crowd would finish nothing that
 * way, which is why it comes last.
 */
public final class OverflowMemory {
    /** Two of the longest messages. */
    static final int BYTES = 2 << 20;

    /** With the fragment that passes the limit, so that one full destination does not show at another. */
    static final int MOST_BYTES = BYTES + (8 << 10);

    /** Those whose next message is here, the oldest first. */
    private final LinkedHashSet<Reassembly> unfinished = new LinkedHashSet<>(2);

    private final FairPool<OverflowMemory> pool;
    private final FairPool<OverflowMemory>.Holding used;

    OverflowMemory(FairPool<OverflowMemory> pool) {
        this.pool = pool;
        this.used = pool.group().holding(this, this);
    }

    /** Whether there is room for a fragment, if necessary after ending streams that came here before {@code asker}. */
    public boolean makeRoom(Reassembly asker) {
        while (isFull() && !unfinished.isEmpty() && !unfinished.getFirst().equals(asker)) {
            unfinished.removeFirst().evict();
        }
        return !isFull();
    }

    public void charge(Reassembly holder, int bytes) {
        unfinished.add(holder);
        used.set(used.amount() + bytes);
    }

    /** Its message is reserved or the application's now, or its stream has ended. */
    public void onFinished(Reassembly holder) {
        unfinished.remove(holder);
    }

    public void release(int bytes) {
        used.set(used.amount() - bytes);
    }

    private boolean isFull() {
        return used.amount() >= BYTES || pool.held() >= pool.capacity();
    }
}
