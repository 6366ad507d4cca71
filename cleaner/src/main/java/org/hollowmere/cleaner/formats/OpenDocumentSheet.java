package org.hollowmere.cleaner.formats;

import java.awt.geom.Rectangle2D;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.hollowmere.cleaner.formats.XmlWalk.Tag;

/** Reads the table of an OpenDocument file that is being walked as a {@link Sheet}. */
final class OpenDocumentSheet {
    /** A row may say that it is repeated a million times. */
    private static final int MAX_REPEATS = 1_000;

    private final ToDoubleFunction<Tag> sizeOf;
    private final List<Rectangle2D> covers = new ArrayList<>();
    private Sheet sheet = new Sheet();

    // The open cell stands for those from the first to before the next.
    private int row;
    private int nextRow;
    private int column;
    private int nextColumn;

    OpenDocumentSheet(ToDoubleFunction<Tag> sizeOf) {
        this.sizeOf = sizeOf;
    }

    void start(Tag tag) {
        switch (tag.name()) {
            case "table" -> {
                sheet = new Sheet();
                covers.clear();
                nextRow = nextColumn = 0;
            }
            case "table-row" -> {
                row = nextRow;
                nextRow += tag.number("number-rows-repeated", 1);
                nextColumn = 0;
                setSize(sheet.rows, row, nextRow, tag);
            }
            case "table-column", "table-cell", "covered-table-cell" -> {
                column = nextColumn;
                nextColumn += tag.number("number-columns-repeated", 1);
                if (tag.name().equals("table-column")) setSize(sheet.columns, column, nextColumn, tag);
            }
            default -> {}
        }
    }

    /** The words of merged cells may be in any of them. */
    void onText(Tag tag) {
        int rows = Math.max(nextRow - row, spanned(tag, "rows"));
        int columns = Math.max(nextColumn - column, spanned(tag, "columns"));
        for (int i = 0; i < Math.min(rows, MAX_REPEATS); i++) sheet.addValues(row + i, column, columns);
    }

    /** The place of one that is in a cell is counted from that cell's corner. */
    void addCover(Rectangle2D place, boolean isInCell) {
        covers.add(new Rectangle2D.Double(
                place.getX() + (isInCell ? Math.copySign(sheet.columns.startOf(column), place.getCenterX()) : 0),
                place.getY() + (isInCell ? sheet.rows.startOf(row) : 0),
                place.getWidth(),
                place.getHeight()));
    }

    boolean hasCoveredValue() {
        return covers.stream().anyMatch(sheet::hasValueUnder);
    }

    private static int spanned(Tag tag, String what) {
        return Math.max(1, Integer.parseInt("0" + tag.inherited("number-" + what + "-spanned")));
    }

    private void setSize(Sheet.Axis axis, int first, int next, Tag tag) {
        double size = sizeOf.applyAsDouble(tag);
        if (tag.get("visibility").matches("collapse|filter")) axis.setSize(first, next - first, 0);
        else if (size > 0) axis.setSize(first, next - first, size);
    }
}
