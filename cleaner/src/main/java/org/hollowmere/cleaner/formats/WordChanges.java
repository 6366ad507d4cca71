package org.hollowmere.cleaner.formats;

import static org.hollowmere.cleaner.formats.XmlTree.all;
import static org.hollowmere.cleaner.formats.XmlTree.ancestor;
import static org.hollowmere.cleaner.formats.XmlTree.attribute;
import static org.hollowmere.cleaner.formats.XmlTree.child;
import static org.hollowmere.cleaner.formats.XmlTree.children;
import static org.hollowmere.cleaner.formats.XmlTree.is;
import static org.hollowmere.cleaner.formats.XmlTree.next;
import static org.hollowmere.cleaner.formats.XmlTree.remove;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.w3c.dom.Element;
import org.w3c.dom.Node;

/**
 * Accepts the tracked deletions of a Word document, as ECMA-376 part 1, 17.13.5 defines them. A deletion either wraps what is
 * deleted, or is a mark among the properties of a paragraph's end, a row, a cell or a piece of a formula. {@link OfficeXml}
 * accepts insertions and changes of format, which need only lose their marks.
 */
final class WordChanges {
    private final Set<Element> joinedToNext = new LinkedHashSet<>();

    private WordChanges() {}

    /** Returns the formulas and frames that stay, though their author may have deleted them. */
    static List<Element> accept(Element story) {
        Set<Element> doubtful = all(story, "oMath", "txbxContent").stream()
                .filter(WordChanges::isAmidDeleted)
                .collect(Collectors.toSet());
        new WordChanges().acceptIn(story);
        return all(story, "oMath", "txbxContent").stream()
                .filter(doubtful::contains)
                .filter(WordChanges::hasContent)
                .toList();
    }

    /** LibreOffice writes an empty deletion before a deleted formula, and a frame at the end of its paragraph. */
    private static boolean isAmidDeleted(Element object) {
        return ancestor(object, "p").stream()
                .flatMap(paragraph -> children(paragraph).stream())
                .filter(child -> is(child, "del"))
                .anyMatch(deletion -> is(object, "txbxContent") || !hasContent(deletion));
    }

    private void acceptIn(Element story) {
        List<Element> holdersOfRuns = all(story, "sdt", "hyperlink", "fldSimple", "oMath", "oMathPara").stream()
                .filter(WordChanges::hasContent)
                .toList();
        removeDeletedBookmarks(story);
        all(story, "del", "moveFrom", "conflictDel", "cellDel").forEach(this::acceptDeletion);
        all(story, "cellMerge").forEach(WordChanges::acceptMerge);
        for (Element row : all(story, "tr")) {
            if (wasMovedAway(row)) remove(row);
        }
        removeThoseWithout(story, "tr", "tc");
        removeThoseWithout(story, "tbl", "tr");
        for (Element paragraph : joinedToNext) {
            // LibreOffice marks no row of a table that lies within a deleted passage.
            Element table = next(paragraph);
            if (table != null && is(table, "tbl") && !hasContent(table) && joinedToNext.containsAll(all(table, "p")))
                remove(table);
        }
        joinedToNext.forEach(WordChanges::joinToNext);
        for (Element holder : holdersOfRuns) {
            if (!hasContent(holder) && all(holder, "p").isEmpty()) remove(holder);
        }
    }

    private void acceptDeletion(Element mark) {
        Node parent = mark.getParentNode();
        if (is(parent, "trPr", "tcPr")) {
            if (is(parent, "trPr")) handDownMerges((Element) parent.getParentNode());
            remove(parent.getParentNode());
        } else if (is(parent, "ctrlPr")) {
            Node properties = parent.getParentNode();
            remove(
                    properties.getLocalName().endsWith("Pr") && isAllDeleted((Element) properties.getParentNode())
                            ? properties.getParentNode()
                            : mark);
        } else if (is(parent, "rPr") && is(parent.getParentNode(), "pPr")) {
            if (parent.getParentNode().getParentNode() instanceof Element owner && is(owner, "p"))
                joinedToNext.add(owner);
        } else {
            // In a formula the mark is inside the run.
            remove(is(parent, "r") && children(parent).size() == 1 ? parent : mark);
        }
    }

    /** Or the rest of a merged cell that began in this row would join the cell above. */
    private static void handDownMerges(Element row) {
        Element following = next(row);
        if (following == null) return;
        Map<Integer, Element> below = merges(following);
        merges(row).forEach((column, merge) -> {
            Element continued = below.get(column);
            if (continued != null && attribute(merge, "val").equals("restart"))
                continued.getParentNode().replaceChild(merge, continued);
        });
    }

    /** By their columns. */
    private static Map<Integer, Element> merges(Element row) {
        var merges = new HashMap<Integer, Element>();
        int next = 0;
        for (Element cell : children(row)) {
            if (!is(cell, "tc")) continue;
            int column = next;
            child(cell, "tcPr", "vMerge").ifPresent(merge -> merges.put(column, merge));
            next += child(cell, "tcPr", "gridSpan")
                    .map(span -> Integer.parseInt(attribute(span, "val")))
                    .orElse(1);
        }
        return merges;
    }

    private static void acceptMerge(Element mark) {
        String merge = attribute(mark, "vMerge");
        var properties = (Element) mark.getParentNode();
        child(properties, "vMerge").ifPresent(XmlTree::remove);
        if (merge.isEmpty()) return;
        Element merged = mark.getOwnerDocument().createElementNS(mark.getNamespaceURI(), "w:vMerge");
        merged.setAttributeNS(mark.getNamespaceURI(), "w:val", merge.equals("rest") ? "restart" : "continue");
        Element after = children(properties).stream()
                .filter(property -> !is(property, "cnfStyle", "tcW", "gridSpan", "hMerge"))
                .findFirst()
                .orElseThrow();
        properties.insertBefore(merged, after);
    }

    /** A row has no mark of its own for that. */
    private static boolean wasMovedAway(Element row) {
        List<Element> paragraphs = all(row, "p");
        return !paragraphs.isEmpty()
                && !hasContent(row)
                && paragraphs.stream()
                        .allMatch(paragraph ->
                                child(paragraph, "pPr", "rPr", "moveFrom").isPresent());
    }

    /** A paragraph's properties, its number among them, belong to its end, and go with that. */
    private static void joinToNext(Element paragraph) {
        Element following = next(paragraph);
        while (following != null && !is(following, "p") && all(following, "p").isEmpty()) following = next(following);
        List<Element> content =
                children(paragraph).stream().filter(child -> !is(child, "pPr")).toList();
        if (following != null && is(following, "p")) {
            Node first = child(following, "pPr").isPresent()
                    ? child(following, "pPr").orElseThrow().getNextSibling()
                    : following.getFirstChild();
            for (Element moved : content) following.insertBefore(moved, first);
            remove(paragraph);
        } else if (!hasContent(paragraph)) {
            if (following == null && mustEndItsHolder(paragraph)) {
                child(paragraph, "pPr").ifPresent(XmlTree::remove);
                return;
            }
            for (Element mark : content) {
                if (is(mark, "bookmarkStart", "bookmarkEnd"))
                    paragraph.getParentNode().insertBefore(mark, paragraph);
            }
            remove(paragraph);
        }
    }

    /** A cell, a note or a body ends with a paragraph. */
    private static boolean mustEndItsHolder(Element paragraph) {
        return ancestor(paragraph, "tc", "body", "hdr", "ftr", "footnote", "endnote", "txbxContent")
                .map(holder -> {
                    List<Element> paragraphs = all(holder, "p");
                    return paragraphs.getLast().equals(paragraph)
                            && (paragraphs.size() == 1
                                    || !ancestor(paragraphs.get(paragraphs.size() - 2), "tc")
                                            .equals(ancestor(paragraph, "tc")));
                })
                .orElse(false);
    }

    /** A bookmark's name often repeats the words that it marks. */
    private static void removeDeletedBookmarks(Element story) {
        record Open(Element start, int kept, int deleted) {}
        var open = new HashMap<String, Open>();
        int kept = 0;
        int deleted = 0;
        for (Element element : all(story, "bookmarkStart", "bookmarkEnd", "r")) {
            if (is(element, "bookmarkStart")) {
                open.put(attribute(element, "id"), new Open(element, kept, deleted));
            } else if (is(element, "bookmarkEnd")) {
                Open bookmark = open.remove(attribute(element, "id"));
                if (bookmark == null || kept > bookmark.kept || deleted == bookmark.deleted) continue;
                remove(bookmark.start);
                remove(element);
            } else if (isDeleted(element)) {
                deleted++;
            } else {
                kept++;
            }
        }
    }

    private static boolean isDeleted(Element element) {
        return ancestor(element, "del", "moveFrom").isPresent();
    }

    private static boolean isAllDeleted(Element formula) {
        return all(formula, "t").stream().allMatch(WordChanges::isDeleted);
    }

    private static void removeThoseWithout(Element story, String name, String needed) {
        for (Element element : all(story, name)) {
            if (all(element, needed).isEmpty()) remove(element);
        }
    }

    private static boolean hasContent(Element element) {
        return all(element, "r").stream().flatMap(run -> children(run).stream()).anyMatch(piece -> !is(piece, "rPr"));
    }
}
