package org.hollowmere.newsroom.attachment;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import javax.xml.namespace.QName;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/**
 * What a file shows its reader, as far as mat2 can change it: one line for each part. mat2 moves a document's words,
 * keeps only a picture's first page or frame, and drops the files that are attached to a PDF. A part of a kind that is
 * not understood here must keep every byte.
 */
record Contents(List<String> parts) {
    /** The parts of an office file that cleaning is meant to empty or remove. */
    private static final Pattern HIDDEN_PARTS = Pattern.compile("(docProps|customXml|\\[trash]|Thumbnails"
            + "|Configurations2)/.*|meta\\.xml|layout-cache|(word/)?settings\\.xml"
            + "|(word|ppt|xl)/((printerSettings|tags|theme)/.*|comments\\d+\\.xml)");

    /** Tracked deletions, and the definitions of number formats. */
    private static final Set<String> HIDDEN_ELEMENTS = Set.of("del", "tracked-changes", "styles", "automatic-styles");

    private static final QName RUN = new QName("http://schemas.openxmlformats.org/wordprocessingml/2006/main", "r");

    private static final Pattern PDF_ATTACHMENT = Pattern.compile("/EmbeddedFile\\b|/EF\\s*<<");

    static Contents of(Path file) throws IOException {
        var parts = new ArrayList<String>();
        Part.walk(file, part -> {
            if (part.depth() > 0 && HIDDEN_PARTS.matcher(part.name()).matches()) return;
            String shown = describe(part);
            if (!shown.isEmpty()) parts.add(part.archives() + part.name() + ": " + shown);
        });
        return new Contents(parts.stream().sorted().toList());
    }

    private static String describe(Part part) throws IOException, XMLStreamException {
        if (part.name().equals(OfficeRepair.NUMBERING)) return "the numbers of lists";
        InputStream content = part.content();
        return switch (part.format()) {
            case TIFF -> hasSecondPage(content) ? "pages" : "a picture";
            case PNG -> isAnimated(content) ? "frames" : "a picture";
            case PDF -> ByteSearch.finds(PDF_ATTACHMENT, content) ? "pages and files" : "pages";
            case SOUND, MEDIA -> "a picture or a recording";
            case ZIP, OPAQUE, OTHER -> part.isXml() ? words(Part.readXml(content)) : bytes(content);
        };
    }

    /**
     * A checksum of the text in its order, or nothing if there is no text. In one of Word's runs a space counts too, and
     * so does each element, such as a hyphen, a picture or a footnote's mark.
     */
    private static String words(XMLStreamReader xml) throws XMLStreamException {
        var sum = new CRC32();
        int runDepth = 0;
        while (xml.hasNext()) {
            xml.next();
            if (xml.isStartElement() && HIDDEN_ELEMENTS.contains(xml.getLocalName())) {
                skipElement(xml);
            } else if (xml.isStartElement()) {
                if (runDepth > 0 || xml.getName().equals(RUN)) runDepth++;
                sum.update((runDepth == 2 ? xml.getLocalName() : formulaLanguage(xml)).getBytes(UTF_8));
            } else if (xml.isEndElement() && runDepth > 0) {
                runDepth--;
            } else if (xml.isCharacters()) {
                sum.update((runDepth == 2 ? xml.getText() : xml.getText().strip()).getBytes(UTF_8));
            }
        }
        return sum.getValue() == 0 ? "" : "words " + sum.getValue();
    }

    private static void skipElement(XMLStreamReader xml) throws XMLStreamException {
        for (int depth = 1; depth > 0; ) {
            xml.next();
            if (xml.isStartElement()) depth++;
            else if (xml.isEndElement()) depth--;
        }
    }

    /** An OpenDocument formula begins with a namespace's prefix, and shows an error if that is not declared. */
    private static String formulaLanguage(XMLStreamReader xml) {
        String formula = xml.getAttributeValue(null, "formula");
        if (formula == null || !formula.contains(":")) return "";
        return String.valueOf(xml.getNamespaceURI(formula.substring(0, formula.indexOf(':'))));
    }

    private static String bytes(InputStream content) throws IOException {
        var checked = new CheckedInputStream(content, new CRC32());
        checked.transferTo(OutputStream.nullOutputStream());
        return "bytes " + checked.getChecksum().getValue();
    }

    /** Each page has a directory, which ends with the place of the next (TIFF 6.0, section 2). */
    private static boolean hasSecondPage(InputStream tiff) throws IOException {
        ByteBuffer header = read(tiff, 8);
        ByteOrder order = header.get(0) == 'I' ? ByteOrder.LITTLE_ENDIAN : ByteOrder.BIG_ENDIAN;
        tiff.skipNBytes(Integer.toUnsignedLong(header.order(order).getInt(4)) - 8);
        tiff.skipNBytes(12L * Short.toUnsignedInt(read(tiff, 2).order(order).getShort()));
        return read(tiff, 4).getInt() != 0;
    }

    /** An animated PNG has an acTL chunk before its first picture. */
    private static boolean isAnimated(InputStream png) throws IOException {
        png.skipNBytes(8);
        while (true) {
            long length = Integer.toUnsignedLong(read(png, 4).getInt());
            String type = new String(png.readNBytes(4), ISO_8859_1);
            if (type.equals("acTL") || type.equals("IDAT")) return type.equals("acTL");
            png.skipNBytes(length + 4);
        }
    }

    private static ByteBuffer read(InputStream in, int length) throws IOException {
        byte[] bytes = in.readNBytes(length);
        if (bytes.length < length) throw new IOException("a picture is cut short");
        return ByteBuffer.wrap(bytes);
    }
}
