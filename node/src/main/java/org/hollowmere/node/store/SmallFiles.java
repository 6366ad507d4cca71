package org.hollowmere.node.store;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads a file that a user has named, and that may be anything. */
public final class SmallFiles {
    private SmallFiles() {}

    /** All of it. A longer one fails, and is read no further. */
    public static byte[] read(Path file, int maxBytes) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            return read(in, maxBytes);
        }
    }

    public static byte[] read(InputStream in, int maxBytes) throws IOException {
        byte[] bytes = in.readNBytes(maxBytes);
        if (in.read() >= 0) throw new IOException("it is longer than " + maxBytes / 1024 + " KiB");
        return bytes;
    }
}
