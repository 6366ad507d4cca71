package org.hollowmere.text;

import java.util.Locale;

/**
 * The user's locale chooses the words and the dates that {@link Text} shows, and nothing else. With it as the JVM's
 * default, any format, ours or a library's, could have Persian digits, a decimal comma, a dotless i or a Buddhist year.
 */
public final class UserLocale {
    private static final Locale LANGUAGE = Locale.getDefault();
    private static final Locale DATES = Locale.getDefault(Locale.Category.FORMAT);

    private UserLocale() {}

    /** Every {@code main} begins with this. It makes the root locale the JVM's default. */
    public static void confine() {
        Locale.setDefault(Locale.ROOT);
    }

    public static Locale language() {
        return LANGUAGE;
    }

    static Locale dates() {
        return DATES;
    }
}
