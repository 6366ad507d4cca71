package org.hollowmere.newsroom.attachment;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/**
 * Searches the whole of a cleaned copy for home folders, and for every name that the original gave away. It needs no
 * list of the places where programs put them.
 */
final class NameSearch implements Part.Visitor {
    /** Fewer bytes would occur by chance in a long recording. */
    private static final int SHORTEST_IN_BYTES = 5;

    private static final List<String> HOMES =
            List.of("\\Users\\", "/Users/", "/home/", "\\Documents and Settings\\", "file:///");
    private static final Pattern USER =
            Pattern.compile("(?i)(?<!\\w)[/\\\\](?:Users|home|Documents and Settings)[/\\\\]+([^/\\\\]+)");

    /** The formats' own identifiers, which name companies. */
    private static final Pattern SCHEMA = Pattern.compile("(http://schemas\\.|application/vnd\\.|urn:)\\S*");

    private final Pattern inText;
    private final Pattern inBytes;
    private boolean found;

    private NameSearch(List<String> names) {
        Stream<String> words = names.stream().map(name -> "(?<!\\p{L})" + Pattern.quote(name) + "(?!\\p{L})");
        inText = Pattern.compile(
                "(?iu)" + Stream.concat(Stream.of(USER.pattern()), words).collect(joining("|")));
        inBytes = Pattern.compile(Stream.concat(HOMES.stream(), names.stream())
                .flatMap(name -> Stream.of(UTF_8, UTF_16LE, UTF_16BE).map(name::getBytes))
                .filter(bytes -> bytes.length >= SHORTEST_IN_BYTES)
                .map(bytes -> Pattern.quote(new String(bytes, ISO_8859_1)))
                .collect(joining("|")));
    }

    /** It fails if a part cannot be searched, or cannot have been cleaned. */
    static boolean findsAny(List<Finding> givenAway, Path copy) throws IOException {
        var search = new NameSearch(givenAway.stream()
                .filter(finding -> finding.kind() == Finding.Kind.NAME)
                .map(Finding::value)
                .flatMap(name -> Stream.concat(
                        Stream.of(name), USER.matcher(name).results().map(path -> path.group(1))))
                .distinct()
                .toList());
        Part.walk(copy, search);
        return search.found;
    }

    @Override
    public void enter(Part archive) throws IOException {
        if (!archive.format().isCleanedUnder(archive.name())) throw new IOException("mat2 has not cleaned a part");
        if (archive.depth() > 0) searchText("/" + archive.name());
    }

    @Override
    public void visit(Part part) throws IOException, XMLStreamException {
        enter(part);
        if (part.depth() > 1 && OfficeRepair.isMainPart(part.name())) {
            throw new IOException("an office file inside another file has not been repaired");
        }
        if (part.isXml()) searchXml(Part.readXml(part.content()));
        else found |= ByteSearch.finds(inBytes, part.content());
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
