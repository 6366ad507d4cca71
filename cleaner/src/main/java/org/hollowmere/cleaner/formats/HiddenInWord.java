package org.hollowmere.cleaner.formats;

import static org.hollowmere.cleaner.formats.XmlTree.all;
import static org.hollowmere.cleaner.formats.XmlTree.ancestor;
import static org.hollowmere.cleaner.formats.XmlTree.attribute;
import static org.hollowmere.cleaner.formats.XmlTree.child;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.w3c.dom.Element;

/** Finds the text of a Word document that is formatted as hidden, or in the colour of what is behind it. */
final class HiddenInWord {
    private static final int MAX_STYLES = 20;

    /** The highlights whose colours have other names on the web. */
    private static final Map<String, String> PENS = Map.of(
            "green",
            "lime",
            "darkBlue",
            "navy",
            "darkCyan",
            "teal",
            "darkGreen",
            "green",
            "darkMagenta",
            "purple",
            "darkRed",
            "maroon",
            "darkYellow",
            "olive",
            "darkGray",
            "gray",
            "lightGray",
            "silver");

    private final Map<String, Element> styles = new HashMap<>();
    private final Cleaning cleaning;

    HiddenInWord(Map<String, byte[]> copy, Cleaning cleaning) throws IOException {
        this.cleaning = cleaning;
        byte[] part = copy.get("word/styles.xml");
        if (part != null)
            all(XmlTree.parse(part), "style").forEach(style -> styles.put(attribute(style, "styleId"), style));
    }

    void search(Element story) {
        String page =
                child(story, "background").map(own -> attribute(own, "color")).orElse("FFFFFF");
        for (Element run : all(story, "r")) {
            String text = child(run, "t").map(Element::getTextContent).orElse("");
            if (text.isBlank()
                    && all(run, "drawing", "pict", "footnoteReference", "endnoteReference")
                            .isEmpty()) continue;
            List<Element> formats = formatsOf(run);
            boolean vanishes = first(formats, "rPr", "vanish", "val")
                    .filter(value -> !value.matches("0|false|off"))
                    .isPresent();
            String colour = first(formats, "rPr", "color", "val").orElse("auto");
            String highlight = first(formats, "rPr", "highlight", "val").orElse("none");
            // On dark shading the automatic colour is white, but not under a highlight.
            boolean blends = highlight.equals("none")
                    ? !colour.equals("auto") && Colours.blend(colour, shading(run, formats, page))
                    : Colours.blend(
                            colour.equals("auto") ? Colours.BLACK : colour,
                            Colours.ofCss(PENS.getOrDefault(highlight, highlight)));
            boolean tiny = first(formats, "rPr", "sz", "val")
                    .filter(halfPoints -> halfPoints.matches("[0-4]"))
                    .isPresent();
            if (vanishes || ((blends || tiny) && !text.isBlank())) cleaning.ask(Hidden.TEXT, text);
        }
    }

    /** Empty if a shape or a table's style may supply it. */
    private String shading(Element run, List<Element> formats, String page) {
        var ofTable = new ArrayList<Element>();
        ancestor(run, "tbl").ifPresent(table -> addWithStyles(table, child(table, "tblPr", "tblStyle"), ofTable));
        boolean unknown = ancestor(run, "txbxContent").isPresent()
                || ofTable.stream()
                        .skip(1)
                        .flatMap(style -> all(style, "shd").stream())
                        .anyMatch(own -> !attribute(own, "fill").matches("auto|FFFFFF|"));
        var cells = new ArrayList<Element>();
        for (var cell = ancestor(run, "tc"); cell.isPresent(); cell = ancestor(cell.get(), "tc")) cells.add(cell.get());
        return fill(formats, "rPr")
                .or(() -> fill(formats, "pPr"))
                .or(() -> fill(cells, "tcPr"))
                .or(() -> fill(ofTable, "tblPr"))
                .or(() -> ancestor(run, "wsp")
                        .map(shape -> new DrawingColours().fillOf(shape))
                        .map(own -> own.isEmpty() ? page : own))
                .orElse(unknown ? "" : page);
    }

    private static Optional<String> fill(List<Element> formats, String properties) {
        return first(formats, properties, "shd", "fill").filter(fill -> !fill.matches("auto|"));
    }

    /** The run, its paragraph and their styles, with the one that prevails first. */
    private List<Element> formatsOf(Element run) {
        var formats = new ArrayList<Element>();
        addWithStyles(run, child(run, "rPr", "rStyle"), formats);
        ancestor(run, "p").ifPresent(paragraph -> addWithStyles(paragraph, child(paragraph, "pPr", "pStyle"), formats));
        return formats;
    }

    private void addWithStyles(Element format, Optional<Element> styleName, List<Element> formats) {
        formats.add(format);
        styleName
                .map(name -> styles.get(attribute(name, "val")))
                .filter(_ -> formats.size() < MAX_STYLES)
                .ifPresent(style -> addWithStyles(style, child(style, "basedOn"), formats));
    }

    private static Optional<String> first(List<Element> formats, String properties, String property, String attribute) {
        return formats.stream()
                .flatMap(format -> child(format, properties, property).stream())
                .findFirst()
                .map(found -> attribute(found, attribute));
    }
}
