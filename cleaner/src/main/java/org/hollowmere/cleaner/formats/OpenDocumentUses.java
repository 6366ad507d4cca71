package org.hollowmere.cleaner.formats;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import javax.xml.stream.XMLStreamException;

/** Which of the things that an OpenDocument file declares by name are used, once its changes are accepted. */
final class OpenDocumentUses implements XmlWalk {
    private static final List<String> CITING = List.of("master-page-name", "chain-next-name", "fill-image-name");
    private static final List<String> MARGINS_OF_SLIDES = List.of("header", "footer", "date-time");

    private final Set<String> used = new HashSet<>();
    private final Set<String> defaultPages = new HashSet<>(Set.of("Standard", "Default"));
    private final Set<String> stylesWithPages = new HashSet<>();
    private final Set<String> formulas = new HashSet<>();
    private final Set<String> stylesOfTrackedRows = new HashSet<>();

    /** Such as "dp1 footer", for a slide's style. */
    private final Set<String> switchedOff = new HashSet<>();

    private boolean hasMasterPage;
    private boolean hasBegun;
    private String pageCount = "";
    private String title = "";

    OpenDocumentUses(Map<String, byte[]> parts, String folder) throws XMLStreamException {
        for (String name : List.of("meta.xml", "styles.xml", "content.xml")) {
            byte[] part = parts.get(folder + name);
            if (part != null) walk(part);
        }
    }

    boolean isUsed(String name) {
        return used.contains(name)
                || formulas.stream()
                        .anyMatch(formula -> formula.toLowerCase(Locale.ROOT).contains(name.toLowerCase(Locale.ROOT)));
    }

    /** LibreOffice's mark of a row that was inserted or deleted while changes were tracked. */
    Set<String> stylesOfTrackedRows() {
        return stylesOfTrackedRows;
    }

    /** As it was counted when it was saved, or empty. */
    String pageCount() {
        return pageCount;
    }

    String title() {
        return title;
    }

    @Override
    public void start(Tag tag) {
        if (tag.isWithin("tracked-changes")) return;
        for (String attribute : CITING) used.add(tag.get(attribute));
        if (!tag.get("master-page-name").isEmpty() && tag.name().equals("style")) stylesWithPages.add(tag.get("name"));
        if (tag.isBelow("spreadsheet")
                ? tag.name().equals("table")
                : !hasBegun && tag.isWithin("body") && tag.name().matches("p|h|table|page")) {
            hasBegun = true;
            if (tag.get("master-page-name").isEmpty() && !stylesWithPages.contains(tag.get("style-name")))
                used.addAll(defaultPages);
        }
        switch (tag.name()) {
            case "user-field-get", "user-field-input" -> used.add(tag.get("name"));
            case "document-statistic" -> pageCount = tag.get("page-count");
            case "master-page" -> {
                used.add(tag.get("next-style-name"));
                if (!hasMasterPage) defaultPages.add(tag.get("name"));
                hasMasterPage = true;
            }
            case "table-row-properties" -> {
                if (tag.get("text-changes-only").equals("false")) stylesOfTrackedRows.add(tag.inherited("name"));
            }
            case "drawing-page-properties" -> {
                for (String margin : MARGINS_OF_SLIDES) {
                    if (tag.get("display-" + margin).equals("false"))
                        switchedOff.add(tag.inherited("name") + " " + margin);
                }
            }
            case "page", "notes", "handout-master" -> {
                for (String margin : MARGINS_OF_SLIDES) {
                    if (!switchedOff.contains(tag.get("style-name") + " " + margin))
                        used.add(tag.get("use-" + margin + "-name"));
                }
            }
            default -> {}
        }
        if (tag.get("href").startsWith("#")) formulas.add(tag.get("href").replace("%20", " "));
        if (!tag.isWithin("spreadsheet")) formulas.add(tag.get("formula") + " " + tag.get("condition"));
    }

    @Override
    public void text(Tag tag, String text) {
        if (tag.name().equals("title") && tag.isWithin("document-meta")) title = text;
    }
}
