package org.hollowmere.cleaner.formats;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jsoup.nodes.Document;
import org.jsoup.nodes.Element;
import org.jsoup.select.Selector;

/**
 * Styles of a web page, from a style sheet or from attributes, and where they may apply. No cascade is worked out.
 *
 * @param styles each as {@code name:value}, in small letters
 * @param elements absent if its selector is not understood
 * @param isConditional whether it applies only at times, as in print or under the pointer
 */
record PageRule(List<String> styles, Optional<List<Element>> elements, boolean isConditional) {
    private static final Pattern RULE = Pattern.compile("(?<![^{};])([^{};]*+)\\{([^{}]*+)}");
    private static final Pattern COMMENT = Pattern.compile("(?s)/\\*[^\"']*?\\*/|<!--|-->");

    /** Without these a selector matches the same elements, or more. */
    private static final Pattern NARROWING =
            Pattern.compile("::?(hover|focus|active|visited|link|before|after|backdrop)(?![\\w-])");

    private static final String ANY = ":is(*)";

    /** So plain that no browser finds an element where jsoup finds none. */
    private static final Pattern PLAIN = Pattern.compile("[\\w\\s.#,>+~*-]+");

    static List<PageRule> allOf(Document page) {
        var rules = new ArrayList<PageRule>();
        for (Element own : page.select("[style]")) rules.add(of(own.attr("style"), Optional.of(List.of(own)), false));
        for (Element sheet : page.select("style")) rules.addAll(ofSheet(sheet, page));
        for (Element old : page.select("[color], [bgcolor], body[text]")) {
            Element behind = old.closest("[bgcolor]");
            String letters =
                    old.hasAttr("color") ? old.attr("color") : page.body().attr("text");
            String block = (letters.isEmpty() ? "" : "color:" + letters)
                    + (behind == null ? "" : ";bgcolor:" + behind.attr("bgcolor"));
            rules.add(of(block.replaceAll(":(\\p{XDigit}{6})\\b", ":#$1"), Optional.of(List.of(old)), false));
        }
        rules.removeIf(rule -> rule.elements.filter(List::isEmpty).isPresent());
        return rules;
    }

    /** Of the last style whose name matches. Empty if there is none. */
    String value(String name) {
        return styles.reversed().stream()
                .filter(style -> style.matches("(" + name + "):.*"))
                .findFirst()
                .map(style -> style.substring(style.indexOf(':') + 1))
                .orElse("");
    }

    String describe() {
        return String.join(";", styles);
    }

    private static List<PageRule> ofSheet(Element sheet, Document page) {
        var rules = new ArrayList<PageRule>();
        String text = COMMENT.matcher(sheet.html()).replaceAll("");
        int depth = sheet.attr("media").matches("(?i)|all|screen") ? 0 : 1;
        int at = 0;
        for (MatchResult rule : RULE.matcher(text).results().toList()) {
            depth += text.substring(at, rule.start())
                    .chars()
                    .map(sign -> sign == '{' ? 1 : sign == '}' ? -1 : 0)
                    .sum();
            at = rule.end();
            rules.add(of(
                    rule.group(2),
                    select(rule.group(1), page),
                    depth > 0 || NARROWING.matcher(rule.group(1)).find()));
        }
        return rules;
    }

    private static PageRule of(String block, Optional<List<Element>> elements, boolean isConditional) {
        return new PageRule(
                Stream.of(block.toLowerCase(Locale.ROOT).split(";", -1))
                        .map(style -> style.replace("!important", "")
                                .strip()
                                .replaceAll("\\s+", " ")
                                .replaceFirst(" ?: ?", ":"))
                        .filter(style -> !style.isEmpty())
                        .toList(),
                elements,
                isConditional);
    }

    private static Optional<List<Element>> select(String written, Document page) {
        String selector = NARROWING.matcher(written).replaceAll(ANY).strip();
        try {
            List<Element> found = selector.startsWith("@") ? List.of() : List.copyOf(page.select(selector));
            // The head has no words, and keeps a doubtful rule among those that are judged.
            boolean doubtful =
                    found.isEmpty() && !PLAIN.matcher(selector.replace(ANY, "")).matches();
            return Optional.of(doubtful ? List.of(page.head()) : found);
        } catch (Selector.SelectorParseException | IllegalArgumentException _) {
            return Optional.empty();
        }
    }
}
