package org.hollowmere.newsroom.attachment.cleaning;

import static java.util.stream.Collectors.joining;

import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/**
 * Searches the whole of a cleaned office file for home folders, and for every name that the original gave away. It needs
 * no list of the places where programs put them.
 */
final class NameSearch {
    private static final Pattern USER =
            Pattern.compile("(?i)(?<!\\w)[/\\\\](?:Users|home|Documents and Settings)[/\\\\]+([^/\\\\]+)");

    /** The formats' own identifiers, which name companies. */
    private static final Pattern SCHEMA = Pattern.compile("(http://schemas\\.|application/vnd\\.|urn:)\\S*");

    private final Pattern inText;
    private boolean found;

    private NameSearch(List<String> names) {
        Stream<String> words = names.stream().map(name -> "(?<!\\p{L})" + Pattern.quote(name) + "(?!\\p{L})");
        inText = Pattern.compile(
                "(?iu)" + Stream.concat(Stream.of(USER.pattern()), words).collect(joining("|")));
    }

    /** What is not XML has been made anew from pixels or samples, so only its name is searched. */
    static boolean findsAny(List<Finding> givenAway, Map<String, byte[]> parts) throws XMLStreamException {
        var search = new NameSearch(givenAway.stream()
                .filter(finding -> finding.kind() == Finding.Kind.NAME)
                .map(Finding::value)
                .flatMap(name -> Stream.concat(
                        Stream.of(name), USER.matcher(name).results().map(path -> path.group(1))))
                .distinct()
                .toList());
        for (var part : parts.entrySet()) {
            search.searchText("/" + part.getKey());
            if (OfficeFiles.isXml(part.getKey(), part.getValue())) search.searchXml(XmlFilter.read(part.getValue()));
        }
        return search.found;
    }

    private void searchXml(XMLStreamReader xml) throws XMLStreamException {
        while (xml.hasNext()) {
            xml.next();
            if (xml.hasText()) searchText(xml.getText());
            for (int i = 0; xml.isStartElement() && i < xml.getAttributeCount(); i++) {
                if (!SCHEMA.matcher(xml.getAttributeValue(i)).matches()) searchText(xml.getAttributeValue(i));
            }
        }
    }

    private void searchText(String text) {
        found |= inText.matcher(text).find();
    }
}
