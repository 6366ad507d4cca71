package org.hollowmere.core.tunnel.cell;

/** Why a relay refuses a tunnel, and how long the owner should wait before asking it again. */
public enum BuildRefusal {
    BANDWIDTH(20),
    MEMORY(20),
    CPU(5),
    /** The requesting neighbour's subnet has used its quota. */
    QUOTA(10),
    SHUTTING_DOWN(60),
    /** The request is too old, or was seen before. */
    STALE(1);

    public final int retryAfterSeconds;

    BuildRefusal(int retryAfterSeconds) {
        this.retryAfterSeconds = retryAfterSeconds;
    }

    /** Whether the tunnels that the relay already carries are the cause. */
    public boolean isForRoom() {
        return this == BANDWIDTH || this == MEMORY || this == QUOTA;
    }
}
