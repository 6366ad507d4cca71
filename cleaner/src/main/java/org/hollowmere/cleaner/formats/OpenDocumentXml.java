package org.hollowmere.cleaner.formats;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import javax.xml.namespace.QName;
import javax.xml.stream.XMLStreamReader;
import org.hollowmere.cleaner.formats.XmlFilter.Action;
import org.jspecify.annotations.Nullable;

/**
 * What stays of a part of an OpenDocument file. What was deleted lies apart from the text, so changes are accepted by dropping
 * their record and their marks. What is declared and not used goes, and so do the descriptions and names of pictures.
 */
final class OpenDocumentXml implements PartRules {
    private static final Set<String> UNSEEN_ELEMENTS = Set.of(
            "tracked-changes",
            "change",
            "change-start",
            "change-end",
            "font-face-src",
            "script",
            "signatureline",
            "content-validations",
            "table-source",
            "cell-range-source",
            "section-source");

    private static final Pattern UNSEEN_ATTRIBUTES =
            Pattern.compile("(paragraph-)?rsid|protection-key.*|printer-name|description|content-validation-name");

    /**
     * A viewer would compute these again from the properties, the file's name, a database or its own user.
     * The last few have words that they do not show. */
    private static final Pattern FROZEN_FIELDS = Pattern.compile(
            "title|subject|description|keywords|user-defined"
                    + "|(initial-)?creator|(creation|modification|print)-(date|time)|printed-by|editing-(cycles|duration)"
                    + "|(file|template|author)-name|author-initials|sender-.*|database-(display|name|row-number|next|row-select)"
                    + "|conditional-text|bibliography-mark|drop-down|label|(toc|alphabetical-index|user-index)-mark(-start|-end)?");

    private static final Pattern SHAPES = Pattern.compile(
            "frame|g|rect|line|poly(line|gon)|path|circle|ellipse|connector|caption|measure|control|custom-shape");
    private static final Pattern HEADER = Pattern.compile("(header|footer)(-left|-first)?");
    private static final Set<String> DECLARATIONS =
            Set.of("user-field-decl", "fill-image", "header-decl", "footer-decl", "date-time-decl");

    /** What Calc saves for a field of a header, in place of its words. */
    private static final String NOT_COMPUTED = "???";

    private final OpenDocumentUses uses;
    private final Set<String> references = new HashSet<>();

    /** The last element that began at each depth, which for the depth of a new one is its elder sibling. */
    private final Map<Integer, String> lastAtDepth = new HashMap<>();

    private boolean inTitle;

    OpenDocumentXml(OpenDocumentUses uses) {
        this.uses = uses;
    }

    @Override
    public Set<String> references() {
        return references;
    }

    @Override
    public Action element(XMLStreamReader xml, int depth) {
        String name = xml.getLocalName();
        String elder = lastAtDepth.put(depth, name);
        lastAtDepth.remove(depth + 1);
        inTitle = name.equals("title");
        if (UNSEEN_ELEMENTS.contains(name)) return Action.DROP;
        // The entries of a content control, whose text is the one that was chosen.
        if (name.equals("list-item") && String.valueOf(xml.getNamespaceURI()).contains(":loext:")) return Action.DROP;
        if (name.equals("binary-data")) throw new HeldBack(Verdict.UNKNOWN_PART, "office:binary-data");
        if (DECLARATIONS.contains(name)) return keptIf(isUsed(xml));
        if (name.equals("master-page")) return isUsed(xml) ? Action.KEEP : Action.EMPTY;
        if ("master-page".equals(lastAtDepth.get(depth - 1))
                && HEADER.matcher(name).matches()) {
            return !"false".equals(xml.getAttributeValue(null, "display")) ? Action.KEEP : Action.EMPTY;
        }
        // A frame's later children stand in for its first, in programs that cannot show that.
        if (name.equals("image")) return keptIf(!"table".equals(elder) && !"object".equals(elder));
        if (!String.valueOf(xml.getNamespaceURI()).endsWith(":text:1.0")) {
            return keptIf(!((inTitle || name.equals("desc"))
                    && String.valueOf(xml.getNamespaceURI()).contains(":svg-compatible:")));
        }
        boolean frozen = FROZEN_FIELDS.matcher(name).matches()
                || (isClock(name) && "true".equals(xml.getAttributeValue(null, "fixed")));
        return frozen ? Action.UNWRAP : Action.KEEP;
    }

    @Override
    public @Nullable String attribute(QName element, QName attribute, String value) {
        String name = attribute.getLocalPart();
        if (name.equals("href")) references.add(value.replaceAll("^\\./|/$", ""));
        boolean unseen = UNSEEN_ATTRIBUTES.matcher(name).matches()
                || (name.equals("name")
                        && SHAPES.matcher(element.getLocalPart()).matches()
                        && !uses.isUsed(value))
                || (name.equals("name") && element.getLocalPart().equals("a"))
                // When it was saved, by its owner's clock.
                || (isClock(element.getLocalPart())
                        && element.getNamespaceURI().endsWith(":text:1.0")
                        && name.endsWith("-value"));
        return unseen ? null : value;
    }

    @Override
    public String text(String text) {
        return inTitle && text.equals(NOT_COMPUTED) ? uses.title() : text;
    }

    private boolean isUsed(XMLStreamReader declaration) {
        return uses.isUsed(String.valueOf(declaration.getAttributeValue(null, "name")));
    }

    private static boolean isClock(String element) {
        return element.equals("date") || element.equals("time");
    }

    private static Action keptIf(boolean shown) {
        return shown ? Action.KEEP : Action.DROP;
    }
}
