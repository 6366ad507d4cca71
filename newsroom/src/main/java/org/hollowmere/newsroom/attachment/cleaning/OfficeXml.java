package org.hollowmere.newsroom.attachment.cleaning;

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

    private static final Set<String> INSERTIONS = names("ins moveTo smartTag customXml");

    private static final Set<String> UNSEEN_ELEMENTS =
            names("del moveFrom moveFromRangeStart moveFromRangeEnd moveToRangeStart"
                    + " moveToRangeEnd rPrChange pPrChange sectPrChange tblPrChange tblPrExChange tblGridChange trPrChange tcPrChange"
                    + " numberingChange cellIns cellDel cellMerge customXmlInsRangeStart customXmlInsRangeEnd customXmlDelRangeStart"
                    + " customXmlDelRangeEnd smartTagPr customXmlPr rsid nsid tmpl proofErr permStart permEnd dataBinding"
                    + " embedRegular embedBold embedItalic embedBoldItalic printerSettings custDataLst sheetProtection protectedRanges"
                    + " customSheetViews tracked-changes change change-start change-end font-face-src");

    private static final Pattern UNSEEN_ATTRIBUTES =
            Pattern.compile("rsid\\w*|paragraph-rsid|paraId|textId|anchorId|editId|tplc"
                    + "|durableId|uid|user|codeName|protection-key.*|printer-name");

    private static final Set<String> PICTURES = names("docPr cNvPr imagedata theme clrScheme fontScheme fmtScheme");

    private final String part;
    private final Set<String> references = new HashSet<>();

    OfficeXml(String part) {
        this.part = part;
    }

    /** The ids of relationships, or for OpenDocument the names of parts, that the copy uses. */
    Set<String> references() {
        return references;
    }

    @Override
    public Action element(XMLStreamReader xml, int depth) {
        String name = xml.getLocalName();
        Set<String> listed = depth == 1 ? ONLY_THESE.get(part) : null;
        if (listed != null) return listed.contains(name) ? Action.KEEP : Action.DROP;
        if (UNSEEN_ELEMENTS.contains(name) || isExtension(xml)) return Action.DROP;
        if (name.equals("placeholder") && part.startsWith("word/")) return Action.DROP;
        return INSERTIONS.contains(name) ? Action.UNWRAP : Action.KEEP;
    }

    @Override
    public @Nullable String attribute(QName element, QName attribute, String value) {
        String name = attribute.getLocalPart();
        if (attribute.getNamespaceURI().endsWith("/relationships") || name.equals("href") || name.equals("relid")) {
            // Its target is the printer's settings.
            if (element.getLocalPart().equals("pageSetup")) return null;
            references.add(value.replaceFirst("^\\./", ""));
        } else if (PICTURES.contains(element.getLocalPart()) && name.matches("name|descr|title")) {
            return "";
        }
        return name.length() > 2 && UNSEEN_ATTRIBUTES.matcher(name).matches() ? null : value;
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
