package org.hollowmere.attachment;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.InvalidPathException;
import java.nio.file.Path;
import java.text.Normalizer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Turns a stranger's file names into ones that cannot leave their folder, hide, pass for an option, drive a terminal,
 * disguise their ending, mean anything to a shell but a space, or replace one another.
 */
public final class FileNames {
    /** In UTF-8. It is what most file systems allow. */
    public static final int MAX_BYTES = 255;

    /** It leaves room for the numbers that part equal names. */
    private static final int MAX_KEPT_BYTES = MAX_BYTES - 15;

    private static final int KEPT_ENDING = 12;
    /** All but letters, digits, marks and five signs; and the letters and marks that are drawn as nothing. */
    private static final Pattern UNWANTED = Pattern.compile(
            "[[^\\p{L}\\p{Nd}\\p{M} ._\\u2212-]\\u034f\\u115f\\u1160\\u17b4\\u17b5\\u180b-\\u180f\\ufe00-\\ufe0f"
                    + "\\x{e0100}-\\x{e01ef}]");

    /** A number keeps its sign, as one that no command takes for an option. */
    private static final String MINUS = "\u2212";

    private static final Pattern WINDOWS_DEVICE = Pattern.compile("(?i)(con|prn|aux|nul|com\\d|lpt\\d) ?(\\..*)?");

    private static final Pattern ENDING = Pattern.compile("(?i)(\\.tar)?\\.[a-z0-9]{1,5}$");

    private static final int MAX_DIGITS = 20;
    private static final Pattern NUMBER = Pattern.compile("\\d{1," + MAX_DIGITS + "}");

    private FileNames() {}

    /** Such as "file-2.jpg". The ending tells programs how to open the file, and is taken from its content. */
    public static String neutral(int number, String ending) {
        return "file-" + number + "." + ending;
    }

    /** As people count: file-2 comes before file-10. */
    public static int compare(String one, String other) {
        return sortKey(one).compareTo(sortKey(other));
    }

    /** For a browser, which keeps a list of what it has saved: the file's name if that is neutral, or else one that is. */
    public static String forSaving(String name, int index) {
        if (name.matches("file-\\d{1,3}(\\.tar)?(\\.[a-z0-9]{1,5})?")) return name;
        Matcher ending = ENDING.matcher(harmless(name));
        return "file-" + (index + 1) + (ending.find() ? ending.group().toLowerCase(Locale.ROOT) : "");
    }

    public static List<String> harmless(List<String> names) {
        var taken = new HashSet<String>();
        var result = new ArrayList<String>();
        for (String name : names) {
            String plain = harmless(name);
            String unique = plain;
            for (int n = 2; !taken.add(unique.toLowerCase(Locale.ROOT)); n++) unique = n + "-" + plain;
            result.add(unique);
        }
        return result;
    }

    /** It is cut roughly first, since normalising and trimming take time in the square of the length. */
    private static String harmless(String name) {
        String whole = Normalizer.normalize(shortened(name, 4 * MAX_BYTES), Normalizer.Form.NFKC);
        String last = whole.substring(Math.max(whole.lastIndexOf('/'), whole.lastIndexOf('\\')) + 1);
        String plain = UNWANTED.matcher(last)
                .replaceAll("_")
                .replaceAll("(?<=^| )-(?=\\d)", MINUS)
                .replaceAll(" [ -]*", " ")
                .replaceAll("^[ .-]+|[ .]+$", "");
        if (plain.isEmpty()) return "file";
        return storable(shortened(WINDOWS_DEVICE.matcher(plain).matches() ? "_" + plain : plain, MAX_KEPT_BYTES));
    }

    private static String sortKey(String name) {
        return NUMBER.matcher(name.toLowerCase(Locale.ROOT))
                .replaceAll(number -> "0".repeat(MAX_DIGITS - number.group().length()) + number.group());
    }

    private static String shortened(String name, int maxBytes) {
        if (bytesOf(name) <= maxBytes) return name;
        String ending = "_" + name.substring(name.offsetByCodePoints(name.length(), -KEPT_ENDING));
        int end = 0;
        for (int room = maxBytes - bytesOf(ending); ; ) {
            int next = name.offsetByCodePoints(end, 1);
            room -= bytesOf(name.substring(end, next));
            if (room < 0) return name.substring(0, end) + ending;
            end = next;
        }
    }

    private static int bytesOf(String text) {
        return text.getBytes(UTF_8).length;
    }

    /** Without a UTF-8 locale, Java cannot name a file in anything but ASCII. */
    private static String storable(String name) {
        try {
            return Path.of(name).toString();
        } catch (InvalidPathException _) {
            return name.replaceAll("\\P{ASCII}", "_");
        }
    }
}
