package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.Map;
import org.w3c.dom.Element;

/**
 * Has a workbook's copy show the results that were saved in it. Calc computes them again, in its own language, unless the file
 * names a program that it trusts. So the copy of any such file names the same one, which says nothing of its owner's.
 */
final class SavedResults {
    private static final String PROGRAM = "LibreOffice";
    private static final String OPEN_XML = "http://schemas.openxmlformats.org/officeDocument/2006/";
    private static final String OPEN_DOCUMENT = "urn:oasis:names:tc:opendocument:xmlns:";

    private SavedResults() {}

    static void keep(Map<String, byte[]> original, Map<String, byte[]> copy) throws IOException {
        if (copy.containsKey("xl/workbook.xml") && isTrusted(original, "docProps/app.xml", "Application")) {
            String part = "<Properties xmlns='%sextended-properties'><Application>%s</Application></Properties>"
                    .formatted(OPEN_XML, PROGRAM);
            copy.put("docProps/app.xml", part.getBytes(UTF_8));
            list(
                    copy,
                    OfficeFiles.TYPES,
                    "Override",
                    Map.of(
                            "PartName",
                            "/docProps/app.xml",
                            "ContentType",
                            "application/vnd.openxmlformats-officedocument.extended-properties+xml"));
            list(
                    copy,
                    OfficeFiles.ENTRANCE,
                    "Relationship",
                    Map.of(
                            "Id",
                            "app",
                            "Type",
                            OPEN_XML + "relationships/extended-properties",
                            "Target",
                            "docProps/app.xml"));
        }
        if (!new String(original.getOrDefault("mimetype", new byte[0]), UTF_8).contains("spreadsheet")) return;
        if (isTrusted(original, "meta.xml", "generator"))
            add(copy, "meta", "meta", "<generator>" + PROGRAM + "</generator>");
        if (isComputedByHand(original)) {
            add(
                    copy,
                    "settings",
                    "config",
                    "<config-item-set xmlns:ooo='http://openoffice.org/2004/office' config:name='ooo:configuration-settings'>"
                            + "<config-item config:name='AutoCalculate' config:type='boolean'>false</config-item></config-item-set>");
        }
    }

    private static boolean isTrusted(Map<String, byte[]> original, String name, String element) throws IOException {
        byte[] part = original.get(name);
        return part != null
                && XmlTree.all(XmlTree.parse(part), element).stream()
                        .anyMatch(program -> program.getTextContent().matches("(LibreOffice|Collabora|Microsoft ).*"));
    }

    private static boolean isComputedByHand(Map<String, byte[]> original) throws IOException {
        byte[] part = original.get("settings.xml");
        return part != null
                && XmlTree.all(XmlTree.parse(part), "config-item").stream()
                        .anyMatch(item -> XmlTree.attribute(item, "name").equals("AutoCalculate")
                                && item.getTextContent().equals("false"));
    }

    /** A part of an OpenDocument file. */
    private static void add(Map<String, byte[]> copy, String kind, String namespace, String content)
            throws IOException {
        String part = """
                <office:document-%1$s xmlns:office='%2$soffice:1.0' xmlns='%2$s%3$s:1.0' xmlns:%3$s='%2$s%3$s:1.0'>
                <office:%1$s>%4$s</office:%1$s></office:document-%1$s>""".formatted(kind, OPEN_DOCUMENT, namespace, content);
        copy.put(kind + ".xml", part.getBytes(UTF_8));
        list(
                copy,
                OfficeFiles.MANIFEST,
                "manifest:file-entry",
                Map.of("manifest:full-path", kind + ".xml", "manifest:media-type", "text/xml"));
    }

    private static void list(Map<String, byte[]> copy, String name, String element, Map<String, String> attributes)
            throws IOException {
        byte[] part = copy.get(name);
        if (part == null) return;
        Element list = XmlTree.parse(part);
        Element entry = list.getOwnerDocument().createElementNS(list.getNamespaceURI(), element);
        attributes.forEach(
                (key, value) -> entry.setAttributeNS(key.contains(":") ? list.getNamespaceURI() : null, key, value));
        list.appendChild(entry);
        copy.put(name, XmlTree.write(list));
    }
}
