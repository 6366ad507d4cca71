package org.hollowmere.cleaner.formats;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.jsoup.nodes.Document;
import org.jsoup.nodes.Element;
import org.jsoup.nodes.TextNode;

/** Writes into a page what only its styles said: which words stand apart, which are raised, and where lines end. */
final class PageLayout {
    private static final Pattern APART = Pattern.compile(
            "display:(block|inline-block|table.*|flex|grid)|float:(left|right)"
                    + "|(margin|padding|border)(-left|-right|-inline(-start|-end)?)?(-width)?:(?!.*none)([^(]* |calc\\()?[0.]*[1-9].*");
    private static final Pattern CHILDREN_APART = Pattern.compile("display:(flex|grid)");
    private static final Pattern BOXED = Pattern.compile("display:(block|inline-block|table.*|flex|grid)");
    private static final Pattern KEEPS_LINES = Pattern.compile("white-space:(pre.*|break-spaces)");
    private static final Pattern ALIGNED = Pattern.compile("vertical-align:.*");

    /** Letters under this share of their neighbours' size look raised at the top of the line. */
    private static final double SMALL = 0.85;

    /** A pixel or two only line letters up. */
    private static final String SHIFT = "(?![0-2](\\.\\d*)?px|0?\\.[01]\\d*r?em)[0.]*[1-9].*";

    private PageLayout() {}

    /** Afterwards no {@code style} attribute has anything of the original's. */
    static void spellOut(Document page, List<PageRule> rules) {
        page.select("[style]").removeAttr("style");
        Set<Element> apart = with(APART, rules);
        with(CHILDREN_APART, rules).forEach(parent -> apart.addAll(parent.children()));
        apart.addAll(page.select("button, marquee, option"));
        for (Element element : apart) {
            if (element.parent() != null && (!element.isBlock() || element.is("button, marquee, option, ins, del")))
                element.before(new TextNode(" ")).after(new TextNode(" "));
        }
        for (Element element : with(KEEPS_LINES, rules)) {
            Element holder = element.isBlock() ? element : wrapContent(element, "span");
            holder.attr("style", "white-space:pre-wrap");
        }
        raiseAndLower(rules, with(BOXED, rules));
    }

    /** Where rules disagree, only a browser knows whether the page says 105 or 10 to the 5th. */
    private static void raiseAndLower(List<PageRule> rules, Set<Element> boxes) {
        var sizes = new FontSizes(rules);
        var tags = new LinkedHashMap<Element, String>();
        for (PageRule rule : having(ALIGNED, rules)) {
            String alignment = rule.value("vertical-align");
            if (rule.elements().isEmpty() && !tagFor(alignment, 1).isEmpty()) throw notUnderstood(rule);
            for (Element element : rule.elements().orElse(List.of())) {
                if (element.isBlock() || !element.hasText()) continue;
                double size = boxes.contains(element) ? 1 : sizes.relativeToParent(element);
                if (alignment.endsWith("top") && Double.isNaN(size)) throw notUnderstood(rule);
                String tag = tagFor(alignment, size);
                if (rule.isConditional()) tags.putIfAbsent(element, ownTag(element));
                boolean cancelsOwn = !ownTag(element).isEmpty() && !tag.equals(ownTag(element));
                if (cancelsOwn || !tags.computeIfAbsent(element, _ -> tag).equals(tag)) throw notUnderstood(rule);
            }
        }
        tags.forEach((element, tag) -> {
            if (!tag.equals(ownTag(element))) wrapContent(element, tag);
        });
    }

    /** Empty for letters that stay on the line. */
    private static String tagFor(String alignment, double size) {
        if (alignment.matches("super|\\+?" + SHIFT) || (size < SMALL && alignment.endsWith("top"))) return "sup";
        return alignment.matches("sub|-" + SHIFT) || (size < SMALL && alignment.endsWith("bottom")) ? "sub" : "";
    }

    private static String ownTag(Element element) {
        return element.is("sup, sub") ? element.normalName() : "";
    }

    private static Set<Element> with(Pattern style, List<PageRule> rules) {
        var found = new LinkedHashSet<Element>();
        for (PageRule rule : having(style, rules)) found.addAll(rule.elements().orElseThrow(() -> notUnderstood(rule)));
        return found;
    }

    private static List<PageRule> having(Pattern style, List<PageRule> rules) {
        return rules.stream()
                .filter(rule -> rule.styles().stream().anyMatch(style.asMatchPredicate()))
                .toList();
    }

    private static HeldBack notUnderstood(PageRule rule) {
        return new HeldBack(Verdict.OTHER_DOCUMENT).because("cause_style", rule.describe());
    }

    private static Element wrapContent(Element element, String tag) {
        Element wrapper = new Element(tag).appendChildren(List.copyOf(element.childNodes()));
        element.appendChild(wrapper);
        return wrapper;
    }
}
