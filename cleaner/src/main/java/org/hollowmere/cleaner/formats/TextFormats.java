package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.charset.Charset;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.hollowmere.cleaner.formats.Format.Family;

/** Tells apart the kinds of file that have no signature but their text. */
final class TextFormats {
    private static final String PROLOGUE =
            "\\s*+(?><\\?.*?\\?>\\s*+|<!--.*?-->\\s*+|<!DOCTYPE svg(?:[^>\\[]|\\[.*?])*+>\\s*+)*+";
    private static final Pattern SVG = Pattern.compile("(?s)" + PROLOGUE + "<(\\w+:)?svg[\\s>]");

    /** Cleaning drops tags, so only what calls itself a page is one. An export or a chat's log may begin with any other tag. */
    private static final Pattern HTML = Pattern.compile("(?is)\\s*+(?><!--.*?-->\\s*+)*+"
            + "((?><\\?xml.*?\\?>\\s*+|<!--.*?-->\\s*+)*+<(!DOCTYPE\\s++html|html)[\\s>]"
            + "|(<head>\\s*+)?(<title>[^<]*+</title>\\s*+)?<meta\\s++(charset|http-equiv|name)\\s*+=)");

    /** A template of PHP, ASP or JSP, whose code cleaning would drop. */
    private static final Pattern SERVERS_CODE = Pattern.compile("<\\?(php|=)|<%");

    /**
     * Text that is written for a program: markup; cards and calendars; a printer's job; drawings in DXF, STEP and IFC; and
     * the exchange formats of banks, spreadsheets and family trees.
     */
    private static final Pattern FOR_A_PROGRAM = Pattern.compile("(?is)\\s*+(<\\?xml|BEGIN:V[A-Z]++\\R"
            + "|\\x1b(%-12345X|E\\x1b)|@PJL|(999\\R[^\\r\\n]*+\\s++)*+0\\s++SECTION\\s|ISO-10303-21;|OFXHEADER:|ID;P|0 HEAD\\R)|"
            + PROLOGUE + "<(!DOCTYPE\\s++(?!svg)|[\\p{L}_][^\\s<>/]*+[\\s>/])");

    /** The endings under which a file is opened as text, so that its owner can have seen all of it. */
    private static final Pattern OPENED_AS_TEXT = Pattern.compile(
            "(?i)txt|text|csv|tsv|tab|psv|log|md|markdown|rst|adoc|json"
                    + "|jsonl|ndjson|ya?ml|toml|sql|tex|diff|patch|c|h|cc|cpp|hpp|cs|css|go|java|js|kt|php|pl|py|r|rb|rs|sh|swift|ts");

    /** Numbers may follow it, as in {@code access.log.1} and {@code part.obj (2)}. */
    private static final Pattern ENDING = Pattern.compile("\\.([\\d_-]*+[A-Za-z][\\w-]*+)[\\d.() _-]*+$");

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
        if (Mail.isMime(text)) return new Format(Family.OTHER_DOCUMENT, "mht");
        if (text.stripLeading().startsWith("{\\rtf")) return new Format(Family.OTHER_DOCUMENT, "rtf");
        if (text.startsWith("%!PS")) return new Format(Family.OTHER_DOCUMENT, "ps");
        if (SVG.matcher(text).lookingAt()) return new Format(Family.SVG, "svg");
        if (HTML.matcher(text).lookingAt())
            return SERVERS_CODE.matcher(text).find()
                    ? new Format(Family.UNKNOWN, "txt")
                    : new Format(Family.HTML, "html");
        if (OFFICE_XML.matcher(text).lookingAt()) return new Format(Family.OTHER_DOCUMENT, "xml");
        if (NOT_TEXT.matcher(text).find()) return Format.BINARY;
        return new Format(FOR_A_PROGRAM.matcher(text).lookingAt() ? Family.UNKNOWN : Family.TEXT, plainEnding(text));
    }

    /** False if a file of that name is opened by a program that may show only a part of it. */
    static boolean isOpenedAsText(String name) {
        Matcher ending = ENDING.matcher(name);
        return !ending.find() || OPENED_AS_TEXT.matcher(ending.group(1)).matches();
    }

    /** True if a file of that name is not opened as a web page, but shows its tags. */
    static boolean showsItsTags(String name) {
        return ENDING.matcher(name).find()
                && (isOpenedAsText(name) || name.toLowerCase(Locale.ROOT).endsWith(".xml"));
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
