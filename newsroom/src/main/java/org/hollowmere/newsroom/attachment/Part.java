package org.hollowmere.newsroom.attachment;

import static java.util.Objects.requireNonNull;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/**
 * A file that is no ZIP archive, or one that lies in such an archive.
 *
 * @param archives the names of the archives around it, each with a slash after it
 * @param depth how many they are
 */
record Part(String archives, String name, int depth, FileFormat format, InputStream content) {
    private static final int MAX_DEPTH = 3;

    /** The ZIP format's own, for names that are not marked as UTF-8. */
    private static final Charset NAMES = Charset.forName("IBM437");

    interface Visitor {
        void visit(Part part) throws IOException, XMLStreamException;

        default void enter(Part archive) throws IOException {}
    }

    /** It fails if a part cannot be read. */
    static void walk(Path file, Visitor visitor) throws IOException {
        try (InputStream in = Files.newInputStream(file)) {
            of("", requireNonNull(file.getFileName()).toString(), 0, in).walk(visitor);
        } catch (XMLStreamException | IllegalArgumentException e) {
            throw new IOException("a part of the archive is malformed", e);
        }
    }

    static XMLStreamReader readXml(InputStream content) throws XMLStreamException {
        XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        factory.setProperty(XMLInputFactory.IS_COALESCING, true);
        return factory.createXMLStreamReader(content);
    }

    /** Whether it is one of the XML parts of an office file. */
    boolean isXml() {
        return depth > 0 && format == FileFormat.OTHER && isXml(name);
    }

    static boolean isXml(String name) {
        return name.matches("(?s).*\\.(xml|rels|rdf)");
    }

    private static Part of(String archives, String name, int depth, InputStream in) throws IOException {
        // Readers of XML and of archives close their input, which here has more members to come.
        var content = new BufferedInputStream(in) {
            @Override
            public void close() {}
        };
        content.mark(FileFormat.SIGNATURE_LENGTH);
        byte[] start = content.readNBytes(FileFormat.SIGNATURE_LENGTH);
        content.reset();
        return new Part(archives, name, depth, FileFormat.of(start), content);
    }

    private void walk(Visitor visitor) throws IOException, XMLStreamException {
        if (format != FileFormat.ZIP) {
            if (!isEmpty()) visitor.visit(this);
            return;
        }
        if (depth == MAX_DEPTH) throw new IOException("archives are nested too deeply");
        visitor.enter(this);
        String around = depth == 0 ? "" : archives + name + "/";
        try (var zip = new ZipInputStream(content, NAMES)) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                of(around, entry.getName(), depth + 1, zip).walk(visitor);
            }
        }
    }

    private boolean isEmpty() throws IOException {
        content.mark(1);
        boolean empty = content.read() < 0;
        content.reset();
        return empty;
    }
}
