package org.hollowmere.newsroom.rpc;

import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Saves the latest witnesses in the background, since a router that waited for a disk would lose its links. */
final class WitnessWriter {
    private final WitnessStore store;
    private final Executor background;
    private final AtomicReference<byte @Nullable []> unsaved = new AtomicReference<>();

    WitnessWriter(WitnessStore store, Executor background) {
        this.store = store;
        this.background = background;
    }

    /** Returns at once. These replace any that still wait. */
    void offer(byte[] witnesses) {
        if (unsaved.getAndSet(witnesses) == null) background.execute(this::flush);
    }

    /** Returns when the last that were offered have been saved, by this thread or another. */
    synchronized void flush() {
        byte[] witnesses = unsaved.getAndSet(null);
        if (witnesses != null) store.save(witnesses);
    }
}
