package org.hollowmere.cleaner.formats;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.parsers.ParserConfigurationException;
import javax.xml.transform.TransformerException;
import javax.xml.transform.TransformerFactory;
import javax.xml.transform.dom.DOMSource;
import javax.xml.transform.stream.StreamResult;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;
import org.w3c.dom.NamedNodeMap;
import org.w3c.dom.Node;
import org.xml.sax.SAXException;

/** The DOM, for the edits that must look ahead, which {@link XmlFilter} cannot. All names here are local ones. */
final class XmlTree {
    private XmlTree() {}

    static Element parse(byte[] xml) throws IOException {
        try {
            var factory = DocumentBuilderFactory.newDefaultNSInstance();
            factory.setFeature("http://apache.org/xml/features/disallow-doctype-decl", true);
            XmlFilter.LIMITS.forEach(factory::setAttribute);
            return factory.newDocumentBuilder()
                    .parse(new ByteArrayInputStream(xml))
                    .getDocumentElement();
        } catch (ParserConfigurationException | SAXException e) {
            throw new IOException("XML is malformed", e);
        }
    }

    static byte[] write(Element root) throws IOException {
        var xml = new ByteArrayOutputStream();
        try {
            TransformerFactory.newDefaultInstance()
                    .newTransformer()
                    .transform(new DOMSource(root), new StreamResult(xml));
        } catch (TransformerException e) {
            throw new IOException("XML cannot be written", e);
        }
        return xml.toByteArray();
    }

    /** The descendants with any of those names, or all if none is given, in the document's order. */
    static List<Element> all(Element root, String... names) {
        var found = new ArrayList<Element>();
        collect(root, Set.of(names), found);
        return found;
    }

    static List<Element> children(Node parent) {
        var children = new ArrayList<Element>();
        for (Node node = parent.getFirstChild(); node != null; node = node.getNextSibling()) {
            if (node instanceof Element child) children.add(child);
        }
        return children;
    }

    /** The first child of the first name, its child of the second, and so on. */
    static Optional<Element> child(Element parent, String... path) {
        Optional<Element> found = Optional.of(parent);
        for (String name : path) {
            found = found.flatMap(above ->
                    children(above).stream().filter(child -> is(child, name)).findFirst());
        }
        return found;
    }

    static @Nullable Element next(Node node) {
        for (Node after = node.getNextSibling(); after != null; after = after.getNextSibling()) {
            if (after instanceof Element element) return element;
        }
        return null;
    }

    static Optional<Element> ancestor(Node node, String... names) {
        for (Node above = node.getParentNode(); above != null; above = above.getParentNode()) {
            if (is(above, names)) return Optional.of((Element) above);
        }
        return Optional.empty();
    }

    static boolean is(@Nullable Node node, String... names) {
        return node instanceof Element && List.of(names).contains(node.getLocalName());
    }

    /** Empty if there is none. */
    static String attribute(Element element, String name) {
        NamedNodeMap attributes = element.getAttributes();
        for (int i = 0; i < attributes.getLength(); i++) {
            if (name.equals(attributes.item(i).getLocalName()))
                return attributes.item(i).getNodeValue();
        }
        return "";
    }

    static void remove(Node node) {
        if (node.getParentNode() != null) node.getParentNode().removeChild(node);
    }

    private static void collect(Element parent, Set<String> names, List<Element> found) {
        for (Element child : children(parent)) {
            if (names.isEmpty() || names.contains(child.getLocalName())) found.add(child);
            collect(child, names, found);
        }
    }
}
