package org.hollowmere.mail.box;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.store.platform.Futures;

/** A queue lock, as Craig's. Unlike a monitor, it can be held while waiting for hosts in the lab's virtual time too. */
public final class Turns {
    public interface Turn extends AutoCloseable {
        @Override
        void close();
    }

    private final AtomicReference<CompletableFuture<Boolean>> last =
            new AtomicReference<>(CompletableFuture.completedFuture(true));

    public Turn take() throws StorageFailure {
        var ended = new CompletableFuture<Boolean>();
        CompletableFuture<Boolean> before = last.getAndSet(ended);
        try {
            Futures.await(before);
        } catch (IOException _) {
            var _ = before.thenAccept(ended::complete);
            throw StorageFailure.offline();
        }
        return () -> ended.complete(true);
    }
}
