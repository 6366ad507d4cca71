package org.hollowmere.cleaner.formats;

import java.awt.Color;
import java.util.HexFormat;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import javax.swing.text.html.StyleSheet;

/** Colours as office files name them: by six hexadecimal digits, perhaps after a #, or by a name in a theme. */
final class Colours {
    static final String WHITE = "FFFFFF";
    static final String BLACK = "000000";

    /** Of a picture, a gradient or a pattern. */
    static final String MANY = "many";

    private static final Pattern RGB = Pattern.compile("#?\\p{XDigit}{6}");

    /** The JDK knows only the sixteen oldest names. No other is nearly black. */
    private static final Pattern NEARLY_WHITE = Pattern.compile(
            "(?i)snow|whitesmoke|(ghost|floral)white|ivory|azure|aliceblue|honeydew|mintcream|seashell|lavenderblush");

    /** Of 255. Letters that differ from their ground by no more in each primary are easily overlooked. */
    private static final int FAINT = 20;

    private Colours() {}

    /** An empty colour is unknown, and blends with none. */
    static boolean blend(String one, String other) {
        if (!RGB.matcher(one).matches() || !RGB.matcher(other).matches())
            return !one.isEmpty() && !one.equals(MANY) && one.equals(other);
        return IntStream.range(0, 3).allMatch(i -> Math.abs(primary(one, i) - primary(other, i)) <= FAINT);
    }

    /** As a web page or a drawing names it. Empty if it leaves the colour as it was. */
    static String ofCss(String written) {
        if (written.matches("|none|transparent|inherit")) return "";
        if (written.equals("windowtext")) return BLACK;
        if (NEARLY_WHITE.matcher(written).matches()) return WHITE;
        Color colour = new StyleSheet().stringToColor(written);
        return colour == null ? written : "%06X".formatted(colour.getRGB() & 0xffffff);
    }

    private static int primary(String colour, int number) {
        int end = colour.length() - 2 * number;
        return HexFormat.fromHexDigits(colour, end - 2, end);
    }
}
