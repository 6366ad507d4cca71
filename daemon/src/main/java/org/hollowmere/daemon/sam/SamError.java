package org.hollowmere.daemon.sam;

import org.hollowmere.core.stream.Reason;

/** A command that failed. The message is for people, and never quotes the command. */
final class SamError extends Exception {
    private static final long serialVersionUID = 1;

    enum Result {
        CANT_REACH_PEER,
        DUPLICATED_DEST,
        DUPLICATED_ID,
        I2P_ERROR,
        INVALID_ID,
        INVALID_KEY,
        KEY_NOT_FOUND,
        NOVERSION,
        TIMEOUT
    }

    private final Result result;

    SamError(Result result, String message) {
        super(message, null, false, false);
        this.result = result;
    }

    SamError(String message) {
        this(Result.I2P_ERROR, message);
    }

    /** Clients blame the peer for CANT_REACH_PEER and TIMEOUT, so this router's own troubles are I2P_ERROR. */
    static SamError of(Reason reason) {
        Result result = switch (reason) {
            case NOT_FOUND, PEER_RESTARTED, PEER_FULL, STREAM_CLOSED, MAILBOX_UNAVAILABLE -> Result.CANT_REACH_PEER;
            case TIMEOUT, NO_RECORD -> Result.TIMEOUT;
            case BAD_ADDRESS -> Result.INVALID_KEY;
            case NOT_READY, NO_CAPACITY, TOO_LARGE -> Result.I2P_ERROR;
        };
        return new SamError(result, reason.code());
    }

    String fields() {
        return "RESULT=" + result + " MESSAGE=\"" + getMessage() + "\"";
    }
}
