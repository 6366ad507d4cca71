package org.hollowmere.daemon.share;

import org.hollowmere.core.wire.Malformed;

/** One stream between the two ends, for a thread that may block. */
interface Channel extends AutoCloseable {
    /** The stream has ended, or the peer is silent. Another may work. */
    final class Broken extends Exception {
        private static final long serialVersionUID = 1;

        Broken() {
            super(null, null, false, false);
        }
    }

    void send(ShareMessage message) throws Broken;

    ShareMessage receive() throws Broken, Malformed;

    /** Waits a few seconds at most for the peer to have all that was sent. */
    void flush();

    @Override
    void close();
}
