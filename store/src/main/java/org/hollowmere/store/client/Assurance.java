package org.hollowmere.store.client;

/** How much the hosts' answers show, from least to most. Two answers <em>match</em> if each names the other's run. */
public enum Assurance {
    NONE,
    /** One disk has it. Of a read, anything may be missing. */
    ONE_HOST,
    /** Two answers match, but a host is still catching up. A write is on two disks; of a read, there may be more. */
    TWO_HOSTS,
    /** Two serving hosts match. A write is confirmed, and a read has every record that was confirmed before it began. */
    CONFIRMED,
    /** Every seat serves, and all match. It holds even if one of them lies. */
    ALL;

    public boolean isAtLeast(Assurance other) {
        return compareTo(other) >= 0;
    }
}
