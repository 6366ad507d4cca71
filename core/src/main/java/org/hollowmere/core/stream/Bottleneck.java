package org.hollowmere.core.stream;

import java.util.Locale;

/** What keeps a destination's messages waiting. The codes are part of the application interface. */
public enum Bottleneck {
    /** Its tunnels take no more, although no window is full: the router's own line, or a guard's credit. */
    LINE,
    /** Relays on its outbound tunnels report queues. */
    RELAYS,
    /** A peer's gateways report queues, or the peer is short of room, or has not yet been reached. */
    PEER,
    /** Its memory for messages is full of some that have no receipt yet. */
    MEMORY;

    public String code() {
        return name().toLowerCase(Locale.ROOT);
    }
}
