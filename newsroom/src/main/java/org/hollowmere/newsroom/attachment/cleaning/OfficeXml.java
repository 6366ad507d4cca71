package org.hollowmere.newsroom.attachment.cleaning;

import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import javax.xml.namespace.QName;
import javax.xml.stream.XMLStreamReader;
import org.hollowmere.newsroom.attachment.cleaning.XmlFilter.Action;
import org.jspecify.annotations.Nullable;

/**
 * What stays of a part that has an office file's content. Tracked changes are accepted. Of the parts that describe the whole
 * file only listed elements stay. From the others go the history of edits, the numbers that tie a file to its other
 * versions, the hashes of passwords, and what a picture was called.
 */
final class OfficeXml implements XmlFilter.Rules {
    private static final Map<String, Set<String>> ONLY_THESE = Map.of(
            "word/settings.xml",
            names(
                    "evenAndOddHeaders mirrorMargins defaultTabStop autoHyphenation displayBackgroundShape footnotePr endnotePr compat mathPr"),
            "xl/workbook.xml",
            names("workbookPr bookViews sheets definedNames calcPr"),
            "ppt/presentation.xml",
            names(
                    "sldMasterIdLst notesMasterIdLst handoutMasterIdLst sldIdLst sldSz notesSz defaultTextStyle custShowLst"));

    private static final Set<String> INSERTIONS = names("ins conflictIns moveTo smartTag customXml");

    private static final Set<String> UNSEEN_ELEMENTS =
            names("del moveFrom moveFromRangeStart moveFromRangeEnd moveToRangeStart"
                    + " moveToRangeEnd rPrChange pPrChange sectPrChange tblPrChange tblPrExChange tblGridChange trPrChange tcPrChange"
                    + " numberingChange cellIns cellDel cellMerge customXmlInsRangeStart customXmlInsRangeEnd customXmlDelRangeStart"
                    + " customXmlMoveFromRangeStart customXmlMoveFromRangeEnd customXmlMoveToRangeStart customXmlMoveToRangeEnd"
                    + " delText delInstrText tblCaption tblDescription"
                    + " customXmlDelRangeEnd smartTagPr customXmlPr rsid nsid tmpl proofErr permStart permEnd dataBinding"
                    + " embedRegular embedBold embedItalic embedBoldItalic printerSettings custDataLst sheetProtection protectedRanges"
                    + " customSheetViews tracked-changes change change-start change-end font-face-src");

    private static final Pattern UNSEEN_ATTRIBUTES =
            Pattern.compile("rsid\\w*|paragraph-rsid|paraId|textId|anchorId|editId|tplc"
                    + "|durableId|uid|user|codeName|protection-key.*|printer-name");

    private static final Set<String> PICTURES = names("docPr cNvPr imagedata theme clrScheme fontScheme fmtScheme");

    /** OpenDocument's fields that a viewer would compute again from the properties, the file's name or its own user. */
    private static final Pattern FROZEN_FIELDS = Pattern.compile("title|subject|description|keywords|user-defined"
            + "|(initial-)?creator|(creation|modification|print)-(date|time)|printed-by|editing-(cycles|duration)"
            + "|(file|template|author)-name|author-initials|sender-.*|database-(display|name|row-number)");

    private final String part;
    private final Set<String> references = new HashSet<>();
    private final BitSet usedStrings;
    private int strings;
    private boolean inCellOfString;
    private String element = "";

    /** The last element that began at each depth, which for the depth of a new one is its elder sibling. */
    private final Map<Integer, String> lastAtDepth = new HashMap<>();

    /** @param usedStrings the numbers of a workbook's shared strings that cells show, to which each sheet adds */
    OfficeXml(String part, BitSet usedStrings) {
        this.part = part;
        this.usedStrings = usedStrings;
    }

    /** The ids of relationships, or for OpenDocument the names of parts, that the copy uses. */
    Set<String> references() {
        return references;
    }

    @Override
    public Action element(XMLStreamReader xml, int depth) {
        String name = xml.getLocalName();
        element = name;
        String elder = lastAtDepth.put(depth, name);
        lastAtDepth.remove(depth + 1);
        String namespace = String.valueOf(xml.getNamespaceURI());
        if (name.equals("c")) inCellOfString = "s".equals(xml.getAttributeValue(null, "t"));
        if (name.equals("si") && depth == 1) return usedStrings.get(strings++) ? Action.KEEP : Action.EMPTY;
        // A frame's later children stand in for its first, in programs that cannot show that.
        if (name.equals("image") && ("table".equals(elder) || "object".equals(elder))) return Action.DROP;
        if (namespace.endsWith(":text:1.0") && FROZEN_FIELDS.matcher(name).matches()) return Action.UNWRAP;
        if (name.equals("moveTo") && namespace.contains("/drawingml/")) return Action.KEEP;
        Set<String> listed = depth == 1 ? ONLY_THESE.get(part) : null;
        if (listed != null) return listed.contains(name) ? Action.KEEP : Action.DROP;
        if (UNSEEN_ELEMENTS.contains(name) || isExtension(xml)) return Action.DROP;
        if (name.equals("placeholder") && part.startsWith("word/")) return Action.DROP;
        return INSERTIONS.contains(name) ? Action.UNWRAP : Action.KEEP;
    }

    @Override
    public @Nullable String attribute(QName element, QName attribute, String value) {
        String name = attribute.getLocalPart();
        if (attribute.getNamespaceURI().endsWith("/relationships")
                || name.equals("href")
                || name.equalsIgnoreCase("relid")) {
            // Its target is the printer's settings.
            if (element.getLocalPart().equals("pageSetup")) return null;
            references.add(value.replaceAll("^\\./|/$", ""));
        } else if (PICTURES.contains(element.getLocalPart()) && name.matches("name|descr|title")) {
            return "";
        }
        return name.length() > 2 && UNSEEN_ATTRIBUTES.matcher(name).matches() ? null : value;
    }

    @Override
    public void text(String text) {
        if (inCellOfString && element.equals("v") && !text.isBlank()) usedStrings.set(Integer.parseInt(text.strip()));
    }

    /**
     * A program may ignore these. Those of drawings and slides hold ids, and pictures as they were before they were edited.
     * Those of sheets and charts hold what they show, such as sparklines.
     */
    private static boolean isExtension(XMLStreamReader xml) {
        return xml.getLocalName().equals("extLst")
                && String.valueOf(xml.getNamespaceURI()).matches(".*/(drawingml|presentationml)/(2006/)?main");
    }

    private static Set<String> names(String list) {
        return Set.of(list.split(" "));
    }
}
