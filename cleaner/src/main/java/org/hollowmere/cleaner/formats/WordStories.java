package org.hollowmere.cleaner.formats;

import static org.hollowmere.cleaner.formats.XmlTree.all;
import static org.hollowmere.cleaner.formats.XmlTree.attribute;
import static org.hollowmere.cleaner.formats.XmlTree.child;
import static org.hollowmere.cleaner.formats.XmlTree.children;
import static org.hollowmere.cleaner.formats.XmlTree.is;
import static org.hollowmere.cleaner.formats.XmlTree.remove;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.w3c.dom.Element;

/** Reduces the parts that have a Word document's text to what its pages show. The body must come before the notes. */
final class WordStories {
    private static final Pattern STORY = Pattern.compile("word/(document|footnotes|endnotes|header|footer)\\d*\\.xml");

    private final Cleaning cleaning;
    private final WordHeaders headers;

    /** Such as "footnoteReference 2". */
    private final Set<String> citedNotes = new HashSet<>();

    WordStories(WordHeaders headers, Cleaning cleaning) {
        this.headers = headers;
        this.cleaning = cleaning;
    }

    static boolean includes(String part) {
        return STORY.matcher(part).matches();
    }

    static boolean isOn(Element properties, String... path) {
        return child(properties, path)
                .filter(flag -> !attribute(flag, "val").matches("0|false|off"))
                .isPresent();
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
        new WordFields(deleted, cleaning).freeze(story);
        removeUnchosenEntries(story);
        headers.removeUnused(story);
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
}
