package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jsoup.Jsoup;
import org.jsoup.nodes.Document;
import org.jsoup.nodes.Element;

/** Reads a web page's bytes as the letters that a browser shows, or holds it back. */
final class PageLetters {
    /** Browsers take these for the wider ones, by WHATWG's Encoding Standard. */
    private static final Map<String, String> WIDER = Map.of(
            "US-ASCII",
            "windows-1252",
            "ISO-8859-1",
            "windows-1252",
            "ISO-8859-9",
            "windows-1254",
            "TIS-620",
            "x-windows-874",
            "x-iso-8859-11",
            "x-windows-874",
            "GB2312",
            "GB18030",
            "GBK",
            "GB18030",
            "Shift_JIS",
            "windows-31j",
            "Big5",
            "x-MS950-HKSCS",
            "EUC-KR",
            "x-windows-949");

    /** These draw other signs for letters, such as µ for m. */
    private static final Pattern SYMBOL_FONT =
            Pattern.compile("(?i)(^|\\d\\S* )[\"']?(symbol|wingdings|webdings|zapf ?dingbats|mt extra)\\b");

    /** Word writes those of its lists so. */
    private static final Pattern BULLETS = Pattern.compile("[·§Ø\\h]*");

    private PageLetters() {}

    /** Browsers guess at a page that names no encoding, each in its own way. */
    static Document parse(byte[] file) throws IOException {
        String named =
                Jsoup.parse(new ByteArrayInputStream(file), null, "").charset().name();
        boolean isWide = file[0] == (byte) 0xff || file[0] == (byte) 0xfe;
        Charset encoding =
                named.startsWith("UTF-16") && !isWide ? UTF_8 : Charset.forName(WIDER.getOrDefault(named, named));
        try {
            return Jsoup.parse(encoding.newDecoder()
                    .decode(ByteBuffer.wrap(file))
                    .toString()
                    .replaceFirst("^\ufeff", ""));
        } catch (CharacterCodingException _) {
            throw new HeldBack(Verdict.OTHER_DOCUMENT).because("cause_encoding", named);
        }
    }

    static void checkFonts(Document page, List<PageRule> rules) {
        for (Element old : page.select("font[face]")) checkFont(old.attr("face"), List.of(old));
        for (PageRule rule : rules)
            checkFont(rule.value("font(-family)?"), rule.elements().orElse(List.of(page)));
    }

    private static void checkFont(String font, List<Element> setInIt) {
        if (SYMBOL_FONT.matcher(font).find()
                && !setInIt.stream().map(Element::text).allMatch(BULLETS.asMatchPredicate()))
            throw new HeldBack(Verdict.OTHER_DOCUMENT).because("cause_font", font);
    }
}
