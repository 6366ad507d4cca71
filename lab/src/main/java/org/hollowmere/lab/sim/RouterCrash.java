package org.hollowmere.lab.sim;

/** A simulated router threw an exception. The same seed will do it again, at the same router and time. */
public final class RouterCrash extends RuntimeException {
    private static final long serialVersionUID = 1;

    RouterCrash(long seed, int router, long historyTime, Throwable cause) {
        super("with seed " + seed + ", router " + router + " crashed at t=" + historyTime + " ms: " + cause, cause);
    }
}
