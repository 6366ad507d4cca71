package org.hollowmere.cleaner.formats;

import static org.hollowmere.cleaner.formats.WordStories.isOn;
import static org.hollowmere.cleaner.formats.XmlTree.all;
import static org.hollowmere.cleaner.formats.XmlTree.attribute;
import static org.hollowmere.cleaner.formats.XmlTree.child;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.hollowmere.cleaner.formats.Pagination.Margin;
import org.w3c.dom.Element;

/** Drops the headers and footers of a Word document that are switched off, and asks about those that no page shows. */
final class WordHeaders {
    private static final List<String> KINDS = List.of("headerReference", "footerReference");

    /** @param references by their kind and type. A section inherits those that it lacks */
    private record Section(Map<String, Element> references, boolean firstPageDiffers) {}

    private final boolean evenPagesDiffer;
    private final String savedCount;

    // The ids of relationships.
    private final Set<String> kept = new TreeSet<>();
    private final Set<String> shown = new HashSet<>();

    WordHeaders(Map<String, byte[]> parts) throws IOException {
        byte[] counts = parts.get("docProps/app.xml");
        savedCount = counts == null
                ? ""
                : child(XmlTree.parse(counts), "Pages")
                        .map(Element::getTextContent)
                        .orElse("");
        byte[] settings = parts.get("word/settings.xml");
        evenPagesDiffer = settings != null && isOn(XmlTree.parse(settings), "evenAndOddHeaders");
    }

    void removeUnused(Element story) {
        var unused = new HashSet<>(referencesIn(story));
        var inForce = new HashMap<String, Element>();
        var pagination = new Pagination<Section>();
        var content = new ArrayList<Element>();
        for (Element each : inReadingOrder(story, new ArrayList<>())) {
            if (!XmlTree.is(each, "sectPr")) {
                content.add(each);
                continue;
            }
            for (Element own : referencesIn(each)) inForce.put(own.getLocalName() + attribute(own, "type"), own);
            var section = new Section(Map.copyOf(inForce), isOn(each, "titlePg"));
            inForce.values().stream().filter(own -> isSwitchedOn(own, section)).forEach(unused::remove);
            pagination.beginSection(
                    section,
                    !value(each, "type", "val").matches("continuous|nextColumn"),
                    value(each, "pgNumType", "start"));
            measure(content, pagination);
            content.clear();
        }
        unused.forEach(XmlTree::remove);
        referencesIn(story).forEach(reference -> kept.add(attribute(reference, "id")));
        pagination.pages(savedCount).forEach(this::markShown);
    }

    /** The {@code related} parts are those of the body, by their ids. */
    void askAboutUnshown(
            Map<String, String> related,
            OpenXmlShapes.Relationships listed,
            Map<String, byte[]> copy,
            Cleaning cleaning)
            throws IOException {
        var margins = new ArrayList<Margin>();
        var onPages = new HashSet<Margin>();
        for (String id : kept) {
            String name = related.getOrDefault(id, "");
            byte[] part = copy.get(name);
            if (part == null) continue;
            var margin = new Margin();
            all(XmlTree.parse(part), "t").forEach(text -> margin.words().append(text.getTextContent()));
            listed.of(name).stream().filter(copy::containsKey).forEach(margin.pictures()::add);
            margins.add(margin);
            if (shown.contains(id)) onPages.add(margin);
        }
        Pagination.askAboutUnshown(margins, onPages, cleaning);
    }

    /** A section's properties are among those of its last paragraph. Here they come after its text. */
    private static List<Element> inReadingOrder(Element parent, List<Element> found) {
        for (Element each : XmlTree.children(parent)) {
            boolean endsBody = XmlTree.is(each, "sectPr") && !XmlTree.is(parent, "pPr");
            if (endsBody || XmlTree.is(each, "t", "br", "pageBreakBefore", "lastRenderedPageBreak")) found.add(each);
            else inReadingOrder(each, found);
        }
        child(parent, "pPr", "sectPr").ifPresent(found::add);
        return found;
    }

    private boolean isSwitchedOn(Element reference, Section section) {
        return switch (attribute(reference, "type")) {
            case "first" -> section.firstPageDiffers;
            case "even" -> evenPagesDiffer;
            default -> true;
        };
    }

    private void markShown(Pagination.Page<Section> page) {
        String later = evenPagesDiffer && page.isEven() ? "even" : "default";
        String type = page.index() == 0 && page.section().firstPageDiffers ? "first" : later;
        for (String kind : KINDS) {
            Element reference = page.section().references.get(kind + type);
            if (reference != null) shown.add(attribute(reference, "id"));
        }
    }

    /** Word marks where each page began, be it after a break or at the section's start. Other programs mark none. */
    private static void measure(List<Element> content, Pagination<Section> pagination) {
        int forced = 0;
        int marked = 0;
        boolean hasText = false;
        for (Element each : content) {
            switch (each.getLocalName()) {
                case "br" -> forced += attribute(each, "type").equals("page") ? 1 : 0;
                case "pageBreakBefore" -> forced += hasText && isOn(each) ? 1 : 0;
                case "lastRenderedPageBreak" -> marked += hasText ? 1 : 0;
                default -> {
                    hasText = true;
                    pagination.addText(each.getTextContent());
                }
            }
        }
        pagination.addBreaks(Math.max(forced, marked));
    }

    private static String value(Element section, String property, String name) {
        return child(section, property).map(own -> attribute(own, name)).orElse("");
    }

    private static List<Element> referencesIn(Element root) {
        return all(root, KINDS.toArray(String[]::new));
    }
}
