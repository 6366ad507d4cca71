package org.hollowmere.newsroom.attachment.cleaning;

import static org.hollowmere.newsroom.attachment.cleaning.XmlTree.attribute;
import static org.hollowmere.newsroom.attachment.cleaning.XmlTree.child;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import javax.xml.stream.XMLStreamException;
import org.w3c.dom.Element;

/** Finds what is {@link Hidden} in the copy of an Office Open XML file. {@link HiddenInWord} judges a document's text. */
final class HiddenInOpenXml implements XmlWalk {
    private static final int MAX_COLUMNS = 1 << 14;

    private final Cleaning cleaning;
    private final BitSet blankStyles = new BitSet();
    private final BitSet hiddenColumns = new BitSet();
    private final BitSet filledStyles = new BitSet();
    private final BitSet partlyWhiteStrings = new BitSet();

    /** The columns that have a value, by row. A sheet lists its merged cells only at its end. */
    private final NavigableMap<Integer, BitSet> values = new TreeMap<>();

    private int strings;
    private int row;
    private boolean inWhiteRun;
    private boolean inHiddenRow;
    private int column;

    private HiddenInOpenXml(Cleaning cleaning) {
        this.cleaning = cleaning;
    }

    static void find(Map<String, byte[]> copy, Cleaning cleaning) throws IOException, XMLStreamException {
        var search = new HiddenInOpenXml(cleaning);
        byte[] styles = copy.get("xl/styles.xml");
        if (styles != null) search.readCellStyles(XmlTree.parse(styles));
        var word = new HiddenInWord(copy, cleaning);
        for (var part : copy.entrySet()) {
            if (part.getKey().matches("(.*/)?(embeddings|pivotCache)/.*")) cleaning.ask(Hidden.DATA, "");
            if (part.getKey().endsWith(".xml")) search.walk(part.getValue());
            if (WordStories.includes(part.getKey())) word.search(XmlTree.parse(part.getValue()));
        }
    }

    @Override
    public void start(Tag tag) {
        switch (tag.name()) {
            case "sheet" -> askIf(tag.get("state").matches("hidden|veryHidden"), Hidden.SHEETS, tag.get("name"));
            case "scenario" -> cleaning.ask(Hidden.SHEETS, tag.get("name"));
            case "worksheet" -> {
                hiddenColumns.clear();
                values.clear();
                row = 0;
            }
            case "si" -> strings++;
            case "color" ->
                inWhiteRun |= tag.isBelow("rPr", "r")
                        && (tag.get("rgb") + tag.get("theme") + tag.get("tint")).matches("(?i)(..)?F{6}|0");
            case "mergeCell" -> askIf(coversValue(tag.get("ref").split(":", -1)), Hidden.CELLS, tag.get("ref"));
            case "col" -> {
                if (isHidden(tag, "width"))
                    hiddenColumns.set(tag.number("min", 1), Math.min(tag.number("max", 1), MAX_COLUMNS) + 1);
            }
            case "row" -> {
                inHiddenRow = isHidden(tag, "ht");
                column = 0;
                row = tag.number("r", row + 1);
            }
            case "c" -> column = tag.get("r").isEmpty() ? column + 1 : columnOf(tag.get("r"));
            case "sld" -> askIf(tag.get("show").matches("0|false"), Hidden.SLIDES, "");
            case "cNvPr", "docPr" -> askIf(tag.isOn("hidden"), Hidden.SHAPES, "");
            case "shape", "rect" -> askIf(tag.get("style").contains("visibility:hidden"), Hidden.SHAPES, "");
            case "ln" ->
                askIf(
                        tag.isBelow("spPr")
                                && !tag.isWithin("sldLayout")
                                && !tag.isWithin("sldMaster")
                                && !tag.isWithin("theme")
                                && length(tag.get("w")) / OpenXmlShapes.UNITS_IN_A_MILLIMETRE
                                        >= Hidden.MARKER_MILLIMETRES,
                        Hidden.OVERLAID,
                        "");
            case "srgbClr", "schemeClr", "prstClr" ->
                askIf(
                        tag.get("val").matches("000000|tx1|dk1|black")
                                && (tag.isBelow("solidFill", "spPr", "sp") || tag.isBelow("solidFill", "spPr", "wsp"))
                                && !tag.isWithin("sldLayout")
                                && !tag.isWithin("sldMaster"),
                        Hidden.COVERED,
                        "");
            case "srcRect" -> askIf(anyPositive(tag, "l", "t", "r", "b"), Hidden.CROPPED, "");
            case "imagedata" ->
                askIf(anyPositive(tag, "cropleft", "croptop", "cropright", "cropbottom"), Hidden.CROPPED, "");
            default -> {}
        }
    }

    @Override
    public void text(Tag tag, String text) {
        if (tag.isWithin("c") && tag.isWithin("sheetData")) {
            askIf(inHiddenRow || hiddenColumns.get(column), Hidden.CELLS, tag.inherited("r"));
            values.computeIfAbsent(row, _ -> new BitSet()).set(column);
            String style = tag.inherited("s");
            boolean partlyWhite = inWhiteRun
                    || (tag.name().equals("v")
                            && tag.inherited("t").equals("s")
                            && partlyWhiteStrings.get(Integer.parseInt(text.strip())));
            askIf(partlyWhite && !filledStyles.get(Integer.parseInt("0" + style)), Hidden.TEXT, tag.inherited("r"));
            askIf(!style.isEmpty() && blankStyles.get(Integer.parseInt(style)), Hidden.TEXT, tag.inherited("r"));
        } else {
            if (inWhiteRun && tag.isWithin("si")) partlyWhiteStrings.set(strings - 1);
            // The number of its slide is a field, and not a run.
            askIf(tag.isWithin("notes") && tag.isWithin("r"), Hidden.NOTES, text);
        }
    }

    @Override
    public void end(Tag tag) {
        if (tag.name().equals("r")) inWhiteRun = false;
    }

    /** Only the first of merged cells is shown. */
    private boolean coversValue(String[] corners) {
        String last = corners[corners.length - 1];
        int top = Integer.parseInt(corners[0].replaceAll("\\D", ""));
        return values.subMap(top, Integer.parseInt(last.replaceAll("\\D", "")) + 1).entrySet().stream()
                .anyMatch(cells -> {
                    int found = cells.getValue().nextSetBit(columnOf(corners[0]) + (cells.getKey() == top ? 1 : 0));
                    return found >= 0 && found <= columnOf(last);
                });
    }

    private static int columnOf(String cell) {
        return Math.min(
                MAX_COLUMNS,
                cell.chars().takeWhile(Character::isUpperCase).reduce(0, (sum, letter) -> 26 * sum + letter - '@'));
    }

    /** A cell looks empty if its format prints nothing, or its letters have the colour of its fill. */
    private void readCellStyles(Element styles) {
        List<String> blankFormats = listed(styles, "numFmts").stream()
                .filter(format -> attribute(format, "formatCode").matches("[;\" ]+"))
                .map(format -> attribute(format, "numFmtId"))
                .toList();
        List<String> letters = listed(styles, "fonts").stream()
                .map(font -> child(font, "color").map(HiddenInOpenXml::colour).orElse("000000"))
                .toList();
        List<String> fills = listed(styles, "fills").stream()
                .map(fill -> child(fill, "patternFill", "fgColor")
                        .map(HiddenInOpenXml::colour)
                        .orElse("FFFFFF"))
                .toList();
        List<Boolean> tiny = listed(styles, "fonts").stream()
                .map(font -> child(font, "sz")
                        .filter(size -> attribute(size, "val").matches("[0-2](\\.\\d+)?"))
                        .isPresent())
                .toList();
        int number = 0;
        for (Element style : listed(styles, "cellXfs")) {
            int font = Integer.parseInt("0" + attribute(style, "fontId"));
            int fill = Integer.parseInt("0" + attribute(style, "fillId"));
            filledStyles.set(number, fill < fills.size() && !fills.get(fill).equalsIgnoreCase("FFFFFF"));
            blankStyles.set(
                    number++,
                    blankFormats.contains(attribute(style, "numFmtId"))
                            || (font < tiny.size() && tiny.get(font))
                            || (font < letters.size()
                                    && fill < fills.size()
                                    && Colours.blend(letters.get(font), fills.get(fill))));
        }
    }

    private static String colour(Element colour) {
        String rgb = attribute(colour, "rgb");
        String named =
                attribute(colour, "theme") + "/" + attribute(colour, "indexed") + "/" + attribute(colour, "tint");
        if (!rgb.isEmpty()) return rgb.substring(Math.max(0, rgb.length() - 6));
        return switch (named) {
            case "0//", "/1/", "/9/" -> "FFFFFF";
            case "1//", "/0/", "/8/" -> "000000";
            default -> named;
        };
    }

    private static List<Element> listed(Element styles, String list) {
        return child(styles, list).map(XmlTree::children).orElse(List.of());
    }

    static double length(String units) {
        return units.matches("-?\\d+") ? Double.parseDouble(units) : 0;
    }

    private static boolean isHidden(Tag tag, String size) {
        return tag.isOn("hidden") || tag.get(size).equals("0");
    }

    private static boolean anyPositive(Tag tag, String... edges) {
        return Stream.of(edges).anyMatch(edge -> tag.get(edge).matches("[0.]*[1-9].*"));
    }

    private void askIf(boolean found, Hidden kind, String example) {
        if (found) cleaning.ask(kind, example);
    }
}
