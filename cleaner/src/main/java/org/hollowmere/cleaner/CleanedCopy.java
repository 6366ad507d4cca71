package org.hollowmere.cleaner;

import org.hollowmere.attachment.Attachment;
import org.hollowmere.attachment.FileNames;

/** A cleaned file, which is only in memory. */
public interface CleanedCopy extends Attachment {
    @Override
    default String name() {
        return FileNames.neutral(1, ending());
    }

    String ending();

    /** Frees it. */
    void close();
}
