package org.hollowmere.core.stream;

import java.util.Locale;

/** Why something was refused, failed or closed. The codes are part of the application interface. */
public enum Reason {
    BAD_ADDRESS,
    TOO_LARGE,
    /** No record of the address came in time, though its owner may be online. Or hosts say that there is no such drop. */
    NOT_FOUND,
    NOT_READY,
    NO_CAPACITY,
    TIMEOUT,
    PEER_RESTARTED,
    PEER_FULL,
    STREAM_CLOSED,
    /** The peer is a mailbox whose router is up, but cannot reach the place where its mail is kept. */
    MAILBOX_UNAVAILABLE;

    public String code() {
        return name().toLowerCase(Locale.ROOT);
    }
}
