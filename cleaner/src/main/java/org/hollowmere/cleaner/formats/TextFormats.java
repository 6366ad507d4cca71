package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.hollowmere.cleaner.formats.Format.Family;

/** Tells apart the kinds of file that have no signature but their text. */
final class TextFormats {
    private static final String PROLOGUE =
            "\\s*+(?><\\?.*?\\?>\\s*+|<!--.*?-->\\s*+|<!DOCTYPE svg(?:[^>\\[]|\\[.*?])*+>\\s*+)*+";
    private static final Pattern SVG = Pattern.compile("(?s)" + PROLOGUE + "<(\\w+:)?svg[\\s>]");
    private static final Pattern HTML = Pattern.compile(
            "(?is)" + PROLOGUE + "<(!DOCTYPE html|html|head|body|meta|title|table|div|p|h1|script|style|link|a)[\\s>]");
    private static final Pattern OFFICE_XML = Pattern.compile("(?s)\\s*+<.*?(urn:oasis:names:tc:opendocument"
            + "|urn:schemas-microsoft-com:office|schemas\\.microsoft\\.com/office|adobe:ns:meta)");
    private static final Pattern JSON =
            Pattern.compile("\\s*+(\\[\\s*+)*+(\\{\\s*+\"[^\"\\n]*+\"\\s*+:|\\[\\s*+\"[^\"\\n]*+\"\\s*+[,\\]])");

    /** Control characters, or a file in base64: any in a data URL, and a JPEG or a PNG anywhere, as in a notebook. */
    private static final Pattern NOT_TEXT =
            Pattern.compile("[\\x00-\\x07\\x0e-\\x19]|;base64,[\\w+/]{16}|/9j/[24][\\w+/]{11}|iVBORw0KGgo");

    private static final Pattern QUOTED = Pattern.compile("\"[^\"]*+\"");

    private TextFormats() {}

    static Format of(byte[] start) {
        String text = decode(start);
        if (Mail.isMail(text)) return new Format(Family.MAIL, text.startsWith("From ") ? "mbox" : "eml");
        if (text.stripLeading().startsWith("{\\rtf")) return new Format(Family.OTHER_DOCUMENT, "rtf");
        if (text.startsWith("%!PS")) return new Format(Family.OTHER_DOCUMENT, "ps");
        if (SVG.matcher(text).lookingAt()) return new Format(Family.SVG, "svg");
        if (HTML.matcher(text).lookingAt()) return new Format(Family.HTML, "html");
        if (OFFICE_XML.matcher(text).lookingAt()) return new Format(Family.OTHER_DOCUMENT, "xml");
        if (NOT_TEXT.matcher(text).find()) return Format.BINARY;
        return new Format(Family.TEXT, plainEnding(text));
    }

    /** Good enough to find a file's structure, which is in ASCII. No byte that is sent passes through this. */
    static String decode(byte[] start) {
        String text = new String(start, UTF_8);
        return isWide(start) ? new String(start, UTF_16) : text.substring(text.startsWith("\ufeff") ? 1 : 0);
    }

    /** Whether a later part, from an even offset, is text of the same encoding. */
    static boolean continues(byte[] start, byte[] later) {
        Charset encoding = !isWide(start) ? ISO_8859_1 : start[0] == -1 ? UTF_16LE : UTF_16BE;
        return !NOT_TEXT.matcher(new String(later, encoding)).find();
    }

    private static boolean isWide(byte[] start) {
        return start.length >= 2 && (start[0] ^ start[1]) == 1 && (start[0] | 1) == -1;
    }

    private static String plainEnding(String text) {
        if (text.startsWith("<?xml")) return "xml";
        if (text.startsWith("BEGIN:VCARD")) return "vcf";
        if (text.startsWith("BEGIN:VCALENDAR")) return "ics";
        if (JSON.matcher(text).lookingAt()) return "json";
        List<String> rows = QUOTED.matcher(text)
                .replaceAll("q")
                .lines()
                .filter(row -> !row.isBlank())
                .toList();
        if (isTable(rows.stream().map(String::stripLeading).toList(), "\\t")) return "tsv";
        // In prose, a space follows these signs.
        return isTable(rows, ",(?! )") || isTable(rows, ";(?! |$)") ? "csv" : "txt";
    }

    /** Most rows are divided, which allows for titles and totals, and half of all have the same number of cells. */
    private static boolean isTable(List<String> rows, String separator) {
        var pattern = Pattern.compile(separator);
        Map<Long, Long> rowsByWidth = rows.stream()
                .map(row -> pattern.matcher(row).results().count())
                .filter(separators -> separators > 0)
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
        return rowsByWidth.values().stream().anyMatch(alike -> alike >= 2 && 2 * alike >= rows.size());
    }
}
