package org.hollowmere.core.stream;

import java.util.Locale;

/** Why something was refused, failed or closed. The codes are part of the application interface. */
public enum Reason {
    BAD_ADDRESS,
    TOO_LARGE,
    /** Floodfills have no record of the address, and know of no trouble that would explain it. Or hosts say that there is no such drop. */
    NOT_FOUND,
    NOT_READY,
    NO_CAPACITY,
    TIMEOUT,
    PEER_RESTARTED,
    PEER_FULL,
    STREAM_CLOSED,
    /** The peer is a mailbox whose router is up, but cannot reach the place where its mail is kept. */
    MAILBOX_UNAVAILABLE,
    /** No record of the address has come yet. Programs are told {@code timeout}, and only the words for people differ. */
    NO_RECORD;

    /** Whether floodfills answered, but without the record. */
    public boolean isLackOfRecord() {
        return this == NOT_FOUND || this == NO_RECORD;
    }

    public String code() {
        return (this == NO_RECORD ? TIMEOUT : this).name().toLowerCase(Locale.ROOT);
    }
}
