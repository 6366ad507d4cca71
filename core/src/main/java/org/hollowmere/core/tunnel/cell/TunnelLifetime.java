package org.hollowmere.core.tunnel.cell;

/** How long relays keep a tunnel. Its owner relies on the same figure. */
public final class TunnelLifetime {
    /** Ten minutes, and a little for cells on their way. */
    public static final long HOP_MILLIS = 610_000;

    private TunnelLifetime() {}
}
