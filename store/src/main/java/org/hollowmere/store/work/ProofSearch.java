package org.hollowmere.store.work;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.hollowmere.core.wire.Id;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.record.Refusal;

/** Looks for an item's proof of work on threads of its own, until it has the effort that was last asked for. */
public final class ProofSearch implements AutoCloseable {
    private static final Duration POLL = Duration.ofMillis(5);

    private record Proof(long nonce, long effort) {}

    private final int threads = Math.clamp(Platform.current().cores() / 2, 1, 4);
    private final Id item;
    private final long baseEffort;
    private final AtomicLong nextNonce = new AtomicLong();
    private Proof best = new Proof(0, 0);
    private long target;
    private int searching;

    public ProofSearch(Id item, long baseEffort) {
        this.item = item;
        this.baseEffort = baseEffort;
    }

    /** What a host asks for, in multiples of the base effort. */
    public static int priceIn(Refusal refusal) {
        return refusal.reason() == Refusal.Reason.PRICE ? Math.clamp(refusal.detail(), 1, ProofOfWork.MAX_PRICE) : 1;
    }

    /** The nonce of the best proof, once that pays the price. After {@code limit}, the base effort will do. */
    public long await(int price, Duration limit) throws InterruptedIOException {
        long startedAt = Platform.current().nanoTime();
        while (!pays(price) && !(Futures.hasPassed(limit, startedAt) && pays(1))) Futures.sleep(POLL);
        synchronized (this) {
            return best.nonce;
        }
    }

    /** If it does not yet, the search goes on until it does. */
    public synchronized boolean pays(int price) {
        if (best.effort >= price * baseEffort) return true;
        if (target >= 0) target = Math.max(target, price * baseEffort);
        for (; searching < threads; searching++) {
            Platform.current().startComputing(this::search);
        }
        return false;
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
