package org.hollowmere.attachment;

import org.hollowmere.text.Text;

/** What the sender's program did to a file. Letters store the position in this list, so add only at its end. */
public enum Treatment {
    UNTOUCHED(""),
    /** A copy without the file's metadata. */
    CLEANED("file_mark_cleaned"),
    /** Such a copy, which its owner sent although it still has hidden content, a name or a part that could not be checked. */
    PARTLY_CLEANED("file_mark_partly_cleaned"),
    /** The original of a file that was held back, because it could not be cleaned. */
    NOT_CLEANED("file_mark_not_cleaned");

    private final String key;

    Treatment(String key) {
        this.key = key;
    }

    /** What is written beside the file's name. An untouched file has no mark. */
    public String mark() {
        return key.isEmpty() ? "" : Text.of(key);
    }
}
