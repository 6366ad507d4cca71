package org.hollowmere.cleaner.formats;

import java.awt.geom.AffineTransform;
import java.awt.geom.Rectangle2D;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.hollowmere.cleaner.formats.XmlWalk.Tag;
import org.jspecify.annotations.Nullable;

/** Finds what shapes and pictures hide, or where they are hidden, as {@link HiddenInOpenDocument} walks a file. */
final class OpenDocumentShapes {
    private static final Pattern LENGTH = Pattern.compile("(-?\\d*\\.?\\d+)(cm|in|pt|mm)");
    private static final Pattern TURN =
            Pattern.compile("rotate ?\\((-?\\d+(?:\\.\\d+)?(?:E-\\d+)?)\\) translate ?\\((\\S{1,30}) (\\S{1,30})\\)");
    private static final Pattern SEE_THROUGH = Pattern.compile("[0-7]?\\d(\\.\\d+)?%");

    private static final String OUTLINE = "kind of outline";

    /** From a style and a property's name. */
    private final BinaryOperator<String> property;

    private final Cleaning cleaning;
    private final Map<String, Rectangle2D> pages = new HashMap<>();
    private final Map<String, Master> masters = new HashMap<>();

    /** For each master of a slide, whether any slide shows its shapes. */
    private final IdentityHashMap<Master, Boolean> shown = new IdentityHashMap<>();

    private final List<Slide.Words> words = new ArrayList<>();
    private final OpenDocumentSheet grid = new OpenDocumentSheet(this::sizeOf);
    private @Nullable Master master;
    private @Nullable Slide slide;

    /** How many elements are open, from the outermost shape on. */
    private int depth;

    private boolean isPicture;
    private boolean isObject;

    private record Master(Rectangle2D page, String background, List<Slide.Shape> shapes) {}

    OpenDocumentShapes(BinaryOperator<String> property, Cleaning cleaning) {
        this.property = property;
        this.cleaning = cleaning;
    }

    void start(Tag tag) {
        if (depth == 0) grid.start(tag);
        switch (tag.name()) {
            case "page-layout-properties" ->
                pages.put(
                        tag.inherited("name"),
                        new Rectangle2D.Double(
                                0, 0, millimetres(tag.get("page-width")), millimetres(tag.get("page-height"))));
            case "master-page" -> {
                master = new Master(
                        pages.getOrDefault(tag.get("page-layout-name"), new Rectangle2D.Double()),
                        backgroundOf(tag, Colours.WHITE),
                        new ArrayList<>());
                masters.put(tag.get("name"), master);
            }
            case "page" -> {
                master = masters.getOrDefault(
                        tag.get("master-page-name"),
                        new Master(new Rectangle2D.Double(), Colours.WHITE, new ArrayList<>()));
                boolean showsMaster = !property.apply(tag.get("style-name"), "background-objects-visible")
                        .equals("false");
                shown.merge(master, showsMaster, Boolean::logicalOr);
                slide = new Slide(
                        master.page,
                        backgroundOf(tag, master.background),
                        showsMaster ? master.shapes : List.of(),
                        cleaning);
            }
            case "image" -> isPicture = depth > 0;
            case "enhanced-geometry" -> {
                if (tag.parent() != null) tag.parent().attributes().put(OUTLINE, tag.get("type"));
            }
            // The picture that follows one is only its preview.
            case "table", "object" -> isObject = depth > 0;
            default -> {}
        }
        String style = tag.get("style-name");
        if (millimetres(property.apply(style, "stroke-width")) >= Hidden.MARKER_MILLIMETRES
                && tag.isWithin("body")
                && !property.apply(style, "stroke").equals("none")) cleaning.ask(Hidden.OVERLAID, "");
        if (depth > 0 || (!tag.get("width").isEmpty() && !tag.isWithin("notes"))) depth++;
    }

    void text(Tag tag, String text, String colour) {
        if (depth == 0) grid.onText(tag);
        // The cells of a table have fills of their own.
        if (depth > 0) words.add(new Slide.Words(text, tag.isWithin("table") ? "" : colour));
    }

    void end(Tag tag) {
        if (tag.name().equals("body")) {
            shown.forEach((own, isShown) -> {
                if (!isShown) own.shapes.forEach(shape -> shape.askAbout(Hidden.SHAPES, cleaning));
            });
        }
        if (tag.isBelow("spreadsheet") && grid.hasCoveredValue()) cleaning.ask(Hidden.OVERLAID, "");
        if (depth == 0 || --depth > 0) return;
        var shape = new Slide.Shape(placeOf(tag), fillOf(tag), isPicture || isObject, List.copyOf(words));
        words.clear();
        isPicture = isObject = false;
        if (master != null && tag.isWithin("master-page")) {
            boolean isPlaceholder = !tag.get("class").isEmpty();
            if (!isPlaceholder) master.shapes.add(shape);
        } else if (slide != null && tag.isWithin("page")) {
            slide.addInFront(shape);
        } else if (tag.isWithin("body")
                && isInFront(tag)
                && (shape.isPicture() || !shape.fill().isEmpty())) {
            if (tag.isWithin("spreadsheet") ? isPatch(tag, shape) : hasTextUnder(tag))
                cleaning.ask(Hidden.OVERLAID, "");
            else grid.addCover(shape.place(), tag.isWithin("table-row"));
        }
    }

    /** A row's height or a column's width, in millimetres. Zero if it is not given. */
    double sizeOf(Tag rowOrColumn) {
        return millimetres(property.apply(
                rowOrColumn.get("style-name"), rowOrColumn.name().equals("table-row") ? "row-height" : "column-width"));
    }

    /** One of {@link Colours}, or empty if what is behind shows through. */
    String fillOf(String style) {
        if (SEE_THROUGH.matcher(property.apply(style, "opacity")).matches()) return "";
        return switch (property.apply(style, "fill")) {
            case "none" -> "";
            case "", "solid" -> property.apply(style, "fill-color");
            default -> Colours.MANY;
        };
    }

    private String fillOf(Tag shape) {
        if (isObject) return "";
        String style = shape.get("style-name");
        boolean hasDefaultFill = shape.name().matches("rect|ellipse|circle|polygon|custom-shape")
                && (property.apply(style, "fill") + property.apply(style, "fill-color")).matches("solid|");
        return isPicture || hasDefaultFill ? Colours.MANY : fillOf(style);
    }

    private String backgroundOf(Tag page, String otherwise) {
        String style = page.get("style-name");
        return property.apply(style, "fill").isEmpty() || fillOf(style).isEmpty() ? otherwise : fillOf(style);
    }

    private boolean isInFront(Tag tag) {
        return !property.apply(tag.get("style-name"), "run-through").equals("background")
                && !tag.isOn("table-background");
    }

    /** That is known only once the page is laid out, so it is taken to, unless the text keeps clear of it. */
    private boolean hasTextUnder(Tag tag) {
        String wrap = property.apply(tag.get("style-name"), "wrap");
        boolean runsThrough = wrap.isEmpty() ? !tag.name().equals("frame") : wrap.equals("run-through");
        return runsThrough && !tag.inherited("anchor-type").equals("as-char");
    }

    private static boolean isPatch(Tag tag, Slide.Shape shape) {
        boolean isRectangle = tag.name().matches("rect|frame")
                || tag.get(OUTLINE).matches("(round-)?rectangle|ooxml-(rect|roundRect)");
        return !shape.isPicture() && Hidden.isPatch(isRectangle, shape.fill());
    }

    private static Rectangle2D placeOf(Tag shape) {
        var place = new Rectangle2D.Double(
                millimetres(shape.get("x")),
                millimetres(shape.get("y")),
                millimetres(shape.get("width")),
                millimetres(shape.get("height")));
        Matcher turn = TURN.matcher(shape.get("transform"));
        if (!turn.find()) return place;
        var transform = AffineTransform.getTranslateInstance(millimetres(turn.group(2)), millimetres(turn.group(3)));
        transform.rotate(-Double.parseDouble(turn.group(1)));
        return transform.createTransformedShape(place).getBounds2D();
    }

    private static double millimetres(String length) {
        Matcher parts = LENGTH.matcher(length);
        if (!parts.matches()) return 0;
        return Double.parseDouble(parts.group(1))
                * switch (parts.group(2)) {
                    case "cm" -> 10;
                    case "in" -> 25.4;
                    case "pt" -> 25.4 / 72;
                    default -> 1;
                };
    }
}
