package org.hollowmere.core.tunnel;

/** Why a relay will not carry a tunnel, and how long it asks to be left alone. */
enum Refusal {
    BANDWIDTH(20),
    MEMORY(20),
    CPU(5),
    /** The neighbour that asked has its share already. */
    QUOTA(10),
    SHUTTING_DOWN(60),
    /** The request is too old, or was seen before. */
    STALE(1);

    final int retryAfterSeconds;

    Refusal(int retryAfterSeconds) {
        this.retryAfterSeconds = retryAfterSeconds;
    }
}
