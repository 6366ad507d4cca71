package org.hollowmere.newsroom.rpc;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.ProofOfWork;
import org.hollowmere.store.platform.Platform;

/** Looks for an item's proof of work on threads of its own, until it has the effort that was last asked for. */
final class ProofSearch implements AutoCloseable {
    record Proof(long nonce, long effort) {}

    private final int threads = Math.clamp(Platform.current().cores() / 2, 1, 4);
    private final ItemId item;
    private final long baseEffort;
    private final AtomicLong nextNonce = new AtomicLong();
    private Proof best = new Proof(0, 0);
    private long target;
    private int searching;

    ProofSearch(ItemId item, long baseEffort) {
        this.item = item;
        this.baseEffort = baseEffort;
    }

    /** The best proof so far, if it pays that price. Otherwise the search goes on until it does. */
    synchronized Optional<Proof> paying(int price) {
        if (best.effort >= price * baseEffort) return Optional.of(best);
        if (target >= 0) target = Math.max(target, price * baseEffort);
        for (; searching < threads; searching++) {
            Platform.current().startComputing(this::search);
        }
        return Optional.empty();
    }

    @Override
    public synchronized void close() {
        target = -1;
    }

    private void search() {
        for (long nonce = nextNonce.getAndIncrement();
                offer(new Proof(nonce, ProofOfWork.effort(item, nonce)));
                nonce = nextNonce.getAndIncrement()) {}
    }

    private synchronized boolean offer(Proof found) {
        if (found.effort > best.effort) best = found;
        if (best.effort < target) return true;
        searching--;
        return false;
    }
}
