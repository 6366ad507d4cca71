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
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.w3c.dom.Element;

/** Reduces the parts that have a Word document's text to what its pages show. The body must come before the notes. */
final class WordStories {
    private static final Pattern STORY = Pattern.compile("word/(document|footnotes|endnotes|header|footer)\\d*\\.xml");

    private final Cleaning cleaning;
    private final boolean evenPagesDiffer;

    /** Such as "footnoteReference 2". */
    private final Set<String> citedNotes = new HashSet<>();

    WordStories(Map<String, byte[]> parts, Cleaning cleaning) throws IOException {
        this.cleaning = cleaning;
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
        for (Element kept : WordChanges.accept(story)) cleaning.ask(Hidden.AMID_DELETED, kept.getTextContent());
        WordFields.freeze(story);
        removeUnusedHeaders(story);
        for (Element mark : all(story, "footnoteReference", "endnoteReference")) {
            citedNotes.add(mark.getLocalName() + " " + attribute(mark, "id"));
        }
        return XmlTree.write(story);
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
            }
        }
        unused.forEach(XmlTree::remove);
    }
}
