package org.hollowmere.newsroom.format;

import java.text.Normalizer;
import java.util.Locale;
import java.util.regex.Pattern;

/** Names as people see and type them. Two that a person cannot tell apart are one name. */
public final class Names {
    /** Format characters, and the other code points that Unicode lets a font ignore: joiners, fillers and selectors. */
    private static final Pattern INVISIBLE = Pattern.compile(
            "[\\p{Cf}\\u034F\\u115F\\u1160\\u17B4\\u17B5\\u180B-\\u180F\\u3164\\uFE00-\\uFE0F\\uFFA0\\x{E0100}-\\x{E01EF}]");

    private static final Pattern SPACES = Pattern.compile("\\p{IsWhite_Space}+");

    private Names() {}

    /** For storing and showing: composed, with single plain spaces, and nothing that cannot be seen. */
    public static String tidy(String name) {
        String visible = INVISIBLE.matcher(name).replaceAll("");
        return Normalizer.normalize(SPACES.matcher(visible).replaceAll(" ").strip(), Normalizer.Form.NFC);
    }

    /** Case, the width of letters, ligatures and the kind of apostrophe or hyphen make no difference either. */
    public static boolean areSame(String one, String other) {
        return folded(one).equals(folded(other));
    }

    private static String folded(String name) {
        return Normalizer.normalize(tidy(name), Normalizer.Form.NFKC)
                .toUpperCase(Locale.ROOT)
                .replaceAll("[\\u2018\\u2019\\u02BC]", "'")
                .replaceAll("\\p{Pd}", "-");
    }
}
