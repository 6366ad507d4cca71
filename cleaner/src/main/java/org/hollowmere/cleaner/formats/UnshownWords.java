package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import javax.xml.stream.XMLStreamException;

/**
 * Finds words that an office file's filters, rules, formulas and links cite, and that its text no longer has. They are left behind
 * when a row is deleted or a heading is changed.
 */
final class UnshownWords implements XmlWalk {
    private static final Pattern QUOTED = Pattern.compile("\"([^\"]*+)\"");
    private static final Pattern WORD = Pattern.compile("\\p{L}{2}");

    /** A cell's formula is in plain sight, and most have words for other outcomes. So only what looks like a full name counts. */
    private static final Pattern NAME = Pattern.compile("\\p{Lu}\\p{Ll}++,? \\p{Lu}\\p{Ll}");

    private static final Pattern HEADING = Pattern.compile("#?[\\d.]*+(.*)(\\||%7C)outline");

    /** Each is searched for in all the text. Past this many, the owner is asked instead. */
    private static final int MAX_CITED = 200;

    /** As they were written, by their small letters. */
    private final Map<String, String> cited = new LinkedHashMap<>();

    private final Cleaning cleaning;

    private UnshownWords(Cleaning cleaning) {
        this.cleaning = cleaning;
    }

    static void find(Map<String, byte[]> copy, Cleaning cleaning) throws XMLStreamException {
        List<byte[]> parts = copy.entrySet().stream()
                .filter(part -> part.getKey()
                        .matches("(content|xl/(workbook|sharedStrings|(worksheets|tables)/\\w+)|word/\\w+)\\.xml"))
                .map(Map.Entry::getValue)
                .toList();
        var search = new UnshownWords(cleaning);
        for (byte[] part : parts) search.walk(part);
        for (byte[] part : parts) if (!search.cited.isEmpty()) search.new Shown().walk(part);
        search.cited.values().forEach(words -> cleaning.ask(Hidden.CITED, words));
    }

    @Override
    public void start(Tag tag) {
        switch (tag.name()) {
            case "map" -> citeQuoted(tag.get("condition"), WORD);
            case "condition" -> citeQuoted(tag.get("value"), WORD);
            case "named-expression" -> citeQuoted(tag.get("expression"), WORD);
            case "data-pilot-member" -> citeValue(tag.get("name"));
            case "filter-condition", "filter-set-item" -> citeValue(tag.get("value"));
            case "filter", "customFilter" -> citeValue(tag.get("val"));
            case "table-cell" -> citeQuoted(tag.get("formula"), NAME);
            case "a", "hyperlink" -> {
                var heading = HEADING.matcher(tag.get("href") + tag.get("anchor"));
                if (heading.matches())
                    cite(URLDecoder.decode(
                            heading.group(1)
                                    .replaceAll("%(?!\\p{XDigit}{2})", "%25")
                                    .replace("+", "%2B"),
                            UTF_8));
            }
            default -> {}
        }
    }

    @Override
    public void text(Tag tag, String text) {
        if (tag.isBelow("cfRule") || tag.name().equals("definedName")) citeQuoted(text, WORD);
        else if (tag.name().equals("f")) citeQuoted(text, NAME);
    }

    private void citeValue(String value) {
        if (WORD.matcher(value).find()) cite(value.replace("*", ""));
    }

    private void citeQuoted(String formula, Pattern counts) {
        if (formula.indexOf('"') < 0) return;
        QUOTED.matcher(formula)
                .results()
                .map(found -> found.group(1).replace("*", ""))
                .filter(counts.asPredicate())
                .forEach(this::cite);
    }

    private void cite(String words) {
        if (cited.size() < MAX_CITED) cited.put(fold(words), words);
        else cleaning.ask(Hidden.CITED, "");
    }

    private static String fold(String text) {
        return text.toLowerCase(Locale.ROOT).replace(" ", "");
    }

    /** Strikes off what a paragraph or a cell has. */
    private final class Shown implements XmlWalk {
        private final StringBuilder paragraph = new StringBuilder();

        @Override
        public void start(Tag tag) {}

        @Override
        public void text(Tag tag, String text) {
            if (tag.name().equals("t") || tag.name().equals("v") || tag.isWithin("p") || tag.isWithin("h"))
                paragraph.append(text);
        }

        @Override
        public void end(Tag tag) {
            if (!List.of("p", "h", "si", "c").contains(tag.name())) return;
            cited.keySet().removeIf(fold(paragraph.toString())::contains);
            paragraph.setLength(0);
        }
    }
}
