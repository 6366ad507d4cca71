package org.hollowmere.newsroom.attachment.cleaning;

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
    private static final Pattern KEEPS_LINES = Pattern.compile("white-space:(pre.*|break-spaces)");
    private static final Pattern RAISED = Pattern.compile("vertical-align:super");
    private static final Pattern LOWERED = Pattern.compile("vertical-align:sub");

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
        with(RAISED, rules).stream().filter(own -> !own.isBlock()).forEach(own -> wrapContent(own, "sup"));
        with(LOWERED, rules).stream().filter(own -> !own.isBlock()).forEach(own -> wrapContent(own, "sub"));
    }

    private static Set<Element> with(Pattern style, List<PageRule> rules) {
        var found = new LinkedHashSet<Element>();
        for (PageRule rule : rules) {
            if (rule.styles().stream().noneMatch(style.asMatchPredicate())) continue;
            found.addAll(rule.elements()
                    .orElseThrow(() -> new HeldBack(Verdict.OTHER_DOCUMENT).because("cause_style", rule.describe())));
        }
        return found;
    }

    private static Element wrapContent(Element element, String tag) {
        Element wrapper = new Element(tag).appendChildren(List.copyOf(element.childNodes()));
        element.appendChild(wrapper);
        return wrapper;
    }
}
