package org.hollowmere.web.jdk.util.concurrent.locks;

import org.hollowmere.web.jdk.util.concurrent.BrowserCompletableFuture;
import org.jspecify.annotations.Nullable;

public final class BrowserReentrantLock implements BrowserLock {
    private BrowserCompletableFuture<Boolean> released = new BrowserCompletableFuture<>();
    private @Nullable Thread owner;
    private int holds;

    @Override
    public void lock() {
        while (holds > 0 && owner != Thread.currentThread()) released.join();
        if (holds++ == 0) released = new BrowserCompletableFuture<>();
        owner = Thread.currentThread();
    }

    @Override
    public void unlock() {
        if (--holds == 0) released.complete(true);
    }
}
