package org.hollowmere.core.stream;

import org.hollowmere.core.tunnel.cell.CellFormat;

/** The two kinds of a destination's fragments. They have equal shares of its tunnels, so neither can starve the other. */
enum Lane {
    CONVERSATIONS,
    TRANSFERS;

    /** As much as a session init and a short first message. */
    static final int MAX_SHORT_MESSAGE = 4 * CellFormat.MAX_DATAGRAM;

    /** A burst of short messages up to this size is still a conversation. */
    private static final int MAX_BURST = 64 << 10;

    /** For a message of this size, on a stream that has so much to send. */
    static Lane of(int messageBytes, int unsentBytes) {
        return messageBytes > MAX_SHORT_MESSAGE || unsentBytes > MAX_BURST ? TRANSFERS : CONVERSATIONS;
    }
}
