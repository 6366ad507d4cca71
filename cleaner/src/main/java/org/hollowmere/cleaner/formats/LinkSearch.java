package org.hollowmere.cleaner.formats;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import javax.xml.namespace.QName;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/**
 * Finds the {@link Addresses} that a document holds and does not show, and the places where one would not be recognised. No
 * pattern can tell which part of an address is a person, so all count.
 */
final class LinkSearch {
    private static final int MAX_FINDINGS = 200;

    /** What may hold an address in a form that cannot be searched, and that no reader needs. */
    private static final Finding OPAQUE = Finding.of("hidden data", "");

    /** Second copies of a field or a shape, mostly in base 64, and what programs for citations note. */
    private static final Set<String> OPAQUE_ELEMENTS = Set.of("fldData", "tag");

    static final Set<String> OPAQUE_ATTRIBUTES = Set.of("gfxdata", "equationxml", "invalidUrl", "docLocation");

    private static final Set<String> LINKS = Set.of("hyperlink", "hlinkClick", "hlinkHover", "hlinkMouseOver");

    /** What a link keeps apart from its target: what followed the #, and copies of the address. */
    static final Set<String> BESIDE_TARGET = Set.of("anchor", "location", "display", "tooltip");

    private static final Set<String> CELLS = Set.of("c", "table-cell");

    private static final Pattern BETWEEN_NAMES = Pattern.compile("(?U)[^\\w.]+");

    /** Elements are numbered in the order of their start tags. */
    record Place(int element, QName attribute) {}

    final Set<Place> inAttributes = new HashSet<>();

    /** The elements that hold an address, or a piece of one. */
    final BitSet inText = new BitSet();

    /** The first of each field's pieces. */
    final BitSet firstPieces = new BitSet();

    private final Set<Finding> found = new LinkedHashSet<>();
    private final Set<String> sharedFormulas = new HashSet<>();
    private final StringBuilder field = new StringBuilder();
    private final List<Integer> pieces = new ArrayList<>();
    private String formulaGroup = "";

    /** How many fields are open, not counting one whose result has begun. */
    private int fieldDepth;

    /** Whether the formula of this cell must go, and no value has yet been seen that would be shown in its place. */
    private boolean awaitsValue;

    /** Whether the program that saved this cell says that its result is text, which may then be empty. */
    private boolean isComputed;

    private boolean emptiesCell;

    /** A sheet's names that lose their definitions, in small letters. A formula that uses one must go too. */
    private final Set<String> lostNames;

    private LinkSearch(Set<String> lostNames) {
        this.lostNames = lostNames;
    }

    static LinkSearch in(byte[] part) throws XMLStreamException {
        var lostNames = new HashSet<String>();
        // Names are defined after the cells, and by each other.
        while (true) {
            int known = lostNames.size();
            var search = new LinkSearch(lostNames);
            search.read(XmlFilter.read(part));
            if (lostNames.size() == known) return search;
        }
    }

    List<Finding> findings() {
        return List.copyOf(found);
    }

    /** Whether there is something to remove, and the part would show the same without it. */
    boolean canMend() {
        return !found.isEmpty() && !emptiesCell;
    }

    static boolean isInstruction(String element) {
        return element.equals("instrText") || element.equals("delInstrText");
    }

    private void read(XMLStreamReader xml) throws XMLStreamException {
        String element = "";
        for (int number = -1; xml.hasNext(); ) {
            xml.next();
            if (xml.isStartElement()) {
                element = xml.getLocalName();
                startTag(xml, ++number);
                attributes(xml, number);
            } else if (xml.isEndElement()) {
                element = "";
                emptiesCell |= awaitsValue && !isComputed && CELLS.contains(xml.getLocalName());
            } else if (xml.isCharacters()) {
                text(element, number, xml.getText());
            }
        }
        endField();
    }

    private void startTag(XMLStreamReader xml, int number) {
        String element = xml.getLocalName();
        if (CELLS.contains(element)) {
            awaitsValue = false;
            isComputed = "str".equals(xml.getAttributeValue(null, "t"));
        } else if (element.equals("p")) {
            isComputed = true;
        } else if (OPAQUE_ELEMENTS.contains(element)) {
            add(OPAQUE);
            inText.set(number);
        } else if (element.equals("f")) {
            // The later cells of a shared formula only refer to the first, and must go with it.
            formulaGroup = Objects.requireNonNullElse(xml.getAttributeValue(null, "si"), "");
            awaitsValue = sharedFormulas.contains(formulaGroup);
            inText.set(number, awaitsValue);
        } else if (element.equals("fldChar")) {
            fieldMark(String.valueOf(xml.getAttributeValue(null, "fldCharType")));
        }
    }

    private void attributes(XMLStreamReader xml, int number) {
        boolean external = "External".equals(xml.getAttributeValue(null, "TargetMode"));
        boolean hasTarget = LINKS.contains(xml.getLocalName()) && xml.getAttributeValue(null, "id") != null;
        for (int i = 0; i < xml.getAttributeCount(); i++) {
            String name = xml.getAttributeLocalName(i);
            String value = xml.getAttributeValue(i);
            if (OPAQUE_ATTRIBUTES.contains(name) || (hasTarget && BESIDE_TARGET.contains(name))) add(OPAQUE);
            else if (Addresses.inAttribute(xml.getLocalName(), xml.getAttributeName(i), value, external)) add(value);
            else if (!usesLostName(name, value)) continue;
            if (xml.getLocalName().startsWith("named-"))
                lostNames.add(
                        String.valueOf(xml.getAttributeValue(null, "name")).toLowerCase(Locale.ROOT));
            inAttributes.add(new Place(number, xml.getAttributeName(i)));
            awaitsValue |= name.equals("formula");
        }
    }

    private boolean usesLostName(String attribute, String value) {
        return !lostNames.isEmpty()
                && (attribute.equals("formula") || attribute.equals("expression"))
                && BETWEEN_NAMES.splitAsStream(value.toLowerCase(Locale.ROOT)).anyMatch(lostNames::contains);
    }

    /** A field within an instruction supplies a piece of it, so they are judged together. */
    private void fieldMark(String type) {
        if (type.equals("begin")) {
            field.append(fieldDepth++ == 0 && pieces.isEmpty() ? "" : "{");
        } else if (fieldDepth <= 1) {
            endField();
            fieldDepth = 0;
        } else if (type.equals("end")) {
            fieldDepth--;
        }
    }

    private void text(String element, int number, String text) {
        if (isInstruction(element)) {
            field.append(text);
            pieces.add(number);
        } else if (Addresses.inText(element, text)) {
            add(text);
            inText.set(number);
            awaitsValue |= element.equals("f");
            if (element.equals("f") && !formulaGroup.isEmpty()) sharedFormulas.add(formulaGroup);
        } else if (text.equals("0")) {
            // Programs that export a spreadsheet compute nothing, and write no value or 0.
            isComputed = false;
        } else if (!text.isBlank()) {
            awaitsValue = false;
        }
    }

    private void endField() {
        if (Addresses.inField(field.toString())) {
            add(field.toString());
            pieces.forEach(inText::set);
            firstPieces.set(pieces.getFirst());
        }
        field.setLength(0);
        pieces.clear();
    }

    private void add(String address) {
        add(Finding.of("hidden link", address.strip()));
    }

    private void add(Finding finding) {
        if (found.size() < MAX_FINDINGS) found.add(finding);
    }
}
