package org.hollowmere.newsroom.format;

/**
 * An item is named by its hash and signed by its author, so it cannot be converted: it stays in the format in which it was
 * sealed, as do its files and its tombstone. The ordinal is the first byte of a stored header.
 */
public enum ItemFormat {
    /**
     * Format 1 of 15ca741. A header has no flag, and is hashed as beginning with 1. A box is no key, so nothing signs for it.
     * A memo is only a number, and an attachment does not say whether it was cleaned.
     */
    EARLY_1,
    /** Format 1 of 557cbaf4, which differs from today's only in the first byte. */
    LATE_1,
    CURRENT
}
