package org.hollowmere.chat;

/** What is missing before a message. A history stores the ordinal. */
enum Gap {
    NONE,
    LOST,
    /** Forgetting someone erases the record of what has come from them, so a loss cannot be told from that. */
    LOST_OR_FORGOTTEN
}
