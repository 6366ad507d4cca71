package org.hollowmere.cleaner.formats;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jsoup.nodes.Element;

/** The size of a web page's letters, where its rules leave no doubt. */
final class FontSizes {
    private static final double USUAL_PIXELS = 16;
    private static final double STEP = 1.2;
    private static final String DISPUTED = "?";
    private static final Pattern LENGTH = Pattern.compile("(?<![^ ])(\\d*\\.?\\d+)(px|pt|em|%)");

    private final Map<Element, String> given = new HashMap<>();

    FontSizes(List<PageRule> rules) {
        for (PageRule rule : rules) {
            String size = rule.value("font(-size)?");
            if (size.matches("|100%|inherit")) continue;
            for (Element element : rule.elements().orElse(List.of()))
                given.merge(element, size, (one, other) -> one.equals(other) ? one : DISPUTED);
        }
    }

    /** NaN if it is not known. */
    double relativeToParent(Element element) {
        double inherited = USUAL_PIXELS;
        for (Element above : element.parents().reversed()) inherited = pixels(above, inherited);
        boolean isRelative = pixels(element, 0) == 0;
        return isRelative ? pixels(element, 1) : pixels(element, inherited) / inherited;
    }

    private double pixels(Element element, double inherited) {
        String size = given.getOrDefault(element, element.is("sup, sub, small") ? "smaller" : "100%");
        Matcher length = LENGTH.matcher(size);
        if (!length.find()) return size.equals("smaller") ? inherited / STEP : Double.NaN;
        return Double.parseDouble(length.group(1))
                * switch (length.group(2)) {
                    case "%" -> inherited / 100;
                    case "em" -> inherited;
                    case "pt" -> 4.0 / 3;
                    default -> 1;
                };
    }
}
