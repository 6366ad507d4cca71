package org.hollowmere.store.platform;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;

/** An auto-reset event: any task may raise it, and one task waits for it. Raising it twice is as raising it once. */
public final class Signal {
    private volatile CompletableFuture<Void> raised = new CompletableFuture<>();

    public static Signal raised() {
        var signal = new Signal();
        signal.raise();
        return signal;
    }

    public void raise() {
        raised.complete(null);
    }

    /** True once it is raised, or false when the time is up. The caller must then look at whatever it stands for. */
    public boolean await(Duration timeout) throws InterruptedException {
        try {
            Platform.current().get(raised, timeout);
            raised = new CompletableFuture<>();
            return true;
        } catch (TimeoutException _) {
            return false;
        } catch (ExecutionException e) {
            throw new IllegalStateException("a signal cannot fail", e);
        }
    }
}
