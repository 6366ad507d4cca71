package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.ArrayList;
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

    private final XMLEventFactory events = XMLEventFactory.newDefaultFactory();
    private final LinkSearch search;

    private LinkRemoval(LinkSearch search) {
        this.search = search;
    }

    static byte[] apply(byte[] part, LinkSearch search) throws XMLStreamException {
        var mended = new ByteArrayOutputStream(part.length);
        new LinkRemoval(search).copy(part, mended);
        return mended.toByteArray();
    }

    private void copy(byte[] part, OutputStream out) throws XMLStreamException {
        XMLEventReader in = XMLInputFactory.newDefaultFactory().createXMLEventReader(XmlFilter.read(part));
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
