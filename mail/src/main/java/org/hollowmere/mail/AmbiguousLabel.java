package org.hollowmere.mail;

/** An ack was not written, now or later, since it is not certain which stream its label means. */
public final class AmbiguousLabel extends Exception {
    private static final long serialVersionUID = 1;

    private final boolean awaitsHost;

    AmbiguousLabel(boolean awaitsHost) {
        super(
                (awaitsHost
                                ? "Another connection chose that label, and only all three hosts can tell which stream it means. One does not answer,"
                                : "Another stream has had that label too,")
                        + " so nothing was acknowledged. Give the message's stream_id as the stream.",
                null,
                false,
                false);
        this.awaitsHost = awaitsHost;
    }

    /** Whether the same ack may succeed once all three hosts answer. */
    public boolean awaitsHost() {
        return awaitsHost;
    }
}
