package org.hollowmere.cleaner.formats;

import static org.hollowmere.cleaner.formats.XmlTree.all;
import static org.hollowmere.cleaner.formats.XmlTree.attribute;
import static org.hollowmere.cleaner.formats.XmlTree.child;

import java.awt.geom.AffineTransform;
import java.awt.geom.Rectangle2D;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import javax.xml.stream.XMLStreamException;
import org.w3c.dom.Element;

/** Finds what shapes and pictures hide in the copy of an Office Open XML file. */
final class OpenXmlShapes {
    static final double UNITS_IN_A_MILLIMETRE = 36_000;
    private static final double UNITS_IN_A_DEGREE = 60_000;

    interface Relationships {
        Collection<String> of(String part) throws IOException;
    }

    private final Map<String, Element> parsed = new HashMap<>();

    /** For each master and layout of a slide, whether any slide shows its shapes. */
    private final Map<Element, Boolean> shown = new LinkedHashMap<>();

    private final Rectangle2D page = new Rectangle2D.Double();
    private final Map<String, byte[]> copy;
    private final Relationships relationships;
    private final Cleaning cleaning;
    private DrawingColours colours = new DrawingColours();

    private OpenXmlShapes(Map<String, byte[]> copy, Relationships relationships, Cleaning cleaning) {
        this.copy = copy;
        this.relationships = relationships;
        this.cleaning = cleaning;
    }

    static void find(Map<String, byte[]> copy, Relationships relationships, Cleaning cleaning)
            throws IOException, XMLStreamException {
        var search = new OpenXmlShapes(copy, relationships, cleaning);
        byte[] presentation = copy.get("ppt/presentation.xml");
        if (presentation != null) search.page.setRect(rectangle(XmlTree.parse(presentation), "", "sldSz"));
        for (var part : copy.entrySet()) {
            String name = part.getKey();
            if (name.matches("ppt/slides/[^/]*\\.xml")) search.searchSlide(name, XmlTree.parse(part.getValue()));
            if (name.matches("xl/drawings/[^/]*\\.xml")) search.searchPatches(XmlTree.parse(part.getValue()));
            if (name.matches("xl/worksheets/[^/]*\\.xml")) search.searchSheet(name, part.getValue());
            if (name.matches("word/document\\d*\\.xml")) search.searchText(XmlTree.parse(part.getValue()));
        }
        search.shown.forEach((part, isShown) -> {
            if (!isShown) search.fixedShapesOf(part).forEach(shape -> shape.askAbout(Hidden.SHAPES, cleaning));
        });
    }

    /** What lies under a drawing is known only once the page is laid out, unless the text keeps clear of it. */
    private void searchText(Element story) {
        for (Element anchor : all(story, "anchor")) {
            if (child(anchor, "wrapNone").isEmpty()
                    || attribute(anchor, "behindDoc").matches("1|true")) continue;
            if (isOpaque(anchor)) cleaning.ask(Hidden.OVERLAID, "");
        }
    }

    private void searchSheet(String name, byte[] part) throws IOException, XMLStreamException {
        for (String listed : relationships.of(name)) {
            byte[] drawing = copy.get(listed);
            if (drawing == null || !listed.matches("xl/drawings/[^/]*\\.xml")) continue;
            var sheet = new OpenXmlSheet();
            sheet.walk(part);
            for (Element anchor : all(XmlTree.parse(drawing), "twoCellAnchor", "oneCellAnchor", "absoluteAnchor")) {
                if (isOpaque(anchor) && sheet.hasValueUnder(anchor)) cleaning.ask(Hidden.OVERLAID, "");
            }
        }
    }

    private boolean isOpaque(Element anchor) {
        return !all(anchor, "pic", "chart").isEmpty()
                || all(anchor, "sp", "wsp").stream()
                        .anyMatch(shape -> !colours.fillOf(shape).isEmpty());
    }

    private void searchPatches(Element drawing) {
        for (Element shape : all(drawing, "sp", "wsp")) {
            String outline = child(shape, "spPr", "prstGeom")
                    .map(own -> attribute(own, "prst"))
                    .orElse("");
            if (Hidden.isPatch(outline.matches("rect|roundRect"), colours.fillOf(shape)))
                cleaning.ask(Hidden.OVERLAID, "");
        }
    }

    private void searchSlide(String name, Element own) throws IOException {
        List<Element> behind = behind(name);
        colours = new DrawingColours();
        behind.forEach(colours::learn);
        String background = Colours.WHITE;
        var inherited = new ArrayList<Slide.Shape>();
        var placeholders = new HashMap<String, Element>();
        for (Element part : behind) {
            background = child(part, "cSld", "bg").flatMap(this::backgroundIn).orElse(background);
            boolean isShown = Stream.concat(behind.stream().skip(behind.indexOf(part) + 1L), Stream.of(own))
                    .noneMatch(inFront -> attribute(inFront, "showMasterSp").matches("0|false"));
            shown.merge(part, isShown, Boolean::logicalOr);
            if (isShown) inherited.addAll(fixedShapesOf(part));
            for (Element shape : shapesOf(part)) {
                if (transformOf(shape).isPresent()) rolesOf(shape).forEach(role -> placeholders.put(role, shape));
            }
        }
        var slide = new Slide(
                page, child(own, "cSld", "bg").flatMap(this::backgroundIn).orElse(background), inherited, cleaning);
        for (Element shape : shapesOf(own)) {
            Element placed = rolesOf(shape).stream()
                    .filter(role -> transformOf(shape).isEmpty() && placeholders.containsKey(role))
                    .findFirst()
                    .map(placeholders::get)
                    .orElse(shape);
            slide.addInFront(describe(shape, placed));
        }
        for (Element run : all(own, "r")) {
            if (!run.getTextContent().isBlank()
                    && child(run, "rPr").filter(this::hidesLetters).isPresent())
                cleaning.ask(Hidden.TEXT, run.getTextContent());
        }
    }

    private boolean hidesLetters(Element format) {
        boolean isUnderThreePoints = attribute(format, "sz").matches("[12]\\d\\d");
        return isUnderThreePoints
                || Colours.blend(
                        child(format, "highlight").map(colours::colourIn).orElse(""),
                        colours.fillIn(format).orElse(Colours.BLACK));
    }

    /** The shapes of a master or a layout that are not placeholders. */
    private List<Slide.Shape> fixedShapesOf(Element part) {
        return shapesOf(part).stream()
                .filter(shape -> rolesOf(shape).isEmpty())
                .map(shape -> describe(shape, shape))
                .toList();
    }

    /** Its theme, its master and its layout. */
    private List<Element> behind(String slide) throws IOException {
        var parts = new ArrayList<Element>();
        String name = slide;
        for (String folder : List.of("ppt/slideLayouts/", "ppt/slideMasters/", "ppt/theme/")) {
            name = relationships.of(name).stream()
                    .filter(listed -> listed.startsWith(folder))
                    .findFirst()
                    .orElse("");
            byte[] part = copy.get(name);
            if (part == null) break;
            if (!parsed.containsKey(name)) parsed.put(name, XmlTree.parse(part));
            parts.addFirst(parsed.get(name));
        }
        return parts;
    }

    private Optional<String> backgroundIn(Element background) {
        return colours.fillIn(child(background, "bgPr").orElse(background)).filter(fill -> !fill.isEmpty());
    }

    private Slide.Shape describe(Element shape, Element placed) {
        boolean isPicture =
                XmlTree.is(shape, "pic") || child(shape, "spPr", "blipFill").isPresent();
        // The cells of a table have fills of their own.
        String usual = child(shape, "style", "fontRef").map(colours::colourIn).orElse("");
        List<Slide.Words> words = all(shape, "r", "fld").stream()
                .filter(run -> !run.getTextContent().isBlank())
                .map(run -> new Slide.Words(
                        run.getTextContent(),
                        XmlTree.is(shape, "graphicFrame")
                                ? ""
                                : child(run, "rPr").flatMap(colours::fillIn).orElse(usual)))
                .toList();
        return new Slide.Shape(
                placeOf(placed),
                isPicture ? Colours.MANY : colours.fillOf(shape),
                isPicture || XmlTree.is(shape, "graphicFrame"),
                words);
    }

    /** A fallback repeats the shape before it, for older programs. */
    private static List<Element> shapesOf(Element part) {
        return all(part, "sp", "pic", "graphicFrame").stream()
                .filter(shape ->
                        XmlTree.ancestor(shape, "Fallback", "graphicFrame").isEmpty())
                .toList();
    }

    /** By which a placeholder finds its place in the layout, the more exact first. Other shapes have none. */
    private static List<String> rolesOf(Element shape) {
        return all(shape, "ph").stream()
                .findFirst()
                .map(role -> List.of(
                        attribute(role, "idx"), attribute(role, "type").replaceFirst("^(|obj|subTitle)$", "body")))
                .orElse(List.of());
    }

    private static Optional<Element> transformOf(Element shape) {
        return child(shape, "xfrm").or(() -> child(shape, "spPr", "xfrm")).or(() -> child(shape, "grpSpPr", "xfrm"));
    }

    private static Rectangle2D placeOf(Element shape) {
        return toSlide(shape)
                .createTransformedShape(transformOf(shape)
                        .map(own -> rectangle(own, "off", "ext"))
                        .orElseGet(Rectangle2D.Double::new))
                .getBounds2D();
    }

    /** Its own turn, and then those of its groups, each of which also has its own scale. */
    private static AffineTransform toSlide(Element shape) {
        AffineTransform transform =
                XmlTree.ancestor(shape, "grpSp").map(OpenXmlShapes::toSlide).orElseGet(AffineTransform::new);
        transformOf(shape).ifPresent(own -> {
            Rectangle2D outer = rectangle(own, "off", "ext");
            Rectangle2D inner = rectangle(own, "chOff", "chExt");
            transform.rotate(
                    Math.toRadians(number(own, "rot") / UNITS_IN_A_DEGREE), outer.getCenterX(), outer.getCenterY());
            if (inner.isEmpty()) return;
            transform.translate(outer.getX(), outer.getY());
            transform.scale(outer.getWidth() / inner.getWidth(), outer.getHeight() / inner.getHeight());
            transform.translate(-inner.getX(), -inner.getY());
        });
        return transform;
    }

    static Rectangle2D rectangle(Element transform, String corner, String size) {
        return new Rectangle2D.Double(
                length(transform, corner, "x"),
                length(transform, corner, "y"),
                length(transform, size, "cx"),
                length(transform, size, "cy"));
    }

    private static double length(Element transform, String part, String axis) {
        return child(transform, part).map(own -> number(own, axis)).orElse(0.0) / UNITS_IN_A_MILLIMETRE;
    }

    private static double number(Element element, String name) {
        return HiddenInOpenXml.length(attribute(element, name));
    }
}
