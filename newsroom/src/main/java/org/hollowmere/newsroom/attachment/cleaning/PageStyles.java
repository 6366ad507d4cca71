package org.hollowmere.newsroom.attachment.cleaning;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jsoup.nodes.Document;
import org.jsoup.nodes.Element;

/**
 * The copy of a web page has no styles. That is right only if none of them hides, strikes out, adds or reorders words, so each
 * must be known not to.
 */
final class PageStyles {
    private static final Pattern BLOCK = Pattern.compile("\\{([^{}]*+)}");

    private static final Pattern HARMLESS = Pattern.compile("(font-(family|weight|style|variant|stretch)|border[\\w-]*"
            + "|(text|vertical)-align|(min-|max-)?(width|height)|line-height|(page-)?break-\\w+|size|direction|white-space"
            + "|orphans|widows|cursor|box-(sizing|shadow)|word-(wrap|break)|overflow-wrap|table-layout|empty-cells|clear|gap"
            + "|text-transform|tab-\\w+|page|panose-1|so-language|mso-(?!hide)[\\w-]+|--[\\w-]+):.*"
            + "|((margin|padding)[\\w-]*|text-indent|(letter|word)-spacing):(?!.*-[1-9]\\d).*"
            + "|(color|background(-color)?):(#\\w{3}|#\\w{6}|[a-z]+|rgb\\([\\d, ]+\\))"
            + "|font(-size)?:(?!([^/]* )?(0*\\.?0+[a-z%]*|[0-3]?(\\.\\d+)?p[xt])([ /]|$)).*"
            + "|text-decoration(-line)?:(none|underline)|display:(block|inline(-block)?|table[\\w-]*|flex|grid)"
            + "|visibility:visible|opacity:1|overflow(-[xy])?:(visible|auto|scroll)|float:(left|right|none)"
            + "|position:(static|relative)|list-style(-type)?:(disc|circle|square|decimal)");

    private static final Pattern WHITE = Pattern.compile("white|#f{3}|#f{6}|rgb\\(255,255,255\\)");
    private static final Pattern BLACK = Pattern.compile("black|windowtext|#0{3}|#0{6}|rgb\\(0,0,0\\)");

    // Those that are given without the other, and so may meet any other.
    private final Set<String> letters = new HashSet<>(Set.of("black"));
    private final Set<String> backgrounds = new HashSet<>(Set.of("white", "transparent"));

    private PageStyles() {}

    /** The first style without which the page might say something else. */
    static Optional<String> firstThatMatters(Document page) {
        var blocks = new ArrayList<>(page.select("[style]").eachAttr("style"));
        BLOCK.matcher(page.select("style").html()).results().forEach(block -> blocks.add(block.group(1)));
        for (Element old : page.select("[color]")) {
            Element behind = old.closest("[bgcolor]");
            blocks.add("color:" + old.attr("color") + (behind == null ? "" : ";background:" + behind.attr("bgcolor")));
        }
        var styles = new PageStyles();
        return blocks.stream().flatMap(block -> styles.judge(block).stream()).findFirst();
    }

    private Optional<String> judge(String block) {
        String colour = "";
        String behind = "";
        for (String written : block.toLowerCase(Locale.ROOT).split(";", -1)) {
            String style = written.replace("!important", "")
                    .strip()
                    .replaceAll("\\s+", " ")
                    .replaceFirst(" ?: ?", ":");
            if (!style.isEmpty() && !HARMLESS.matcher(style).matches()) return Optional.of(style);
            if (style.startsWith("color:")) colour = colourOf(style);
            if (style.startsWith("background") && !style.matches(".*:(none|transparent)")) behind = colourOf(style);
        }
        if (behind.isEmpty() && !colour.isEmpty()) letters.add(colour);
        if (colour.isEmpty() && !behind.isEmpty()) backgrounds.add(behind);
        boolean blends = (!colour.isEmpty() && colour.equals(behind))
                || (behind.isEmpty() && backgrounds.contains(colour))
                || (colour.isEmpty() && letters.contains(behind));
        return blends ? Optional.of(block.replaceAll("\\s+", " ")) : Optional.empty();
    }

    private static String colourOf(String style) {
        String colour = style.substring(style.indexOf(':') + 1).replace(" ", "");
        if (WHITE.matcher(colour).matches()) return "white";
        return BLACK.matcher(colour).matches() ? "black" : colour;
    }
}
