package org.hollowmere.cleaner.formats;

import java.util.HashSet;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Finds a drawing's maker among its metadata, and what it has and may not show. Nothing is laid out, so whatever is painted
 * after words or a picture counts as lying over them.
 */
final class HiddenInSvg implements XmlWalk {
    private static final Pattern TRANSPARENT =
            Pattern.compile("(?<!stroke-|stop-|flood-)(opacity|font-size)[:=]\\s*0*\\.?0+(?![.\\d])");
    private static final Pattern PAINTED = Pattern.compile("rect|circle|ellipse|poly(line|gon)|path|line|image|use");
    private static final Pattern WIDE = Pattern.compile("([3-9]|[1-9]\\d+)(\\D.*)?");
    private static final String NOT_DRAWN = "not drawn";

    private final Cleaning cleaning;
    private final Set<String> grounds = new HashSet<>();
    private boolean hasContent;
    private String lastWords = "";

    HiddenInSvg(Cleaning cleaning) {
        this.cleaning = cleaning;
    }

    @Override
    public void start(Tag tag) {
        if (tag.name().matches("defs|symbol|clipPath|mask|marker|pattern")
                || TRANSPARENT.matcher(tag.attributes().toString()).find())
            tag.attributes().put(NOT_DRAWN, "true");
        for (String style : tag.get("style").split(";", -1)) {
            String[] parts = style.split(":", 2);
            if (parts.length == 2) tag.attributes().put(parts[0].strip(), parts[1].strip());
        }
        if (!PAINTED.matcher(tag.name()).matches() || !tag.inherited(NOT_DRAWN).isEmpty()) return;
        boolean isPicture = tag.name().equals("image");
        boolean isFilled = isPicture
                || !(tag.name().equals("line") || tag.inherited("fill").equals("none"));
        if (hasContent
                && (isFilled || WIDE.matcher(tag.inherited("stroke-width")).matches()))
            cleaning.ask(Hidden.OVERLAID, lastWords);
        if (isFilled) grounds.add(isPicture ? Colours.MANY : Colours.ofCss(tag.inherited("fill")));
        if (isPicture && isClipped(tag)) cleaning.ask(Hidden.CROPPED, "");
        hasContent |= isPicture;
    }

    @Override
    public void text(Tag tag, String text) {
        if (tag.isWithin("creator")) cleaning.add("author", text);
        if (!tag.isWithin("text")) return;
        String letters = Colours.ofCss(tag.inherited("fill"));
        boolean blends = (grounds.isEmpty() ? Set.of(Colours.WHITE) : grounds)
                .stream().allMatch(ground -> Colours.blend(letters, ground));
        if (blends || !tag.inherited(NOT_DRAWN).isEmpty()) cleaning.ask(Hidden.TEXT, text);
        hasContent = true;
        lastWords = text;
    }

    private static boolean isClipped(Tag tag) {
        return (tag.inherited("clip-path") + tag.inherited("mask")).contains("url");
    }
}
