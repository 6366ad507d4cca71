package org.hollowmere.cleaner.formats;

import static org.hollowmere.cleaner.formats.XmlTree.child;

import java.awt.geom.Point2D;
import java.awt.geom.Rectangle2D;
import org.w3c.dom.Element;

/** Reads a worksheet of Office Open XML as a {@link Sheet}. */
final class OpenXmlSheet implements XmlWalk {
    /** A column's width is counted in digits, of seven pixels in the usual fonts. */
    private static final double DIGIT_MILLIMETRES = 7 * 25.4 / 96;

    private static final double POINT_MILLIMETRES = 25.4 / 72;

    private final Sheet sheet = new Sheet();
    private int row;
    private int column;

    @Override
    public void start(Tag tag) {
        switch (tag.name()) {
            case "sheetFormatPr" -> {
                sheet.rows.setUsual(size(tag, "defaultRowHeight") * POINT_MILLIMETRES);
                sheet.columns.setUsual(size(tag, "defaultColWidth") * DIGIT_MILLIMETRES);
            }
            case "col" -> {
                int first = tag.number("min", 1) - 1;
                if (hasSize(tag, "width"))
                    sheet.columns.setSize(first, tag.number("max", 1) - first, size(tag, "width") * DIGIT_MILLIMETRES);
            }
            case "row" -> {
                row = tag.number("r", row + 1);
                column = 0;
                if (hasSize(tag, "ht")) sheet.rows.setSize(row - 1, 1, size(tag, "ht") * POINT_MILLIMETRES);
            }
            case "c" -> column = HiddenInOpenXml.columnAfter(column, tag);
            default -> {}
        }
    }

    @Override
    public void text(Tag tag, String text) {
        if (tag.isWithin("c")) sheet.addValues(row - 1, Math.max(0, column - 1), 1);
    }

    /** A drawing's anchor has two corners, or one and a size. */
    boolean hasValueUnder(Element anchor) {
        Rectangle2D place = OpenXmlShapes.rectangle(anchor, "pos", "ext");
        child(anchor, "from").map(this::corner).ifPresent(from -> {
            place.setRect(from.getX(), from.getY(), place.getWidth(), place.getHeight());
            child(anchor, "to").ifPresent(to -> place.setFrameFromDiagonal(from, corner(to)));
        });
        return sheet.hasValueUnder(place);
    }

    private Point2D corner(Element cell) {
        return new Point2D.Double(along(sheet.columns, cell, "col"), along(sheet.rows, cell, "row"));
    }

    private static double along(Sheet.Axis axis, Element cell, String name) {
        return axis.startOf((int) number(cell, name))
                + number(cell, name + "Off") / OpenXmlShapes.UNITS_IN_A_MILLIMETRE;
    }

    private static double number(Element cell, String name) {
        return HiddenInOpenXml.length(
                child(cell, name).map(Element::getTextContent).orElse("").strip());
    }

    private static boolean hasSize(Tag tag, String name) {
        return tag.isOn("hidden") || !tag.get(name).isEmpty();
    }

    private static double size(Tag tag, String name) {
        return tag.isOn("hidden") || !tag.get(name).matches("\\d+(\\.\\d+)?") ? 0 : Double.parseDouble(tag.get(name));
    }
}
