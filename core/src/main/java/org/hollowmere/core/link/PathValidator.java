package org.hollowmere.core.link;

import org.hollowmere.core.wire.Endpoint;

/**
 * A responder's test of a new address from which its dialler's packets come (RFC 9000, section 8.2). Anyone on the path
 * can forge the source of a genuine packet, so nothing but a token goes there until the token has come back from there.
 */
record PathValidator(Endpoint candidate, long token) {
    boolean isPassedBy(Endpoint from, long returned) {
        return from.equals(candidate) && returned == token;
    }
}
