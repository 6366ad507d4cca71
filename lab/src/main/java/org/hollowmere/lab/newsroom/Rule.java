package org.hollowmere.lab.newsroom;

/** What the search checks. */
enum Rule {
    /** As many hosts have a letter and its files as its author is told. */
    RECEIPT,
    /** A letter whose author is told that it was not sent is never stored or shown. */
    NOT_SENT,
    /** A tip is sealed to every journalist who is ready, to none who was removed, and only to those named. A provisional one is listed to none who was removed. */
    READERS,
    /** Whoever is not warned that there may be more is shown all that was confirmed. */
    COMPLETE,
    /** What is shown was written so, by that author, and is shown once. */
    INTACT,
    /** Once the hosts are said to have erased a letter, they have, and it does not come back. */
    ERASED,
    /** A host keeps a confirmed letter until it expires, or until a reader deletes it. */
    KEPT,
    /** A tip that no desk has asked for outlives its date, with its files. */
    GRACE,
    /** A host that shows no warning has caught up, files included, so that another's disk can be replaced. */
    REPLACEABLE,
    /** Whoever misses a letter that had two receipts, because faults destroyed every copy, is warned of a loss. */
    LOSS,
    /** The reason that is given for a failure or in a warning is true. */
    REASON,
    /** Once the faults have ended, everything works, each letter has two copies, and the warnings clear. */
    RECOVERY,
    /** No program throws an unchecked exception, or runs for ever. */
    RUNS
}
