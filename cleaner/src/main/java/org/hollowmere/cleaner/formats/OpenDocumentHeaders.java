package org.hollowmere.cleaner.formats;

import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import org.hollowmere.cleaner.formats.Pagination.Margin;

/** Asks about the headers and footers of an OpenDocument text that no page shows. */
final class OpenDocumentHeaders implements XmlWalk {
    /** What a header or a footer hands down to its content: its key in {@link #margins}. */
    private static final String MARGIN = "in margin";

    private final BinaryOperator<String> property;
    private final Pagination<String> pagination = new Pagination<>();
    private final Map<String, String> nextMasters = new HashMap<>();

    /** By such as "Standard header-left". */
    private final Map<String, Margin> margins = new LinkedHashMap<>();

    private String defaultMaster = "";

    /** That gives a property of a style, by their names. */
    OpenDocumentHeaders(BinaryOperator<String> property) {
        this.property = property;
    }

    @Override
    public void start(Tag tag) {
        if (tag.name().equals("master-page")) {
            if (defaultMaster.isEmpty() || tag.get("name").equals("Standard")) defaultMaster = tag.get("name");
            if (!tag.get("next-style-name").isEmpty()) nextMasters.put(tag.get("name"), tag.get("next-style-name"));
        } else if (tag.isBelow("master-page")) {
            if (!tag.name().matches("(header|footer).*") || tag.get("display").equals("false")) return;
            tag.attributes().put(MARGIN, tag.inherited("name") + " " + tag.name());
            margins.put(tag.get(MARGIN), new Margin());
        } else if (tag.name().equals("image")) {
            marginOf(tag).ifPresent(margin -> margin.pictures().add(tag.get("href")));
        } else if (tag.isWithin("text")
                && !tag.isWithin("master-page")
                && tag.inherited("anchor-type").isEmpty()) {
            layOut(tag);
        }
    }

    @Override
    public void text(Tag tag, String text) {
        marginOf(tag).ifPresent(margin -> margin.words().append(text));
        if (pagination.hasBegun()) pagination.addText(text);
    }

    void askAboutUnshown(String savedCount, Cleaning cleaning) {
        if (!pagination.hasBegun()) return;
        var shown = new HashSet<Margin>();
        String master = "";
        for (Pagination.Page<String> page : pagination.pages(savedCount)) {
            String before = master;
            master = page.index() == 0 ? page.section() : nextMasters.getOrDefault(master, master);
            boolean isFirst = page.index() == 0 || !master.equals(before);
            for (String kind : List.of(" header", " footer")) {
                Margin own = margins.getOrDefault(master + kind, new Margin());
                if (page.isEven()) own = margins.getOrDefault(master + kind + "-left", own);
                shown.add(isFirst ? margins.getOrDefault(master + kind + "-first", own) : own);
            }
        }
        Pagination.askAboutUnshown(margins.values(), shown, cleaning);
    }

    private Optional<Margin> marginOf(Tag tag) {
        return Optional.ofNullable(margins.get(tag.inherited(MARGIN)));
    }

    private void layOut(Tag tag) {
        switch (tag.name()) {
            case "p", "h", "table" -> {
                String style = tag.get("style-name");
                String master = property.apply(style, "master-page-name");
                if (!master.isEmpty() || !pagination.hasBegun())
                    pagination.beginSection(
                            master.isEmpty() ? defaultMaster : master, true, property.apply(style, "page-number"));
                else if (property.apply(style, "break-before").equals("page")) pagination.addBreaks(1);
                if (property.apply(style, "break-after").equals("page")) pagination.addBreaks(1);
            }
            case "soft-page-break" -> {
                if (pagination.hasBegun()) pagination.addBreaks(1);
            }
            default -> {}
        }
    }
}
