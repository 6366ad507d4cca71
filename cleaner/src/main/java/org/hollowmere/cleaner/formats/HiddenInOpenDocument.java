package org.hollowmere.cleaner.formats;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import javax.xml.stream.XMLStreamException;

/** Finds what is {@link Hidden} in the copy of an OpenDocument file. */
final class HiddenInOpenDocument implements XmlWalk {
    private static final int MAX_STYLES = 20;
    private static final Pattern POSITIVE_LENGTH = Pattern.compile("[(, ][0.]*[1-9]");

    private static final Pattern SPACES = Pattern.compile("\\s");
    private static final Pattern TINY = Pattern.compile("[0-2](\\.\\d+)?pt");

    // What an element hands down to its content. No attribute's name has a space.
    private static final String HIDDEN_AS = "hidden as";
    private static final String LETTERS = "colour of letters";
    private static final String POINTS = "size of letters";
    private static final String BEHIND = "colour behind";

    private final Cleaning cleaning;
    private final OpenDocumentHeaders headers;
    private final OpenDocumentShapes shapes;

    /** All the attributes of each style and of its properties. */
    private final Map<String, Map<String, String>> styles = new HashMap<>();

    private final Set<String> hiddenLayers = new HashSet<>();

    /** By the number of the first that each describes. */
    private final NavigableMap<Integer, Tag> columns = new TreeMap<>();

    private Map<String, String> openStyle = new HashMap<>();
    private int column;
    private int lineInCell;

    /** In millimetres. Zero if the row grows with its text. */
    private double fixedHeight;

    private final StringBuilder cellText = new StringBuilder();

    private HiddenInOpenDocument(Cleaning cleaning) {
        headers = new OpenDocumentHeaders(this::property);
        this.cleaning = cleaning;
        shapes = new OpenDocumentShapes(this::property, cleaning);
    }

    static void find(Map<String, byte[]> copy, String pageCount, Cleaning cleaning) throws XMLStreamException {
        var search = new HiddenInOpenDocument(cleaning);
        for (String name : List.of("styles.xml", "content.xml")) {
            byte[] part = copy.get(name);
            if (part != null) search.walk(part);
        }
        search.headers.askAboutUnshown(pageCount, cleaning);
        // A chart or a formula shows all that it has.
        XmlWalk embedded = tag -> {
            if (tag.name().matches("spreadsheet|text|presentation|drawing") && tag.isBelow("body")) {
                cleaning.ask(Hidden.DATA, "");
            }
        };
        for (var part : copy.entrySet()) {
            if (part.getKey().endsWith("/content.xml")) embedded.walk(part.getValue());
        }
    }

    @Override
    public void start(Tag tag) {
        if (tag.isWithin("style")) {
            if (tag.name().equals("style")) {
                openStyle = new HashMap<>();
                styles.put(tag.get("name"), openStyle);
            }
            if (tag.name().equals("map") && blanks(tag.get("apply-style-name")))
                cleaning.ask(Hidden.TEXT, tag.get("base-cell-address"));
            // That of letters has the same local name as that of a fill.
            if (tag.name().equals("text-properties")) tag.attributes().remove("opacity");
            openStyle.putAll(tag.attributes());
            return;
        }
        String style = tag.get("style-name");
        switch (tag.name()) {
            case "layer" -> {
                if (tag.get("display").matches("none|printer")) hiddenLayers.add(tag.get("name"));
            }
            case "table" -> {
                columns.clear();
                column = 0;
            }
            case "table-column" -> {
                hideIf(isCollapsed(tag), tag, Hidden.CELLS);
                columns.put(column, tag);
                column += tag.number("number-columns-repeated", 1);
            }
            case "table-row" -> {
                column = 0;
                fixedHeight = tag.isWithin("spreadsheet")
                                && property(style, "use-optimal-row-height").equals("false")
                        ? shapes.sizeOf(tag)
                        : 0;
                hideIf(isCollapsed(tag), tag, Hidden.CELLS);
            }
            case "table-cell", "covered-table-cell" -> style = startCell(tag);
            case "notes" -> hideIf(tag.isWithin("page"), tag, Hidden.NOTES);
            case "hidden-text" -> cleaning.ask(Hidden.TEXT, tag.get("string-value"));
            case "data-pilot-member" -> {
                if (tag.get("display").equals("false")
                        || tag.get("show-details").equals("false")) cleaning.ask(Hidden.DATA, tag.get("name"));
            }
            case "option", "item" -> {
                boolean chosen =
                        tag.isOn("current-selected") || tag.get("label").equals(tag.inherited("current-value"));
                if (tag.isWithin("forms") && !chosen) cleaning.ask(Hidden.TEXT, tag.get("label"));
            }
            case "hidden-paragraph" -> cleaning.ask(Hidden.TEXT, "");
            case "section" -> hideIf(tag.get("display").matches("none|condition"), tag, Hidden.TEXT);
            case "variable-set", "user-field-get" -> {
                if (tag.get("display").equals("none")) cleaning.ask(Hidden.TEXT, tag.get("name"));
            }
            default -> {
                boolean shape = tag.attributes().containsKey("layer")
                        || tag.attributes().containsKey("z-index");
                if (hiddenLayers.contains(tag.get("layer"))
                        || (shape && tag.get("display").matches("none|printer"))) {
                    cleaning.ask(Hidden.SHAPES, "");
                }
            }
        }
        shapes.start(tag);
        headers.start(tag);
        if (!style.isEmpty()) applyStyle(tag, style);
    }

    @Override
    public void text(Tag tag, String text) {
        if (tag.isWithin("table-cell")) cellText.append(text);
        if (Hidden.isCutOff(lineInCell, tag.inherited(POINTS), fixedHeight)
                && tag.isWithin("table-cell")
                && tag.inherited("number-rows-spanned").matches("|1")) cleaning.ask(Hidden.TEXT, cellText.toString());
        headers.text(tag, text);
        String hidden = tag.inherited(HIDDEN_AS);
        String behind = tag.inherited(BEHIND);
        shapes.text(tag, text, behind.startsWith("#") ? "" : tag.inherited(LETTERS));
        if (!hidden.isEmpty()) {
            if (!tag.name().equals("page-number")) cleaning.ask(Hidden.valueOf(hidden), text);
        } else if (Colours.blend(tag.inherited(LETTERS), behind.isEmpty() ? Colours.WHITE : behind)) {
            cleaning.ask(Hidden.TEXT, text);
        }
    }

    /** A cell's format may print nothing of its value, or something else in its place. */
    @Override
    public void end(Tag tag) {
        shapes.end(tag);
        if (tag.name().equals("p") && tag.isBelow("table-cell")) lineInCell++;
        if (!tag.name().equals("table-cell")) return;
        String value = tag.get("value") + tag.get("string-value") + tag.get("date-value");
        if (value.isBlank() || value.equals("0")) return;
        boolean masked = cellText.isEmpty()
                || !withoutSpaces(cellText.toString()).contains(withoutSpaces(tag.get("string-value")))
                || (!tag.get("value").matches("|1") && cellText.codePoints().noneMatch(Character::isDigit));
        if (masked) cleaning.ask(Hidden.TEXT, value);
    }

    private static String withoutSpaces(String text) {
        return SPACES.matcher(text).replaceAll("");
    }

    /** Returns its style. */
    private String startCell(Tag cell) {
        Map.Entry<Integer, Tag> own = columns.floorEntry(column);
        column += cell.number("number-columns-repeated", 1);
        cellText.setLength(0);
        lineInCell = 0;
        hideIf(
                cell.name().startsWith("covered")
                        || (own != null && !own.getValue().get(HIDDEN_AS).isEmpty()),
                cell,
                Hidden.CELLS);
        return own == null || !cell.get("style-name").isEmpty()
                ? cell.get("style-name")
                : own.getValue().get("default-cell-style-name");
    }

    private void applyStyle(Tag tag, String style) {
        String display = property(style, "display");
        if (tag.name().equals("table") && display.equals("false")) cleaning.ask(Hidden.SHEETS, tag.get("name"));
        hideIf(display.equals("none") || display.equals("condition"), tag, Hidden.TEXT);
        if (tag.name().equals("page") && property(style, "visibility").equals("hidden"))
            cleaning.ask(Hidden.SLIDES, "");
        if (POSITIVE_LENGTH.matcher(property(style, "clip")).find()) cleaning.ask(Hidden.CROPPED, "");
        hideIf(property(style, "cell-protect").equals("hidden-and-protected"), tag, Hidden.CELLS);
        String size = property(style, "font-size");
        if (size.endsWith("pt")) tag.attributes().put(POINTS, size.replace("pt", ""));
        hideIf(TINY.matcher(size).matches(), tag, Hidden.TEXT);
        if (property(style, "fill-color").equals("#000000")
                && property(style, "fill").matches("solid|")
                && !tag.get("width").isEmpty()
                && !tag.isWithin("master-page")) {
            cleaning.ask(Hidden.COVERED, "");
        }
        String letters = property(style, "use-window-font-color").equals("true") ? "auto" : property(style, "color");
        if (!letters.isEmpty()) tag.attributes().put(LETTERS, letters);
        String behind = property(style, "background-color");
        if (!behind.startsWith("#") && !tag.get("width").isEmpty() && !tag.isWithin("page"))
            behind = shapes.fillOf(style);
        if (behind.startsWith("#")) tag.attributes().put(BEHIND, behind);
        // Any other shape or picture may lie behind a shape. Behind a document's frame there is mostly the page.
        else if ((!tag.get("width").isEmpty()
                        && (tag.isWithin("page")
                                || tag.isWithin("master-page")
                                || !tag.name().equals("frame")))
                || tag.name().endsWith("page")) tag.attributes().put(BEHIND, "unknown");
    }

    private String property(String style, String name) {
        Map<String, String> own = styles.get(style);
        for (int step = 0; own != null && step < MAX_STYLES; step++) {
            String value = own.get(name);
            if (value != null) return value;
            own = styles.get(own.getOrDefault("parent-style-name", ""));
        }
        return "";
    }

    /** Whether a conditional format's letters have the colour of their ground. */
    private boolean blanks(String style) {
        String behind = property(style, "background-color");
        return Colours.blend(property(style, "color"), behind.startsWith("#") ? behind : Colours.WHITE);
    }

    /** Also if it has been dragged down to a millimetre. */
    private boolean isCollapsed(Tag rowOrColumn) {
        double size = shapes.sizeOf(rowOrColumn);
        return rowOrColumn.get("visibility").equals("collapse")
                || rowOrColumn.get("visibility").equals("filter")
                || (size > 0 && size <= 1);
    }

    private static void hideIf(boolean hidden, Tag tag, Hidden kind) {
        if (hidden) tag.attributes().put(HIDDEN_AS, kind.name());
    }
}
