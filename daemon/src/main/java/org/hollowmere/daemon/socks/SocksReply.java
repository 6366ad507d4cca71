package org.hollowmere.daemon.socks;

import org.hollowmere.core.stream.Reason;

/** The answers to a SOCKS5 request, in the order of their codes in RFC 1928. */
enum SocksReply {
    SUCCEEDED,
    GENERAL_FAILURE,
    NOT_ALLOWED,
    NETWORK_UNREACHABLE,
    HOST_UNREACHABLE,
    CONNECTION_REFUSED,
    TIMED_OUT,
    COMMAND_NOT_SUPPORTED,
    ADDRESS_TYPE_NOT_SUPPORTED;

    static SocksReply of(Reason reason) {
        return switch (reason) {
            case BAD_ADDRESS, NOT_FOUND, PEER_RESTARTED -> HOST_UNREACHABLE;
            case NOT_READY -> NETWORK_UNREACHABLE;
            case STREAM_CLOSED, PEER_FULL, MAILBOX_UNAVAILABLE -> CONNECTION_REFUSED;
            case TIMEOUT, NO_RECORD -> TIMED_OUT;
            case NO_CAPACITY, TOO_LARGE -> GENERAL_FAILURE;
        };
    }

    /** The bound address that every reply must name is 0.0.0.0:0. */
    byte[] toBytes() {
        return new byte[] {5, (byte) ordinal(), 0, 1, 0, 0, 0, 0, 0, 0};
    }
}
