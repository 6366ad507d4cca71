package org.hollowmere.core.wire;

import java.util.regex.Pattern;

/**
 * Finds an address, a contact card, an invitation or a token in what a person has pasted or saved. Each is printable ASCII
 * that begins and ends with a letter or a digit, and has a checksum or a signature, so nothing is lost by dropping the rest.
 */
public final class Pasted {
    private static final Pattern NOT_PRINTABLE_ASCII = Pattern.compile("[^!-~]+");

    private Pasted() {}

    /** Without spaces, line breaks, byte-order marks, or the zeros of UTF-16. So a file may be read in any encoding. */
    public static String printable(String text) {
        return NOT_PRINTABLE_ASCII.matcher(text).replaceAll("");
    }

    /** Also without the quotes, brackets and punctuation around it. */
    public static String token(String text) {
        String printable = printable(text);
        int start = 0;
        int end = printable.length();
        while (start < end && !Character.isLetterOrDigit(printable.charAt(start))) start++;
        while (start < end && !Character.isLetterOrDigit(printable.charAt(end - 1))) end--;
        return printable.substring(start, end);
    }
}
