package org.hollowmere.cleaner.formats;

import java.util.BitSet;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import javax.xml.namespace.QName;
import javax.xml.stream.XMLStreamReader;
import org.hollowmere.cleaner.formats.XmlFilter.Action;
import org.jspecify.annotations.Nullable;

/**
 * What stays of a part that has an Office Open XML file's content. Insertions are accepted. Of the parts that describe the whole
 * file only listed elements stay. From the others go the history of edits, the numbers that tie a file to its other
 * versions, the hashes of passwords, and what a picture was called.
 */
final class OfficeXml implements PartRules {
    private static final Map<String, Set<String>> ONLY_THESE = Map.of(
            "word/settings.xml",
            names(
                    "evenAndOddHeaders mirrorMargins defaultTabStop autoHyphenation displayBackgroundShape footnotePr endnotePr compat mathPr"),
            "xl/workbook.xml",
            names("workbookPr bookViews sheets definedNames calcPr pivotCaches"),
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
                    + " customSheetViews dataValidations signatureline alias");

    private static final Pattern UNSEEN_ATTRIBUTES = Pattern.compile(
            "rsid\\w*|paraId|textId|anchorId|editId|tplc" + "|durableId|uid|user|codeName|refreshed(By|Date.*)");

    private static final Set<String> PICTURES = names("docPr cNvPr imagedata theme clrScheme fontScheme fmtScheme");

    private final String part;
    private final Set<String> references = new HashSet<>();
    private final BitSet usedStrings;
    private final boolean unused;
    private int strings;
    private boolean inCellOfString;
    private boolean evenPagesDiffer;
    private boolean firstPageDiffers;
    private String element = "";

    /**
     * Each sheet adds to {@code usedStrings} the numbers of the shared strings that it shows. A layout or a master that is
     * {@code unused} by any slide loses its shapes.
     */
    OfficeXml(String part, BitSet usedStrings, boolean unused) {
        this.unused = unused;
        this.part = part;
        this.usedStrings = usedStrings;
    }

    @Override
    public Set<String> references() {
        return references;
    }

    @Override
    public Action element(XMLStreamReader xml, int depth) {
        String name = xml.getLocalName();
        element = name;
        String namespace = String.valueOf(xml.getNamespaceURI());
        if (name.equals("c")) inCellOfString = "s".equals(xml.getAttributeValue(null, "t"));
        if (name.equals("si") && depth == 1) return usedStrings.get(strings++) ? Action.KEEP : Action.EMPTY;
        if (unused && name.matches("sp|pic|grpSp|cxnSp|graphicFrame|timing")) return Action.DROP;
        if (name.equals("headerFooter")) {
            evenPagesDiffer = isOn(xml, "differentOddEven");
            firstPageDiffers = isOn(xml, "differentFirst");
        }
        if (name.equals("evenHeader") || name.equals("evenFooter")) return evenPagesDiffer ? Action.KEEP : Action.DROP;
        if (name.equals("firstHeader") || name.equals("firstFooter"))
            return firstPageDiffers ? Action.KEEP : Action.DROP;
        if (name.equals("binData")) throw new HeldBack(Verdict.UNKNOWN_PART, "w:binData");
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
            references.add(value);
        } else if (PICTURES.contains(element.getLocalPart()) && name.matches("name|descr|title")) {
            return "";
        } else if (element.getLocalPart().equals("definedName") && name.matches("comment|description|help")) {
            return null;
        } else if (name.equals("alt")) {
            return null;
        } else if (element.getLocalPart().equals("fld") && name.equals("type") && value.matches("file\\d?|author")) {
            // A field of no type keeps its words.
            return null;
        }
        return name.length() > 2 && UNSEEN_ATTRIBUTES.matcher(name).matches() ? null : value;
    }

    @Override
    public String text(String text) {
        if (inCellOfString && element.equals("v") && !text.isBlank()) usedStrings.set(Integer.parseInt(text.strip()));
        return text;
    }

    /**
     * A program may ignore these. Those of drawings and slides hold ids, and pictures as they were before they were edited.
     * Those of sheets and charts hold what they show, such as sparklines.
     */
    private static boolean isExtension(XMLStreamReader xml) {
        return xml.getLocalName().equals("extLst")
                && String.valueOf(xml.getNamespaceURI()).matches(".*/(drawingml|presentationml)/(2006/)?main");
    }

    private static boolean isOn(XMLStreamReader xml, String attribute) {
        return String.valueOf(xml.getAttributeValue(null, attribute)).matches("1|true");
    }

    private static Set<String> names(String list) {
        return Set.of(list.split(" "));
    }
}
