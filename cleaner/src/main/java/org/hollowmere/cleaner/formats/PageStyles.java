package org.hollowmere.cleaner.formats;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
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
    private static final Pattern HARMLESS = Pattern.compile("(font-(family|weight|style|variant|stretch)|border[\\w-]*"
            + "|(text|vertical)-align|(min-|max-)?(width|height)|line-height|(page-)?break-\\w+|size|direction|white-space"
            + "|orphans|widows|cursor|box-(sizing|shadow)|word-(wrap|break)|overflow-wrap|table-layout|empty-cells|clear|gap"
            + "|text-transform|tab-\\w+|page|panose-1|so-language|mso-(?!hide)[\\w-]+|--[\\w-]+):.*"
            + "|((margin|padding)[\\w-]*|text-indent|(letter|word)-spacing):(?!.*-[1-9]\\d).*"
            + "|(color|bgcolor|background(-color)?):(#\\w{3}|#\\w{6}|[a-z]+|rgb\\([\\d, ]+\\))"
            + "|font(-size)?:(?!([^/]* )?(0*\\.?0+[a-z%]*|[0-3]?(\\.\\d+)?p[xt])([ /]|$)).*"
            + "|text-decoration(-line)?:(none|underline)|display:(block|inline(-block)?|table[\\w-]*|flex|grid)"
            + "|visibility:visible|opacity:1|overflow(-[xy])?:(visible|auto|scroll)|float:(left|right|none)"
            + "|position:(static|relative)|list-style(-type)?:(disc|circle|square|decimal)");

    private static final String LETTERS = "color";
    private static final String GROUND = "background(-color)?";

    // Those that are given without the other, and so may meet any other.
    private final Set<String> letters = new HashSet<>(Set.of(Colours.BLACK));
    private final Set<String> backgrounds = new HashSet<>(Set.of(Colours.WHITE));

    private PageStyles() {}

    /** The first style without which the page might say something else. */
    static Optional<String> firstThatMatters(Document page, List<PageRule> rules) {
        var styles = new PageStyles();
        return rules.stream()
                .flatMap(rule -> styles.judge(rule).stream())
                .findFirst()
                .or(() -> firstThatBlends(page, rules));
    }

    private Optional<String> judge(PageRule rule) {
        Optional<String> unknown = rule.styles().stream()
                .filter(HARMLESS.asMatchPredicate().negate())
                .findFirst();
        if (unknown.isPresent() || !rule.value("bgcolor").isEmpty()) return unknown;
        String colour = colourOf(rule, LETTERS);
        String behind = colourOf(rule, GROUND);
        if (behind.isEmpty() && !colour.isEmpty()) letters.add(colour);
        if (colour.isEmpty() && !behind.isEmpty()) backgrounds.add(behind);
        boolean blends = rule.value(LETTERS).equals("transparent")
                || rule.value(GROUND).equals("currentcolor")
                || (!(colour + behind).isEmpty()
                        && anyBlend(
                                colour.isEmpty() ? letters : Set.of(colour),
                                behind.isEmpty() ? backgrounds : Set.of(behind)));
        return blends ? Optional.of(rule.describe()) : Optional.empty();
    }

    /** Words may have their colour from one rule, and their ground from another. */
    private static Optional<String> firstThatBlends(Document page, List<PageRule> rules) {
        var given = new HashMap<Element, Set<Look>>();
        for (PageRule rule : rules) {
            var look = new Look(colourOf(rule, LETTERS), colourOf(rule, GROUND + "|bgcolor"));
            if ((look.letters + look.ground).isEmpty()) continue;
            for (Element element : rule.elements().orElse(List.of()))
                given.computeIfAbsent(element, _ -> new LinkedHashSet<>()).add(look);
        }
        var possible = new HashMap<Element, List<Look>>();
        for (Element element : page.getAllElements()) {
            List<Look> above = possible.getOrDefault(element.parent(), List.of(new Look(Colours.BLACK, Colours.WHITE)));
            List<Look> own = List.copyOf(given.getOrDefault(element, Set.of()));
            List<Look> whole = over(own, own).stream().filter(Look::isWhole).toList();
            List<Look> looks = own.isEmpty() ? above : whole.isEmpty() ? over(own, above) : whole;
            possible.put(element, looks);
            for (Look look : element.ownText().isBlank() || element.is("title") ? List.<Look>of() : looks) {
                if (Colours.blend(look.letters, look.ground)) return Optional.of("background:" + look.ground);
            }
        }
        return Optional.empty();
    }

    /** A colour that is empty is left to another rule, or to the parent. */
    private record Look(String letters, String ground) {
        boolean isWhole() {
            return !letters.isEmpty() && !ground.isEmpty();
        }

        Look over(Look other) {
            return new Look(letters.isEmpty() ? other.letters : letters, ground.isEmpty() ? other.ground : ground);
        }
    }

    private static List<Look> over(List<Look> upper, List<Look> lower) {
        return upper.stream()
                .flatMap(look -> lower.stream().map(look::over))
                .distinct()
                .toList();
    }

    private static boolean anyBlend(Set<String> letters, Set<String> grounds) {
        return letters.stream().anyMatch(colour -> grounds.stream().anyMatch(ground -> Colours.blend(colour, ground)));
    }

    private static String colourOf(PageRule rule, String name) {
        return Colours.ofCss(rule.value(name));
    }
}
