package org.hollowmere.newsroom.attachment;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import java.util.zip.ZipOutputStream;
import javax.xml.stream.XMLEventFactory;
import javax.xml.stream.XMLEventReader;
import javax.xml.stream.XMLEventWriter;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.events.Attribute;
import javax.xml.stream.events.StartElement;
import javax.xml.stream.events.XMLEvent;

/**
 * Takes out of an office file the addresses that {@link LinkSearch} finds. A link keeps its words and leads nowhere, and a
 * cell keeps its value and loses its formula.
 */
final class LinkRemoval {
    private static final String DEAD_FIELD = "HYPERLINK \"" + Addresses.NOWHERE + "\"";

    /** Excel makes this list of formulas anew, and calls a file damaged if it names one that has gone. */
    private static final String LIST_OF_FORMULAS = "xl/calcChain.xml";

    private final XMLEventFactory events = XMLEventFactory.newDefaultFactory();
    private final LinkSearch search;

    private LinkRemoval(LinkSearch search) {
        this.search = search;
    }

    static void applyTo(Path file) throws IOException {
        Path rewritten = file.resolveSibling("rewritten");
        try (var archive = new ZipFile(file.toFile());
                var out = new ZipOutputStream(Files.newOutputStream(rewritten))) {
            for (ZipEntry part : archive.stream().toList()) {
                if (part.getName().equals(LIST_OF_FORMULAS)) continue;
                out.putNextEntry(new ZipEntry(part.getName()));
                LinkSearch search = Part.isXml(part.getName()) && part.getSize() > 0
                        ? LinkSearch.in(archive.getInputStream(part))
                        : null;
                if (search != null && search.canMend()) new LinkRemoval(search).copy(archive.getInputStream(part), out);
                else archive.getInputStream(part).transferTo(out);
            }
        } catch (XMLStreamException | IllegalArgumentException e) {
            throw new IOException("a part is malformed", e);
        }
        Files.move(rewritten, file, StandardCopyOption.REPLACE_EXISTING);
    }

    private void copy(InputStream part, OutputStream out) throws XMLStreamException {
        XMLEventReader in = XMLInputFactory.newDefaultFactory().createXMLEventReader(Part.readXml(part));
        XMLEventWriter writer =
                XMLOutputFactory.newDefaultFactory().createXMLEventWriter(new BufferedOutputStream(out), UTF_8.name());
        for (int number = -1; in.hasNext(); ) {
            XMLEvent event = in.nextEvent();
            if (event.isStartDocument()) {
                writer.add(events.createStartDocument(UTF_8.name()));
            } else if (!event.isStartElement()) {
                writer.add(event);
            } else if (!search.inText.get(++number)) {
                writer.add(withoutAddresses(event.asStartElement(), number));
            } else {
                var _ = in.getElementText();
                StartElement start = event.asStartElement();
                if (!LinkSearch.isInstruction(start.getName().getLocalPart())) continue;
                writer.add(withoutAddresses(start, number));
                if (search.firstPieces.get(number)) writer.add(events.createCharacters(DEAD_FIELD));
                writer.add(events.createEndElement(start.getName(), null));
            }
        }
        writer.flush();
    }

    private StartElement withoutAddresses(StartElement start, int number) {
        var kept = new ArrayList<Attribute>();
        start.getAttributes().forEachRemaining(attribute -> {
            String name = attribute.getName().getLocalPart();
            if (!search.inAttributes.contains(new LinkSearch.Place(number, attribute.getName()))) kept.add(attribute);
            else if (!isOptional(name))
                kept.add(events.createAttribute(
                        attribute.getName(), name.equals("instr") ? DEAD_FIELD : Addresses.NOWHERE));
        });
        return events.createStartElement(start.getName(), kept.iterator(), start.getNamespaces());
    }

    /** Without the first two, a cell shows the text that it holds. */
    private static boolean isOptional(String attribute) {
        return attribute.equals("formula")
                || attribute.equals("string-value")
                || LinkSearch.OPAQUE_ATTRIBUTES.contains(attribute)
                || LinkSearch.BESIDE_TARGET.contains(attribute);
    }
}
