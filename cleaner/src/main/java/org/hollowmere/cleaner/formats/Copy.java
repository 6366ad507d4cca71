package org.hollowmere.cleaner.formats;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/**
 * A cleaned file, which can be read once.
 *
 * @param withOwnNames for an archive, the same with its members' own names
 */
record Copy(
        String ending,
        long length,
        InputStream content,
        @Nullable Copy withOwnNames) {
    static Copy of(String ending, byte[] bytes) {
        return new Copy(ending, bytes.length, new ByteArrayInputStream(bytes), null);
    }

    byte[] bytes() throws IOException {
        try (content) {
            return Cleaning.readAll(content, length);
        }
    }
}
