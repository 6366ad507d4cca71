package org.hollowmere.core.networkfile;

import org.hollowmere.core.wire.Base32;
import org.hollowmere.core.wire.Malformed;

/** A network file as text, which survives e-mail and editors: only its letters and digits count, in either case. */
final class Armour {
    private static final String HEADING = "hollowmere-network:";
    private static final String LETTERS_OF_HEADING = "hollowmerenetwork";
    private static final int COLUMNS = 72;

    private Armour() {}

    static String wrap(byte[] bytes) {
        String digits = Base32.encode(bytes);
        var text = new StringBuilder(HEADING).append('\n');
        for (int at = 0; at < digits.length(); at += COLUMNS)
            text.append(digits, at, Math.min(at + COLUMNS, digits.length())).append('\n');
        return text.toString();
    }

    static boolean isMeant(byte[] text) {
        return lettersAndDigits(text).startsWith(LETTERS_OF_HEADING);
    }

    static byte[] unwrap(byte[] text) throws Malformed {
        String kept = lettersAndDigits(text);
        if (kept.isEmpty()) throw new Malformed("it is empty");
        if (!kept.startsWith(LETTERS_OF_HEADING)) throw new Malformed("it does not start with " + HEADING);
        try {
            return Base32.decode(kept.substring(LETTERS_OF_HEADING.length()));
        } catch (Malformed _) {
            throw new Malformed("it was cut short or miscopied");
        }
    }

    private static String lettersAndDigits(byte[] text) {
        var kept = new StringBuilder();
        for (byte next : text) {
            if (next > 0 && Character.isLetterOrDigit(next)) kept.append(Character.toLowerCase((char) next));
        }
        return kept.toString();
    }
}
