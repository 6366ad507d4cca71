package org.hollowmere.newsroom.attachment;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/**
 * Finds the addresses that a document holds and does not show: the targets of links, and any address in an attribute, a
 * field's instruction, a formula or a picture's description. No pattern can tell which part of one is a person, so all count.
 */
final class LinkSearch {
    static final String NOWHERE = "about:blank";

    private static final int MAX_FINDINGS = 200;

    /** Those that the formats use as their own identifiers are left out. */
    private static final Pattern ADDRESS = Pattern.compile(
            "(?i)(?<=\\w)://(?!(schemas\\.(openxmlformats\\.org|microsoft"
                    + "\\.com)|www\\.w3\\.org|purl\\.(oclc\\.)?org|docs\\.oasis-open\\.org|openoffice\\.org"
                    + "|customooxmlschemas\\.google\\.com)/)|\\b(mailto|tel|sip|file):[^\\s\\d$.]|\\b(mailto|tel|sip):\\d{3}");

    /** PowerPoint's buttons, such as "next slide". */
    private static final String OWN_ACTION = "ppaction://";

    /** Their targets need not look like addresses. With \l a field leads to a place in the document. */
    private static final Pattern LINKING_INSTRUCTION = Pattern.compile("(?i)\\b(HYPERLINK|WEBSERVICE)\\s*\\("
            + "|(^|\\s)(HYPERLINK|INCLUDEPICTURE|INCLUDETEXT|IMPORT|LINK|DDE|DDEAUTO|RD)\\s++(?!\\\\l\\b|\"" + NOWHERE
            + "\"\\s*$)");

    private static final Set<String> FORMULAS =
            Set.of("f", "formula", "formula1", "formula2", "definedName", "calculatedColumnFormula");
    private static final Set<String> DESCRIPTIONS = Set.of("title", "desc");

    /** These are not parsed, and so cannot be mended. */
    private static final Pattern OTHER_MARKUP = Pattern.compile("(?is).*\\.([sx]?html?|svg|css|vml|ncx|opf|torrent)");

    private static final Pattern IN_OTHER_MARKUP = Pattern.compile(
            ADDRESS.pattern() + "|\\b(href|src)\\s*=\\s*+[\"']?+(?!#|data:)|\\burl\\([\"']?+(?!#|data:)");

    /** The elements that hold an address, or a piece of one, numbered in the order of their start tags. */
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

    private LinkSearch() {}

    /** It fails if a part cannot be read. */
    static List<Finding> findings(Path file) throws IOException {
        var all = new LinkSearch();
        Part.walk(file, part -> {
            if (part.isXml()) in(part.content()).found.forEach(finding -> all.add(finding.value()));
            else if (OTHER_MARKUP.matcher(part.name()).matches() && ByteSearch.finds(IN_OTHER_MARKUP, part.content()))
                all.add("");
        });
        return List.copyOf(all.found);
    }

    static LinkSearch in(InputStream part) throws XMLStreamException {
        var search = new LinkSearch();
        search.read(Part.readXml(part));
        return search;
    }

    boolean foundAny() {
        return !found.isEmpty();
    }

    static boolean isAddress(String attribute, String value, boolean external) {
        if (value.equals(NOWHERE)) return false;
        return switch (attribute) {
            case "Target" -> external || ADDRESS.matcher(value).find();
            case "href" -> OfficeFiles.leavesPackage(value);
            case "instr", "formula" -> links(value);
            default -> !value.startsWith(OWN_ACTION) && ADDRESS.matcher(value).find();
        };
    }

    static boolean isInstruction(String element) {
        return element.equals("instrText") || element.equals("delInstrText");
    }

    private static boolean links(String instruction) {
        return ADDRESS.matcher(instruction).find()
                || LINKING_INSTRUCTION.matcher(instruction).find();
    }

    private void read(XMLStreamReader xml) throws XMLStreamException {
        String element = "";
        for (int number = -1; xml.hasNext(); ) {
            xml.next();
            if (xml.isStartElement()) {
                element = xml.getLocalName();
                startTag(xml, ++number);
            } else if (xml.isEndElement()) {
                element = "";
            } else if (xml.isCharacters()) {
                text(element, number, xml.getText());
            }
        }
        endField();
    }

    private void startTag(XMLStreamReader xml, int number) {
        boolean external = "External".equals(xml.getAttributeValue(null, "TargetMode"));
        for (int i = 0; i < xml.getAttributeCount(); i++) {
            if (isAddress(xml.getAttributeLocalName(i), xml.getAttributeValue(i), external))
                add(xml.getAttributeValue(i));
        }
        if (xml.getLocalName().equals("f")) {
            // The later cells of a shared formula only refer to the first, and must go with it.
            formulaGroup = Objects.requireNonNullElse(xml.getAttributeValue(null, "si"), "");
            if (sharedFormulas.contains(formulaGroup)) inText.set(number);
        } else if (xml.getLocalName().equals("fldChar")) {
            fieldMark(String.valueOf(xml.getAttributeValue(null, "fldCharType")));
        }
    }

    /** A field within an instruction supplies a piece of it, so they are judged together. */
    private void fieldMark(String type) {
        if (type.equals("begin")) {
            field.append(' ');
            fieldDepth++;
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
        } else if (FORMULAS.contains(element)
                ? links(text)
                : DESCRIPTIONS.contains(element) && ADDRESS.matcher(text).find()) {
            add(text);
            inText.set(number);
            if (element.equals("f") && !formulaGroup.isEmpty()) sharedFormulas.add(formulaGroup);
        }
    }

    private void endField() {
        if (links(field.toString())) {
            add(field.toString());
            pieces.forEach(inText::set);
            firstPieces.set(pieces.getFirst());
        }
        field.setLength(0);
        pieces.clear();
    }

    private void add(String address) {
        if (found.size() < MAX_FINDINGS) found.add(Finding.of("hidden link", address.strip()));
    }
}
