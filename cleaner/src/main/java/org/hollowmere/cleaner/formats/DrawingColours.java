package org.hollowmere.cleaner.formats;

import static org.hollowmere.cleaner.formats.XmlTree.attribute;
import static org.hollowmere.cleaner.formats.XmlTree.child;
import static org.hollowmere.cleaner.formats.XmlTree.children;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.w3c.dom.Element;

/** Reads the fills of DrawingML, in which all three kinds of Office Open XML describe their shapes, as {@link Colours}. */
final class DrawingColours {
    /** In thousandths of a percent. */
    private static final String SEE_THROUGH = "[0-7]?\\d{1,4}";

    private final Map<String, String> named = new HashMap<>();

    /** With the usual meanings of a theme's names. */
    DrawingColours() {
        for (String name : List.of("white", "window", "bg1", "lt1")) named.put(name, Colours.WHITE);
        for (String name : List.of("black", "windowText", "tx1", "dk1")) named.put(name, Colours.BLACK);
    }

    /** Takes names from a theme, and after that from a master. */
    void learn(Element part) {
        for (Element entry :
                child(part, "themeElements", "clrScheme").map(XmlTree::children).orElse(List.of()))
            named.put(entry.getLocalName(), colourIn(entry));
        child(part, "clrMap").ifPresent(map -> {
            for (String name : List.of("bg1", "tx1", "bg2", "tx2"))
                named.put(name, named.getOrDefault(attribute(map, name), name));
        });
    }

    /** Empty if what is behind shows through. */
    String fillOf(Element shape) {
        return child(shape, "spPr")
                .flatMap(this::fillIn)
                .or(() -> child(shape, "style", "fillRef")
                        .filter(style -> !attribute(style, "idx").equals("0"))
                        .map(this::colourIn))
                .orElse("");
    }

    /** None if these properties leave it open. */
    Optional<String> fillIn(Element properties) {
        return children(properties).stream()
                .filter(fill -> fill.getLocalName().matches("(no|solid|grad|blip|patt|grp)Fill|bgRef"))
                .findFirst()
                .map(fill -> switch (fill.getLocalName()) {
                    case "noFill" -> "";
                    case "solidFill", "bgRef" -> colourIn(fill);
                    default -> Colours.MANY;
                });
    }

    /** A shade keeps its description, and so blends only with the very same. */
    String colourIn(Element parent) {
        var description = new StringBuilder();
        for (Element colour : children(parent)) {
            description.append(named.getOrDefault(attribute(colour, "val"), attribute(colour, "val")));
            for (Element change : children(colour)) {
                if (!XmlTree.is(change, "alpha"))
                    description.append(change.getLocalName()).append(attribute(change, "val"));
                else if (attribute(change, "val").matches(SEE_THROUGH)) return "";
            }
        }
        return description.toString();
    }
}
