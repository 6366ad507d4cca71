package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.io.BufferedWriter;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.Writer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import javax.xml.namespace.QName;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jspecify.annotations.Nullable;

/** Copies XML without its comments, instructions and type definition, and without what its rules leave out. */
final class XmlFilter {
    enum Action {
        KEEP,
        DROP,
        /** The element goes, and its content stays. */
        UNWRAP,
        /** The element stays, and its content goes. */
        EMPTY
    }

    interface Rules {
        /** The reader is at the element's start. The root's depth is 0. */
        Action element(XMLStreamReader xml, int depth);

        /** The value to write, or null for none. */
        @Nullable
        String attribute(QName element, QName attribute, String value) throws IOException;

        /** What to write in its place. */
        default String text(String text) {
            return text;
        }
    }

    /** An open element. One that was unwrapped has no name, and leaves its namespaces for its children to declare. */
    private record Open(String name, Map<String, String> namespaces) {}

    /** With no type definition nothing expands, but each ampersand of a large sheet would count against the first two. */
    static final Map<String, Integer> LIMITS = Map.of(
            "jdk.xml.maxGeneralEntitySizeLimit", 0, "jdk.xml.totalEntitySizeLimit", 0, "jdk.xml.maxElementDepth", 1000);

    private final Deque<Open> open = new ArrayDeque<>();
    private final XMLStreamReader xml;
    private final Rules rules;
    private final Writer out;
    private boolean inStartTag;

    private XmlFilter(XMLStreamReader xml, Rules rules, Writer out) {
        this.xml = xml;
        this.rules = rules;
        this.out = out;
    }

    static XMLStreamReader read(byte[] content) throws XMLStreamException {
        XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        factory.setProperty(XMLInputFactory.IS_COALESCING, true);
        LIMITS.forEach(factory::setProperty);
        return factory.createXMLStreamReader(new ByteArrayInputStream(content));
    }

    static byte[] apply(byte[] content, Rules rules) throws IOException {
        var bytes = new ByteArrayOutputStream(content.length);
        try (var out = new BufferedWriter(new OutputStreamWriter(bytes, UTF_8))) {
            out.write("<?xml version=\"1.0\" encoding=\"UTF-8\" standalone=\"yes\"?>\n");
            new XmlFilter(read(content), rules, out).copy();
        } catch (XMLStreamException e) {
            throw new IOException("XML is malformed", e);
        }
        return bytes.toByteArray();
    }

    private void copy() throws XMLStreamException, IOException {
        while (xml.hasNext()) {
            xml.next();
            if (xml.isStartElement()) {
                start(rules.element(xml, open.size()));
            } else if (xml.isEndElement()) {
                end();
            } else if (xml.isCharacters() && !open.isEmpty()) {
                closeStartTag();
                escape(rules.text(xml.getText()), false);
            }
        }
    }

    private void start(Action action) throws XMLStreamException, IOException {
        if (action == Action.DROP) {
            skipContent();
            return;
        }
        closeStartTag();
        var namespaces = new LinkedHashMap<>(open.isEmpty() ? Map.<String, String>of() : open.getFirst().namespaces);
        for (int i = 0; i < xml.getNamespaceCount(); i++) {
            String prefix = requireNonNullElse(xml.getNamespacePrefix(i), "");
            namespaces.put(
                    prefix.isEmpty() ? "xmlns" : "xmlns:" + prefix, requireNonNullElse(xml.getNamespaceURI(i), ""));
        }
        QName element = xml.getName();
        open.push(action != Action.UNWRAP ? new Open(written(element), Map.of()) : new Open("", namespaces));
        if (action == Action.UNWRAP) return;
        out.write("<" + written(element));
        for (var namespace : namespaces.entrySet()) attribute(namespace.getKey(), namespace.getValue());
        for (int i = 0; i < xml.getAttributeCount(); i++) {
            String value = rules.attribute(element, xml.getAttributeName(i), xml.getAttributeValue(i));
            if (value != null) attribute(written(xml.getAttributeName(i)), value);
        }
        inStartTag = true;
        if (action == Action.EMPTY) {
            skipContent();
            end();
        }
    }

    private void end() throws IOException {
        String name = open.pop().name;
        if (name.isEmpty()) return;
        out.write(inStartTag ? "/>" : "</" + name + ">");
        inStartTag = false;
    }

    private void skipContent() throws XMLStreamException {
        for (int depth = 1; depth > 0; ) {
            xml.next();
            if (xml.isStartElement()) depth++;
            else if (xml.isEndElement()) depth--;
        }
    }

    private void closeStartTag() throws IOException {
        if (inStartTag) out.write('>');
        inStartTag = false;
    }

    private void attribute(String name, String value) throws IOException {
        out.write(" " + name + "=\"");
        escape(value, true);
        out.write('"');
    }

    /** The JDK's writer leaves line breaks in an attribute as they are, and a reader then takes them for spaces. */
    private void escape(String text, boolean inAttribute) throws IOException {
        int start = 0;
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            String escaped = switch (c) {
                case '&' -> "&amp;";
                case '<' -> "&lt;";
                case '>' -> "&gt;";
                case '\r' -> "&#13;";
                case '"', '\n', '\t' -> inAttribute ? "&#" + (int) c + ";" : null;
                default -> null;
            };
            if (escaped == null) continue;
            out.write(text, start, i - start);
            out.write(escaped);
            start = i + 1;
        }
        out.write(text, start, text.length() - start);
    }

    private static String written(QName name) {
        return name.getPrefix().isEmpty() ? name.getLocalPart() : name.getPrefix() + ":" + name.getLocalPart();
    }
}
