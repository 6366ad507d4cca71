package org.hollowmere.newsroom.attachment;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.util.regex.Pattern;

/** Searches a stream of any length, taking each byte as one character. */
final class ByteSearch {
    private static final int BLOCK = 1 << 20;

    /** The longest match that is found across two blocks. */
    private static final int OVERLAP = 1024;

    private ByteSearch() {}

    static boolean finds(Pattern pattern, InputStream content) throws IOException {
        String window = "";
        for (byte[] block = content.readNBytes(BLOCK); block.length > 0; block = content.readNBytes(BLOCK)) {
            window = window.substring(Math.max(0, window.length() - OVERLAP)) + new String(block, ISO_8859_1);
            if (pattern.matcher(window).find()) return true;
        }
        return false;
    }
}
