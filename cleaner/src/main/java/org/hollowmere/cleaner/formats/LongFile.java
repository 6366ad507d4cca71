package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Predicate;

/** Searches a file of any size in blocks, with a character for each byte. */
final class LongFile {
    private static final int BLOCK = 1 << 16;

    /** The most that is looked for at once. */
    private static final int OVERLAP = 128;

    private LongFile() {}

    static String firstBlock(Path file) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            return read(in);
        }
    }

    static boolean anyBlock(Path file, Predicate<String> hasIt) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            String before = "";
            for (String block = read(in); !block.isEmpty(); block = read(in)) {
                if (hasIt.test(before + block)) return true;
                before = block.substring(Math.max(0, block.length() - OVERLAP));
            }
            return false;
        }
    }

    private static String read(InputStream in) throws IOException {
        return new String(in.readNBytes(BLOCK), ISO_8859_1);
    }
}
