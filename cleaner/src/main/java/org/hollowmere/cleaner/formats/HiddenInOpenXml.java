package org.hollowmere.cleaner.formats;

import static org.hollowmere.cleaner.formats.XmlTree.attribute;
import static org.hollowmere.cleaner.formats.XmlTree.child;

import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import javax.xml.stream.XMLStreamException;
import org.w3c.dom.Element;

/** Finds what is {@link Hidden} in the copy of an Office Open XML file. {@link HiddenInWord} judges a document's text. */
final class HiddenInOpenXml implements XmlWalk {
    private static final int MAX_COLUMNS = 1 << 14;
    private static final double MILLIMETRES_IN_A_POINT = 25.4 / 72;

    private final Cleaning cleaning;
    private final BitSet blankStyles = new BitSet();
    private final BitSet blankConditions = new BitSet();
    private final BitSet masksOfText = new BitSet();
    private final BitSet masksOfNumbers = new BitSet();
    private final BitSet hiddenColumns = new BitSet();
    private final BitSet filledStyles = new BitSet();
    private final BitSet partlyWhiteStrings = new BitSet();

    /** The columns that have a value, by row. A sheet lists its merged cells only at its end. */
    private final NavigableMap<Integer, BitSet> values = new TreeMap<>();

    private final Map<Integer, String> pointsByStyle = new HashMap<>();

    /** By the numbers of the shared strings that have any. */
    private final Map<Integer, Long> lineBreaks = new HashMap<>();

    /** Those with more lines than their row shows, unless they turn out to be merged with the rows below. */
    private final Set<String> overfullCells = new LinkedHashSet<>();

    /** In millimetres. Zero if the row grows with its text. */
    private double fixedHeight;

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
            case "mergeCell" -> {
                String[] corners = tag.get("ref").split(":", -1);
                askIf(coversValue(corners), Hidden.CELLS, tag.get("ref"));
                if (rowOf(corners[0]) != rowOf(corners[corners.length - 1])) overfullCells.remove(corners[0]);
            }
            case "col" -> {
                if (isHidden(tag))
                    hiddenColumns.set(tag.number("min", 1), Math.min(tag.number("max", 1), MAX_COLUMNS) + 1);
            }
            case "row" -> {
                inHiddenRow = isHidden(tag);
                fixedHeight =
                        tag.isOn("customHeight") ? Double.parseDouble("0" + tag.get("ht")) * MILLIMETRES_IN_A_POINT : 0;
                column = 0;
                row = tag.number("r", row + 1);
            }
            case "c" -> column = columnAfter(column, tag);
            case "cfRule" ->
                askIf(
                        !tag.get("dxfId").isEmpty() && blankConditions.get(tag.number("dxfId", 0)),
                        Hidden.TEXT,
                        tag.inherited("sqref"));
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
            boolean isShared = tag.name().equals("v") && tag.inherited("t").equals("s");
            long breaks = isShared ? lineBreaks.getOrDefault(Integer.valueOf(text.strip()), 0L) : breaksIn(tag, text);
            if (!tag.name().equals("f")
                    && Hidden.isCutOff(
                            breaks, pointsByStyle.getOrDefault(Integer.valueOf("0" + style), ""), fixedHeight))
                overfullCells.add(tag.inherited("r"));
            boolean partlyWhite = inWhiteRun || (isShared && partlyWhiteStrings.get(Integer.parseInt(text.strip())));
            askIf(partlyWhite && !filledStyles.get(Integer.parseInt("0" + style)), Hidden.TEXT, tag.inherited("r"));
            askIf(!style.isEmpty() && blankStyles.get(Integer.parseInt(style)), Hidden.TEXT, tag.inherited("r"));
            BitSet masks = tag.inherited("t").matches("s|str|inlineStr") ? masksOfText : masksOfNumbers;
            askIf(masks.get(Integer.parseInt("0" + style)), Hidden.TEXT, tag.inherited("r"));
        } else {
            if (inWhiteRun && tag.isWithin("si")) partlyWhiteStrings.set(strings - 1);
            if (breaksIn(tag, text) > 0 && tag.isWithin("si"))
                lineBreaks.merge(strings - 1, breaksIn(tag, text), Long::sum);
            // The number of its slide is a field, and not a run.
            askIf(tag.isWithin("notes") && tag.isWithin("r"), Hidden.NOTES, text);
        }
    }

    @Override
    public void end(Tag tag) {
        if (tag.name().equals("r")) inWhiteRun = false;
        if (!tag.name().equals("worksheet")) return;
        overfullCells.forEach(cell -> cleaning.ask(Hidden.TEXT, cell));
        overfullCells.clear();
    }

    /** Empty lines at the end hide nothing, but another run may follow a run. */
    private static long breaksIn(Tag tag, String text) {
        return (tag.isWithin("r") ? text : text.stripTrailing())
                .chars()
                .filter(sign -> sign == '\n')
                .count();
    }

    /** Only the first of merged cells is shown. */
    private boolean coversValue(String[] corners) {
        String last = corners[corners.length - 1];
        int top = rowOf(corners[0]);
        return values.subMap(top, rowOf(last) + 1).entrySet().stream().anyMatch(cells -> {
            int found = cells.getValue().nextSetBit(columnOf(corners[0]) + (cells.getKey() == top ? 1 : 0));
            return found >= 0 && found <= columnOf(last);
        });
    }

    /** From 1. A cell need not say where it is. */
    static int columnAfter(int last, Tag cell) {
        return cell.get("r").isEmpty() ? last + 1 : columnOf(cell.get("r"));
    }

    private static int rowOf(String cell) {
        return Integer.parseInt(cell.replaceAll("\\D", ""));
    }

    private static int columnOf(String cell) {
        return Math.min(
                MAX_COLUMNS,
                cell.chars().takeWhile(Character::isUpperCase).reduce(0, (sum, letter) -> 26 * sum + letter - '@'));
    }

    /** A cell looks empty if its format prints nothing, or its letters have the colour of its fill. */
    private void readCellStyles(Element styles) {
        var formats = new HashMap<String, String>();
        for (Element format : listed(styles, "numFmts"))
            formats.put(attribute(format, "numFmtId"), attribute(format, "formatCode"));
        List<Element> conditions = listed(styles, "dxfs");
        for (int i = 0; i < conditions.size(); i++) blankConditions.set(i, blanks(conditions.get(i)));
        List<String> letters = listed(styles, "fonts").stream()
                .map(font -> child(font, "color").map(HiddenInOpenXml::colour).orElse("000000"))
                .toList();
        List<String> fills = listed(styles, "fills").stream()
                .map(fill -> child(fill, "patternFill", "fgColor")
                        .map(HiddenInOpenXml::colour)
                        .orElse("FFFFFF"))
                .toList();
        List<String> sizes = listed(styles, "fonts").stream()
                .map(font ->
                        child(font, "sz").map(size -> attribute(size, "val")).orElse(""))
                .toList();
        int number = 0;
        for (Element style : listed(styles, "cellXfs")) {
            int font = Integer.parseInt("0" + attribute(style, "fontId"));
            int fill = Integer.parseInt("0" + attribute(style, "fillId"));
            String format = formats.getOrDefault(attribute(style, "numFmtId"), "General");
            String points = font < sizes.size() ? sizes.get(font) : "";
            pointsByStyle.put(number, points);
            masksOfText.set(number, masksText(format));
            masksOfNumbers.set(number, masksNumbers(format));
            filledStyles.set(number, fill < fills.size() && !fills.get(fill).equalsIgnoreCase("FFFFFF"));
            blankStyles.set(
                    number++,
                    format.matches("[;\" ]+")
                            || points.matches("[0-2](\\.\\d+)?")
                            || (font < letters.size()
                                    && fill < fills.size()
                                    && Colours.blend(letters.get(font), fills.get(fill))));
        }
    }

    /** Whether a conditional format does so. */
    private static boolean blanks(Element format) {
        String code =
                child(format, "numFmt").map(own -> attribute(own, "formatCode")).orElse("General");
        return masksText(code)
                || masksNumbers(code)
                || Colours.blend(
                        child(format, "font", "color")
                                .map(HiddenInOpenXml::colour)
                                .orElse(Colours.BLACK),
                        child(format, "fill", "patternFill", "bgColor")
                                .map(HiddenInOpenXml::colour)
                                .orElse(Colours.WHITE));
    }

    /** A format's fourth section is for text, which an @ stands for. */
    private static boolean masksText(String format) {
        String[] sections = sectionsOf(format);
        return sections.length > 3 && !sections[3].matches("(?i).*(@|general).*");
    }

    private static boolean masksNumbers(String format) {
        return !format.isEmpty()
                && !format.contains("TRUE")
                && !sectionsOf(format)[0].matches("(?i).*([0#?@dmyhs]|general).*");
    }

    /** Without what they print whatever the value is. */
    private static String[] sectionsOf(String format) {
        return format.replaceAll("\"[^\"]*\"|[\\\\_*].|\\[(?![hms]+])[^]]*]", "")
                .split(";", -1);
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

    /** Also a column that is narrower than a digit, and a row of under three points. */
    private static boolean isHidden(Tag tag) {
        return tag.isOn("hidden")
                || tag.get("width").matches("0(\\.\\d+)?")
                || tag.get("ht").matches("[0-2](\\.\\d+)?");
    }

    private static boolean anyPositive(Tag tag, String... edges) {
        return Stream.of(edges).anyMatch(edge -> tag.get(edge).matches("[0.]*[1-9].*"));
    }

    private void askIf(boolean found, Hidden kind, String example) {
        if (found) cleaning.ask(kind, example);
    }
}
