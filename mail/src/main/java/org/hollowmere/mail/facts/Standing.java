package org.hollowmere.mail.facts;

/** How far a message is known to be acknowledged. Each is further than the one before. */
enum Standing {
    UNREAD,
    /** An ack seems to name it. But skips have not been listed since that ack was met, and may say otherwise. */
    UNCHECKED,
    /** Two hosts have listed them since. It is not shown. One of the two may lie, so it is not erased either. */
    HIDDEN,
    /** An ack names it for certain, or all three hosts have listed them since. */
    PROVEN,
    /** Its key is in a {@link Fact.Done}. */
    DONE;

    boolean isAtLeast(Standing other) {
        return compareTo(other) >= 0;
    }

    Standing or(Standing other) {
        return isAtLeast(other) ? this : other;
    }
}
