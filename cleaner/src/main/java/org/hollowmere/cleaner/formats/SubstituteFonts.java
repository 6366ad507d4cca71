package org.hollowmere.cleaner.formats;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.fontbox.FontBoxFont;
import org.apache.fontbox.ttf.TTFParser;
import org.apache.fontbox.ttf.TrueTypeFont;
import org.apache.pdfbox.io.RandomAccessReadBuffer;
import org.apache.pdfbox.pdmodel.PDDocument;
import org.apache.pdfbox.pdmodel.font.CIDFontMapping;
import org.apache.pdfbox.pdmodel.font.FontMapper;
import org.apache.pdfbox.pdmodel.font.FontMappers;
import org.apache.pdfbox.pdmodel.font.FontMapping;
import org.apache.pdfbox.pdmodel.font.PDCIDSystemInfo;
import org.apache.pdfbox.pdmodel.font.PDFont;
import org.apache.pdfbox.pdmodel.font.PDFontDescriptor;
import org.apache.pdfbox.pdmodel.font.PDSimpleFont;
import org.apache.pdfbox.pdmodel.font.PDType0Font;
import org.apache.pdfbox.pdmodel.font.Standard14Fonts;
import org.apache.pdfbox.pdmodel.font.encoding.Encoding;
import org.apache.pdfbox.pdmodel.font.encoding.GlyphList;
import org.apache.pdfbox.pdmodel.font.encoding.SymbolEncoding;
import org.apache.pdfbox.pdmodel.font.encoding.ZapfDingbatsEncoding;
import org.jspecify.annotations.Nullable;

/**
 * Draws the letters of a font that a PDF does not embed, by their meaning, from fonts that come with this program. The
 * computer's own are never used: they would show in the pictures, and PDFBox would write a list of them to the disk.
 */
final class SubstituteFonts {
    /** As wide as Helvetica, Times and Courier. */
    private static final String LIBERATION = "/liberation/Liberation%s-%s.ttf";

    /** For signs, and for more scripts. */
    private static final String DEJAVU = "/net/sf/jasperreports/fonts/dejavu/DejaVuSans.ttf";

    private static final Pattern SANS = Pattern.compile("(?i)arial|helvetica|sans|calibri|verdana|tahoma|segoe");
    private static final Pattern SERIF =
            Pattern.compile("(?i)times|serif|georgia|cambria|garamond|book|palatino|roman");
    private static final Pattern MONO = Pattern.compile("(?i)courier|mono|consol");

    /** Fonts that show pictures at the codes of letters, whatever a file's flags say. */
    private static final Pattern PICTORIAL =
            Pattern.compile("(?i)dings|dingbat|symbol|marlett|extra|barcode|code ?(39|128)");

    /** What cannot be drawn by its meaning, since it has none that is agreed. */
    private static final Pattern MEANINGLESS = Pattern.compile("[\\p{Co}\\p{Cn}\\ufffd]");

    private static final StandIn STAND_IN = new StandIn();

    record Glyph(PDType0Font font, int code) {}

    private final PDDocument owner = new PDDocument();
    private final Map<String, Map.Entry<TrueTypeFont, PDType0Font>> loaded = new HashMap<>();
    private final Map<PDFont, Map<Integer, Optional<Glyph>>> found = new HashMap<>();

    /** PDFBox asks for a stand-in when it reads a font, but only for its measures. */
    static void install() {
        FontMappers.set(STAND_IN);
    }

    static boolean isBlank(String letters) {
        return letters.matches("[\\p{Z}\\p{Cc}\\p{Cf}\\ufe00-\\ufe0f]*");
    }

    /** Nothing for a space. It holds the file back if the letter cannot be drawn. */
    Optional<Glyph> find(PDFont font, int code) throws IOException {
        Map<Integer, Optional<Glyph>> known = found.computeIfAbsent(font, _ -> new HashMap<>());
        Optional<Glyph> glyph = known.get(code);
        if (glyph == null) {
            glyph = search(font, code);
            known.put(code, glyph);
        }
        return glyph;
    }

    private Optional<Glyph> search(PDFont font, int code) throws IOException {
        String meaning = meaning(font, code);
        if (meaning != null && isBlank(meaning)) return Optional.empty();
        if (meaning != null
                && meaning.codePointCount(0, meaning.length()) == 1
                && !MEANINGLESS.matcher(meaning).find()) {
            for (String file : List.of(likeness(font), DEJAVU)) {
                Map.Entry<TrueTypeFont, PDType0Font> substitute = load(file);
                int glyph = substitute.getKey().getUnicodeCmapLookup().getGlyphId(meaning.codePointAt(0));
                if (glyph != 0) return Optional.of(new Glyph(substitute.getValue(), glyph));
            }
        }
        throw new HeldBack(Verdict.LETTERS_MISSING);
    }

    private static @Nullable String meaning(PDFont font, int code) {
        String name = requireNonNullElse(font.getName(), "");
        if (!(font instanceof PDSimpleFont simple)) return font.toUnicode(code);
        if (code == ' ') return " ";
        Standard14Fonts.FontName standard = Standard14Fonts.getMappedFontName(name);
        if (standard == Standard14Fonts.FontName.SYMBOL)
            return sign(simple, code, SymbolEncoding.INSTANCE, GlyphList.getAdobeGlyphList());
        if (standard == Standard14Fonts.FontName.ZAPF_DINGBATS)
            return sign(simple, code, ZapfDingbatsEncoding.INSTANCE, GlyphList.getZapfDingbats());
        PDFontDescriptor descriptor = font.getFontDescriptor();
        boolean ofText = Stream.of(SANS, SERIF, MONO)
                .anyMatch(family -> family.matcher(name).find());
        boolean pictorial =
                PICTORIAL.matcher(name).find() || (descriptor != null && descriptor.isSymbolic() && !ofText);
        if (pictorial || simple.getEncoding() == null) return null;
        String glyph = simple.getEncoding().getName(code);
        if (glyph.equals(".notdef")) return code < ' ' ? "" : null;
        return simple.getGlyphList().toUnicode(glyph);
    }

    /** Viewers use such a font's own encoding, unless the file gives a code to another of its signs. */
    private static @Nullable String sign(PDSimpleFont font, int code, Encoding own, GlyphList meanings) {
        String given = font.getEncoding() == null ? "" : font.getEncoding().getName(code);
        return meanings.toUnicode(own.contains(given) ? given : own.getName(code));
    }

    private static String likeness(PDFont font) {
        String name = requireNonNullElse(font.getName(), "");
        PDFontDescriptor descriptor = font.getFontDescriptor();
        boolean mono = MONO.matcher(name).find() || (descriptor != null && descriptor.isFixedPitch());
        boolean serif = !SANS.matcher(name).find()
                && (SERIF.matcher(name).find() || (descriptor != null && descriptor.isSerif()));
        String style = (name.matches("(?is).*(bold|black|heavy).*") ? "Bold" : "")
                + (name.matches("(?is).*(italic|oblique).*") ? "Italic" : "");
        return LIBERATION.formatted(mono ? "Mono" : serif ? "Serif" : "Sans", style.isEmpty() ? "Regular" : style);
    }

    private Map.Entry<TrueTypeFont, PDType0Font> load(String file) throws IOException {
        Map.Entry<TrueTypeFont, PDType0Font> font = loaded.get(file);
        if (font == null) {
            TrueTypeFont outlines = parse(file);
            font = Map.entry(outlines, PDType0Font.load(owner, outlines, true));
            loaded.put(file, font);
        }
        return font;
    }

    private static TrueTypeFont parse(String file) {
        try (InputStream in = requireNonNull(SubstituteFonts.class.getResourceAsStream(file))) {
            return new TTFParser().parse(new RandomAccessReadBuffer(in));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static final class StandIn implements FontMapper {
        private static final ThreadLocal<TrueTypeFont> FONT =
                ThreadLocal.withInitial(() -> parse(LIBERATION.formatted("Sans", "Regular")));

        @Override
        public FontMapping<TrueTypeFont> getTrueTypeFont(String name, PDFontDescriptor descriptor) {
            return new FontMapping<>(FONT.get(), false);
        }

        @Override
        public FontMapping<FontBoxFont> getFontBoxFont(String name, PDFontDescriptor descriptor) {
            return new FontMapping<>(FONT.get(), false);
        }

        @Override
        public CIDFontMapping getCIDFont(String name, PDFontDescriptor descriptor, PDCIDSystemInfo system) {
            return new CIDFontMapping(null, FONT.get(), false);
        }
    }
}
