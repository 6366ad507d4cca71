package org.hollowmere.newsroom.attachment;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Queue;
import javax.xml.namespace.QName;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import javax.xml.transform.TransformerException;
import javax.xml.transform.TransformerFactory;
import javax.xml.transform.dom.DOMSource;
import javax.xml.transform.stream.StreamResult;
import org.w3c.dom.Document;
import org.w3c.dom.Element;
import org.w3c.dom.Node;
import org.xml.sax.SAXException;

/**
 * Undoes mat2's sorting of an XML part. It sorts the root's grandchildren by name, which moves every table of a Word
 * document behind its last paragraph. The sort is stable, so the original's order of names is enough to undo it.
 */
final class ElementOrder {
    private ElementOrder() {}

    static byte[] restore(InputStream original, byte[] cleaned) throws IOException {
        try {
            List<List<QName>> wanted = grandchildren(original);
            List<List<QName>> sorted = grandchildren(new ByteArrayInputStream(cleaned));
            if (wanted.equals(sorted) || wanted.size() != sorted.size()) return cleaned;

            DocumentBuilderFactory factory = DocumentBuilderFactory.newDefaultNSInstance();
            factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
            Document document = factory.newDocumentBuilder().parse(new ByteArrayInputStream(cleaned));
            List<Element> parents = children(document.getDocumentElement());
            for (int i = 0; i < parents.size(); i++) reorder(parents.get(i), wanted.get(i));

            var out = new ByteArrayOutputStream();
            TransformerFactory.newDefaultInstance()
                    .newTransformer()
                    .transform(new DOMSource(document), new StreamResult(out));
            return out.toByteArray();
        } catch (XMLStreamException | ParserConfigurationException | SAXException | TransformerException e) {
            throw new IOException("a part is malformed", e);
        }
    }

    private static void reorder(Element parent, List<QName> order) {
        var byName = new HashMap<QName, Queue<Element>>();
        for (Element child : children(parent)) {
            byName.computeIfAbsent(new QName(child.getNamespaceURI(), child.getLocalName()), _ -> new ArrayDeque<>())
                    .add(child);
        }
        for (QName name : order) {
            Queue<Element> left = byName.get(name);
            if (left != null && !left.isEmpty()) parent.appendChild(left.remove());
        }
    }

    private static List<List<QName>> grandchildren(InputStream content) throws XMLStreamException {
        var names = new ArrayList<List<QName>>();
        XMLStreamReader xml = Part.readXml(content);
        for (int depth = 0; xml.hasNext(); ) {
            xml.next();
            if (xml.isEndElement()) depth--;
            if (!xml.isStartElement()) continue;
            if (depth == 1) names.add(new ArrayList<>());
            if (depth == 2) names.getLast().add(xml.getName());
            depth++;
        }
        return names;
    }

    private static List<Element> children(Element parent) {
        var children = new ArrayList<Element>();
        for (Node child = parent.getFirstChild(); child != null; child = child.getNextSibling()) {
            if (child instanceof Element element) children.add(element);
        }
        return children;
    }
}
