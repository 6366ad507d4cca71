package org.hollowmere.daemon.config;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import org.hollowmere.text.Problem;

/** Refuses input that has lost characters on its way in, so that nothing is sent or encrypted in a ruined form. */
public final class Decoding {
    private static final char REPLACEMENT_CHARACTER = 0xFFFD;

    private Decoding() {}

    /** For text that the JVM has decoded by the locale. It marks the bytes that it could not read, and goes on. */
    public static String checked(String text, String what) throws Problem {
        if (text.indexOf(REPLACEMENT_CHARACTER) < 0) return text;
        throw new Problem(
                what + " has characters that could not be read, so nothing was done.",
                "Set your terminal to UTF-8, and LC_ALL to a UTF-8 locale that `locale -a` lists.");
    }

    /** Without a byte-order mark. */
    public static String utf8(byte[] bytes, String what) throws Problem {
        try {
            return StandardCharsets.UTF_8
                    .newDecoder()
                    .decode(ByteBuffer.wrap(bytes))
                    .toString()
                    .replaceFirst("^\\uFEFF", "");
        } catch (CharacterCodingException _) {
            throw new Problem(
                    what + " is not text in UTF-8, so nothing was done.",
                    "It may be in UTF-16. Convert it, with iconv for example.");
        }
    }
}
