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

    /** It has turned out to have a name that was removed from another file. */
    void onNameFound();

    /** Frees it. */
    void close();
}
