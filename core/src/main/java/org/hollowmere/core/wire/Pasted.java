package org.hollowmere.core.wire;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Finds an address, a contact card, an invitation or a token in what a person has pasted or saved. Each is printable ASCII
 * that begins and ends with a letter or a digit, and has a checksum or a signature, so nothing is lost by dropping the rest.
 */
public final class Pasted {
    private static final Pattern NOT_PRINTABLE_ASCII = Pattern.compile("[^!-~]+");
    private static final Pattern BASE32 = Pattern.compile("[A-Za-z2-7]+");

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

    /** A line of a file of cards: a comment that starts with #, or a {@link #token}. */
    public static String line(String text) {
        String printable = printable(text);
        return printable.startsWith("#") ? printable : token(printable);
    }

    /**
     * Mail and chat programs break a card into several lines, and give it a capital. Here each that has this prefix is whole
     * and in lower case. The lines that were joined to it are left empty, so that later ones keep their numbers.
     */
    public static List<String> unwrapped(List<String> lines, String prefix) {
        var whole = new ArrayList<>(lines);
        for (int first = 0; first < whole.size(); first++) {
            if (!whole.get(first).toLowerCase(Locale.ROOT).startsWith(prefix)) continue;
            int end = first + 1;
            while (end < whole.size() && BASE32.matcher(whole.get(end)).matches()) end++;
            List<String> parts = whole.subList(first, end);
            String card = String.join("", parts).toLowerCase(Locale.ROOT);
            Collections.fill(parts, "");
            whole.set(first, card);
        }
        return whole;
    }
}
