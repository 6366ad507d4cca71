package org.hollowmere.web.jdk.util.concurrent;

import java.util.concurrent.TimeUnit;

public final class BrowserSemaphore {
    private int permits;

    /** Completed and replaced at each release. */
    private BrowserCompletableFuture<Boolean> released = new BrowserCompletableFuture<>();

    public BrowserSemaphore(int permits) {
        this.permits = permits;
    }

    public boolean tryAcquire() {
        if (permits <= 0) return false;
        permits--;
        return true;
    }

    public boolean tryAcquire(long timeout, TimeUnit unit) throws InterruptedException {
        long end = System.nanoTime() + unit.toNanos(timeout);
        while (!tryAcquire()) {
            if (Thread.interrupted()) throw new InterruptedException();
            long leftMillis = (end - System.nanoTime()) / 1_000_000;
            if (leftMillis <= 0) return false;
            released.waitFor(leftMillis, true);
        }
        return true;
    }

    public int drainPermits() {
        int drained = permits;
        permits = 0;
        return drained;
    }

    public void release() {
        permits++;
        var earlier = released;
        released = new BrowserCompletableFuture<>();
        earlier.complete(true);
    }
}
