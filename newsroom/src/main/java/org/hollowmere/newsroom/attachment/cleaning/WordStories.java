package org.hollowmere.newsroom.attachment.cleaning;

import static org.hollowmere.newsroom.attachment.cleaning.XmlTree.all;
import static org.hollowmere.newsroom.attachment.cleaning.XmlTree.attribute;
import static org.hollowmere.newsroom.attachment.cleaning.XmlTree.child;
import static org.hollowmere.newsroom.attachment.cleaning.XmlTree.children;
import static org.hollowmere.newsroom.attachment.cleaning.XmlTree.is;
import static org.hollowmere.newsroom.attachment.cleaning.XmlTree.remove;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.w3c.dom.Element;

/** Reduces the parts that have a Word document's text to what its pages show. The body must come before the notes. */
final class WordStories {
    private static final Pattern STORY = Pattern.compile("word/(document|footnotes|endnotes|header|footer)\\d*\\.xml");

    private final Cleaning cleaning;
    private final boolean evenPagesDiffer;
    private final boolean hasOnePage;
    private final Set<String> headersOfAbsentPages = new TreeSet<>();

    /** Such as "footnoteReference 2". */
    private final Set<String> citedNotes = new HashSet<>();

    WordStories(Map<String, byte[]> parts, Cleaning cleaning) throws IOException {
        this.cleaning = cleaning;
        byte[] counts = parts.get("docProps/app.xml");
        hasOnePage = counts != null
                && child(XmlTree.parse(counts), "Pages")
                        .filter(pages -> pages.getTextContent().equals("1"))
                        .isPresent();
        byte[] settings = parts.get("word/settings.xml");
        evenPagesDiffer = settings != null && isOn(XmlTree.parse(settings), "evenAndOddHeaders");
    }

    static boolean includes(String part) {
        return STORY.matcher(part).matches();
    }

    static boolean isOn(Element properties, String... path) {
        return child(properties, path)
                .filter(flag -> !attribute(flag, "val").matches("0|false|off"))
                .isPresent();
    }

    /** Their ids. They are not dropped, since the count of pages may be outdated. */
    Set<String> headersOfAbsentPages() {
        return headersOfAbsentPages;
    }

    byte[] asShown(byte[] part) throws IOException {
        Element story = XmlTree.parse(part);
        for (Element note : children(story)) {
            // The other types are the lines between the text and its notes.
            boolean ordinary =
                    is(note, "footnote", "endnote") && attribute(note, "type").matches("|normal");
            if (ordinary && !citedNotes.contains(note.getLocalName() + "Reference " + attribute(note, "id")))
                remove(note);
        }
        // The properties from before a change may have marks of their own.
        all(story, "rPrChange", "pPrChange", "sectPrChange", "trPrChange", "tcPrChange")
                .forEach(XmlTree::remove);
        Map<Element, Integer> cells = rowsOfCells(story);
        for (Element kept : WordChanges.accept(story)) cleaning.ask(Hidden.AMID_DELETED, kept.getTextContent());
        all(story, "tc").forEach(cells::remove);
        var deleted = new DeletedRows(cleaning);
        cells.values().forEach(deleted::add);
        WordFields.freeze(story, deleted);
        removeUnchosenEntries(story);
        removeUnusedHeaders(story);
        for (Element mark : all(story, "footnoteReference", "endnoteReference")) {
            citedNotes.add(mark.getLocalName() + " " + attribute(mark, "id"));
        }
        return XmlTree.write(story);
    }

    private static Map<Element, Integer> rowsOfCells(Element story) {
        var counts = new HashMap<Element, Integer>();
        var rows = new HashMap<Element, Integer>();
        for (Element each : all(story, "tr", "tc")) {
            int count = counts.merge(XmlTree.ancestor(each, "tbl").orElse(story), is(each, "tr") ? 1 : 0, Integer::sum);
            if (is(each, "tc")) rows.put(each, count);
        }
        return rows;
    }

    private static void removeUnchosenEntries(Element story) {
        for (Element field : all(story, "textInput")) child(field, "default").ifPresent(XmlTree::remove);
        for (Element list : all(story, "ddList")) {
            String chosen = child(list, "result")
                    .or(() -> child(list, "default"))
                    .map(own -> attribute(own, "val"))
                    .orElse("0");
            List<Element> entries = all(list, "listEntry");
            for (int i = 0; i < entries.size(); i++) if (!chosen.equals(Integer.toString(i))) remove(entries.get(i));
            all(list, "result", "default").forEach(XmlTree::remove);
        }
        for (Element list : all(story, "dropDownList", "comboBox")) {
            String shown = XmlTree.ancestor(list, "sdt")
                    .map(Element::getTextContent)
                    .orElse("")
                    .strip();
            list.removeAttributeNS(list.getNamespaceURI(), "lastValue");
            for (Element entry : children(list)) {
                if (!shown.isEmpty()
                        && !shown.equals(attribute(entry, "displayText").strip())) remove(entry);
            }
        }
    }

    /** Word keeps the headers of first and even pages when they are switched off. A section inherits those it lacks. */
    private void removeUnusedHeaders(Element story) {
        var unused = new HashSet<>(all(story, "headerReference", "footerReference"));
        var inForce = new HashMap<String, Element>();
        for (Element section : all(story, "sectPr")) {
            for (Element own : all(section, "headerReference", "footerReference")) {
                inForce.put(own.getLocalName() + attribute(own, "type"), own);
            }
            for (Element reference : inForce.values()) {
                boolean shown = switch (attribute(reference, "type")) {
                    case "first" -> isOn(section, "titlePg");
                    case "even" -> evenPagesDiffer;
                    default -> true;
                };
                if (shown) unused.remove(reference);
                if (shown
                        && hasOnePage
                        && !attribute(reference, "type").equals(isOn(section, "titlePg") ? "first" : "default")) {
                    headersOfAbsentPages.add(attribute(reference, "id"));
                }
            }
        }
        unused.forEach(XmlTree::remove);
    }
}
