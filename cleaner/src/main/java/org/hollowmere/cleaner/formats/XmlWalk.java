package org.hollowmere.cleaner.formats;

import java.util.HashMap;
import java.util.Map;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.jspecify.annotations.Nullable;

/** Reads XML of any size, keeping only the elements that are open. All names are local ones. */
interface XmlWalk {
    /** An open element. A walk may add attributes of its own, for {@link #inherited}. */
    record Tag(
            String name,
            Map<String, String> attributes,
            @Nullable Tag parent) {
        /** Empty if there is none. */
        String get(String attribute) {
            return attributes.getOrDefault(attribute, "");
        }

        /** Its own, or that of the nearest ancestor that has one. */
        String inherited(String attribute) {
            return parent == null || attributes.containsKey(attribute) ? get(attribute) : parent.inherited(attribute);
        }

        boolean isOn(String attribute) {
            return get(attribute).equals("1") || get(attribute).equals("true");
        }

        boolean isWithin(String element) {
            return name.equals(element) || (parent != null && parent.isWithin(element));
        }

        /** Whether its parent has the first name, that one's parent the second, and so on. */
        boolean isBelow(String... elements) {
            Tag above = this;
            for (String element : elements) {
                above = above.parent;
                if (above == null || !above.name.equals(element)) return false;
            }
            return true;
        }

        int number(String attribute, int otherwise) {
            return get(attribute).isEmpty() ? otherwise : Integer.parseInt(get(attribute));
        }
    }

    void start(Tag tag);

    /** Unless it is blank. */
    default void text(Tag tag, String text) {}

    default void end(Tag tag) {}

    default void walk(byte[] part) throws XMLStreamException {
        XMLStreamReader xml = XmlFilter.read(part);
        for (Tag open = null; xml.hasNext(); ) {
            xml.next();
            if (xml.isStartElement()) {
                open = new Tag(xml.getLocalName(), new HashMap<>(), open);
                for (int i = 0; i < xml.getAttributeCount(); i++) {
                    open.attributes.put(xml.getAttributeLocalName(i), xml.getAttributeValue(i));
                }
                start(open);
            } else if (open != null && xml.isEndElement()) {
                end(open);
                open = open.parent;
            } else if (open != null && xml.isCharacters() && !xml.getText().isBlank()) {
                text(open, xml.getText());
            }
        }
    }
}
