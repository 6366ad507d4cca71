package org.hollowmere.store.group;

/** What an operator knows of a host that is replaced. */
public enum Leaving {
    /** The other hosts copy from it while it answers. */
    RETIRED,
    /** The same, and it is replaced even though another seat's new host may still be catching up. */
    LOST,
    /** As {@link #LOST}, but nothing more is copied from it, and it is unseated before its successor has started. */
    SEIZED
}
