package org.hollowmere.cleaner;

import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Optional;
import org.hollowmere.attachment.Attachment;

/** Reads a file once, from start to end, and says what can be sent of it. Closing it stops any work that is under way. */
public interface Screener extends AutoCloseable {
    /** It fails only if the file cannot be read, or has another length. The name is not sent. */
    Screening screen(String name, long length, InputStream content) throws IOException;

    /**
     * Searches what is about to be {@code sent} of a file for the names that were removed from the others. If it has any that
     * its owner has not been told of, the result takes the place of {@code file}, and awaits consent.
     */
    Optional<Screening> checkAgainst(List<Screening> all, Screening file, Attachment sent) throws IOException;

    @Override
    void close();
}
