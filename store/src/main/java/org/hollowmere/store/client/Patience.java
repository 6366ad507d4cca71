package org.hollowmere.store.client;

import java.time.Duration;

/**
 * How long a request waits. It ends once {@code wanted} is reached, or every host has had its last word. Once hosts that
 * are {@code enough} have answered, the rest get ten seconds, or two if they have been silent before.
 *
 * @param hedgeAfter unless this is zero, the host that was slowest last time is asked only if one of the other two fails, or
 *     is this much slower than the other. That spares a full line a third of its load.
 */
public record Patience(Assurance wanted, Assurance enough, Duration limit, Duration hedgeAfter) {
    public Patience(Assurance wanted, Assurance enough, Duration limit) {
        this(wanted, enough, limit, Duration.ZERO);
    }

    /** It does not wait for a third host. */
    public static Patience confirmed(Duration limit) {
        return new Patience(Assurance.CONFIRMED, Assurance.TWO_HOSTS, limit);
    }

    public static Patience all(Duration limit) {
        return new Patience(Assurance.ALL, Assurance.TWO_HOSTS, limit);
    }
}
