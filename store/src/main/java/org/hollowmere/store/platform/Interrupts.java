package org.hollowmere.store.platform;

import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;

/** An interrupt closes a file's channel, but some writes must be made even by a task that has been told to stop. */
public final class Interrupts {
    @FunctionalInterface
    public interface Step {
        void run() throws IOException;
    }

    private Interrupts() {}

    /** The step is run again if an interrupt cuts it short. The thread is left interrupted. */
    public static void deferDuring(Step step) throws IOException {
        boolean wasInterrupted = Thread.interrupted();
        try {
            step.run();
        } catch (ClosedByInterruptException _) {
            deferDuring(step);
        } finally {
            if (wasInterrupted) Thread.currentThread().interrupt();
        }
    }
}
