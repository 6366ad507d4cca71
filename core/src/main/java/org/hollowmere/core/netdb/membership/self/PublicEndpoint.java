package org.hollowmere.core.netdb.membership.self;

import org.hollowmere.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * Where a router that does not listen on a public address may be dialled. Peers report its IP address, as in STUN. The port
 * is either the one that they see, if its NAT lets anybody in there, or the one that it listens on, if that is forwarded.
 */
final class PublicEndpoint {
    private final int listeningPort;
    private @Nullable Endpoint agreed;
    private @Nullable Endpoint lastSeenAs;
    private boolean takesListeningPort;
    private boolean isFirstGuess = true;

    PublicEndpoint(int listeningPort) {
        this.listeningPort = listeningPort;
    }

    @Nullable
    Endpoint get() {
        return agreed != null && takesListeningPort ? agreed.withPort(listeningPort) : agreed;
    }

    /** A known address changes only when two peers in a row report the same new one. */
    void onSeenAs(Endpoint seenAs) {
        boolean sameAddress = lastSeenAs != null && seenAs.hasAddressOf(lastSeenAs);
        // Each flow gets a port of its own, at which no stranger is let in.
        if (isFirstGuess && sameAddress && !seenAs.equals(lastSeenAs)) takesListeningPort = true;
        if (agreed == null || seenAs.equals(lastSeenAs) || (takesListeningPort && sameAddress)) agreed = seenAs;
        lastSeenAs = seenAs;
    }

    /** From now on only {@link #tryOtherPort} changes which port is taken. */
    void onTested() {
        isFirstGuess = false;
    }

    /** Returns whether there is another. */
    boolean tryOtherPort() {
        onTested();
        Endpoint before = get();
        takesListeningPort = !takesListeningPort && agreed != null && agreed.port() != listeningPort;
        return before != null && !before.equals(get());
    }
}
