package org.hollowmere.cleaner;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Writes the smallest office files that have their formats' real namespaces and lists of relationships. */
final class Packages {
    private static final String OPEN_XML = "http://schemas.openxmlformats.org/";
    private static final String OASIS = "urn:oasis:names:tc:opendocument:xmlns:";
    private static final String NAMESPACES =
            (" xmlns:w='%1$swordprocessingml/2006/main' xmlns:a='%1$sdrawingml/2006/main'"
                            + " xmlns:r='%1$sofficeDocument/2006/relationships' xmlns:m='%1$sofficeDocument/2006/math'"
                            + " xmlns:text='%2$stext:1.0' xmlns:draw='%2$sdrawing:1.0' xmlns:table='%2$stable:1.0'"
                            + " xmlns:office='%2$soffice:1.0' xmlns:style='%2$sstyle:1.0' xmlns:xlink='http://www.w3.org/1999/xlink'")
                    .formatted(OPEN_XML, OASIS);

    private Packages() {}

    static String xml(String root, String content) {
        return "<" + root + NAMESPACES + ">" + content + "</" + root + ">";
    }

    static byte[] docx(String body, String... namesAndParts) throws IOException {
        return openXml("word/", "document.xml", xml("w:document", "<w:body>" + body + "</w:body>"), namesAndParts);
    }

    static byte[] xlsx(String sheets, String... namesAndParts) throws IOException {
        return openXml("xl/", "workbook.xml", xml("workbook", "<sheets>" + sheets + "</sheets>"), namesAndParts);
    }

    static byte[] odt(String content, String... namesAndParts) throws IOException {
        var all = new ArrayList<>(List.of("mimetype", "application/vnd.oasis.opendocument.text"));
        all.addAll(List.of("content.xml", xml("office:document-content", content)));
        all.addAll(List.of(namesAndParts));
        return Samples.zip(all.toArray(String[]::new));
    }

    /** A document that says only "The minutes.", and has that author among its properties. */
    static byte[] writtenBy(String author) throws IOException {
        return odt("<text:p>The minutes.</text:p>", "meta.xml", "<meta><creator>" + author + "</creator></meta>");
    }

    static String run(String text) {
        return "<w:r><w:t>" + text + "</w:t></w:r>";
    }

    /** The main part lists each of the others, with its name for an id. */
    private static byte[] openXml(String folder, String main, String content, String... namesAndParts)
            throws IOException {
        var all = new ArrayList<>(List.of("[Content_Types].xml", "<Types/>", folder + main, content));
        var listed = new StringBuilder();
        for (int i = 0; i < namesAndParts.length; i += 2) {
            all.addAll(List.of(folder + namesAndParts[i], namesAndParts[i + 1]));
            listed.append(relationship(namesAndParts[i]));
        }
        all.addAll(List.of("_rels/.rels", "<Relationships>" + relationship(folder + main) + "</Relationships>"));
        all.addAll(List.of(folder + "_rels/" + main + ".rels", "<Relationships>" + listed + "</Relationships>"));
        return Samples.zip(all.toArray(String[]::new));
    }

    private static String relationship(String target) {
        return "<Relationship Id='%1$s' Target='%1$s'/>".formatted(target);
    }
}
