package org.hollowmere.cleaner.formats;

import static org.hollowmere.cleaner.formats.XmlTree.all;
import static org.hollowmere.cleaner.formats.XmlTree.ancestor;
import static org.hollowmere.cleaner.formats.XmlTree.attribute;
import static org.hollowmere.cleaner.formats.XmlTree.children;
import static org.hollowmere.cleaner.formats.XmlTree.is;
import static org.hollowmere.cleaner.formats.XmlTree.remove;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.w3c.dom.Element;

/** Accepts LibreOffice's deletions of rows. Such a row stays in its table, with nothing but the marks of its cells' deletions. */
final class OpenDocumentRows {
    private static final String SPAN = "number-rows-spanned";

    private OpenDocumentRows() {}

    static byte[] accept(byte[] part, Set<String> trackedStyles, Cleaning cleaning) throws IOException {
        if (trackedStyles.isEmpty()) return part;
        Element root = XmlTree.parse(part);
        var deleted = new DeletedRows(cleaning);
        for (Element table : all(root, "table")) {
            var rows = new ArrayList<>(all(table, "table-row"));
            rows.removeIf(row -> !ancestor(row, "table").orElseThrow().equals(table));
            for (int i = rows.size() - 1; i >= 0; i--) {
                if (!isDeleted(rows.get(i), trackedStyles)) continue;
                shortenSpans(rows, i);
                remove(rows.remove(i));
                deleted.add(i + 1);
            }
            if (rows.isEmpty()) remove(table);
        }
        if (deleted.isEmpty()) return part;
        for (Element cell : all(root, "table-cell")) {
            deleted.onFrozen(attribute(cell, "formula"), cell.getTextContent());
            cell.removeAttributeNS(cell.getNamespaceURI(), "formula");
        }
        for (Element chart : all(root, "object")) {
            if (!attribute(chart, "notify-on-update-of-ranges").isEmpty()) cleaning.ask(Hidden.STALE_SUMS, "");
        }
        return XmlTree.write(root);
    }

    private static boolean isDeleted(Element row, Set<String> trackedStyles) {
        return trackedStyles.contains(attribute(row, "style-name"))
                && row.getTextContent().isBlank()
                && all(row, "change-start").isEmpty()
                && !all(row, "change").isEmpty();
    }

    /** Of the merged cells that reach into that row. One that begins there is handed down to the next. */
    private static void shortenSpans(List<Element> rows, int deleted) {
        for (int row = 0; row <= deleted; row++) {
            List<Element> cells = children(rows.get(row));
            for (Element cell : cells) {
                int span = Integer.parseInt("0" + attribute(cell, SPAN));
                if (span < 2 || row + span <= deleted) continue;
                cell.getAttributeNodeNS(cell.getNamespaceURI(), SPAN).setValue(Integer.toString(span - 1));
                if (row < deleted) continue;
                Element covered = children(rows.get(row + 1)).get(cells.indexOf(cell));
                if (!is(covered, "covered-table-cell")) throw new HeldBack(Verdict.UNKNOWN_PART, SPAN);
                rows.get(row + 1).replaceChild(cell, covered);
            }
        }
    }
}
