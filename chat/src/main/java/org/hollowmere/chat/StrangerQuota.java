package org.hollowmere.chat;

import java.io.IOException;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Keeps whoever has the card from filling the disk. Mail beyond the quota is neither saved nor acknowledged, so it waits at the
 * hosts, whose own quota for strangers then refuses more.
 */
final class StrangerQuota {
    static final long MAX_BYTES = 256 << 20;
    static final String FULL =
            "Strangers' mail takes " + (MAX_BYTES >> 20) + " MiB here, so the rest waits at your hosts."
                    + " /rename or /forget some of them, and then start the chat again.";

    private final AddressBook book;

    /** An ack of a later message would erase the one that waits. The drop's quota bounds their number. */
    private final Set<String> deferred = new HashSet<>();

    private @Nullable Boolean isFull;

    StrangerQuota(AddressBook book) {
        this.book = book;
    }

    /** The file is measured once for each. */
    void beginBatch() {
        isFull = null;
    }

    /** What it does not admit is deferred, unless its sender is blocked. */
    boolean admits(String sender) throws IOException {
        boolean isBlocked = book.withKey(sender).filter(Contact::blocked).isPresent();
        if (isBlocked) deferred.remove(sender);
        if (deferred.contains(sender)) return false;
        if (!book.isUnsolicited(sender)) return true;
        if (isFull == null) isFull = book.unsolicitedBytes() >= MAX_BYTES;
        if (isFull && !isBlocked) deferred.add(sender);
        return !isFull;
    }

    boolean hasDeferred(String sender) {
        return deferred.contains(sender);
    }

    boolean hasDeferred() {
        return !deferred.isEmpty();
    }
}
