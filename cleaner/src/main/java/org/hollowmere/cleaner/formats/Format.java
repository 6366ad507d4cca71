package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** The kinds of file, told by their first bytes. A name may be wrong, so it can only cause a question. */
public record Format(Family family, String ending) {
    /** The headers of an e-mail can be this long. */
    public static final int PREFIX_LENGTH = 64 << 10;

    static final Format BINARY = new Format(Family.UNKNOWN, "bin");

    public enum Family {
        PICTURE,
        HEIF,
        RECORDING,
        PDF,
        /** Office files too. */
        ZIP,
        SVG,
        HTML,
        MAIL,
        /** Office before 2007, and Outlook's messages. */
        COMPOUND,
        OTHER_PICTURE,
        OTHER_DOCUMENT,
        OTHER_ARCHIVE,
        /** What macOS notes about other files, such as where they were downloaded from. */
        FINDER_NOTES,
        TEXT,
        UNKNOWN
    }

    private record Signature(Format format, Pattern start) {}

    /** For a signature of two bytes, which may be two letters in some code page. */
    private static final String NOT_LETTERS = "(?=.{0,4096}?[\\x00-\\x07])";

    private static final List<Signature> SIGNATURES = List.of(
            is(Family.PICTURE, "jpg", "\\xff\\xd8\\xff"),
            is(Family.PICTURE, "png", "\\x89PNG"),
            is(Family.PICTURE, "gif", "GIF8[79]a"),
            is(Family.PICTURE, "webp", "RIFF....WEBP"),
            is(Family.OTHER_PICTURE, "cr2", "II\\*\\x00....CR\\x02"),
            is(Family.PICTURE, "tiff", "II[*+]\\x00|MM\\x00[*+]"),
            is(Family.PICTURE, "bmp", "BM.{12}[\\x0c\\x28\\x34\\x38\\x40\\x6c\\x7c]\\x00{3}"),
            is(Family.PICTURE, "jp2", "\\x00{3}\\x0cjP  "),
            is(Family.HEIF, "avif", "\\x00...ftypavi[fs]"),
            is(Family.HEIF, "heic", "\\x00...ftyp(he[iv].|m[is]f1)"),
            is(Family.OTHER_PICTURE, "cr3", "\\x00...ftypcrx "),
            is(Family.OTHER_PICTURE, "raf", "FUJIFILMCCD"),
            is(Family.OTHER_PICTURE, "orf", "IIR[OS]\\x08\\x00|MMOR\\x00"),
            is(Family.OTHER_PICTURE, "rw2", "IIU\\x00"),
            is(Family.OTHER_PICTURE, "jxl", "\\x00{3}\\x0cJXL "),
            is(Family.OTHER_PICTURE, "psd", "8BPS\\x00"),
            is(Family.OTHER_PICTURE, "xcf", "gimp xcf (file|v\\d+)\\x00"),
            is(Family.OTHER_PICTURE, "emf", "\\x01\\x00{3}.{36} EMF"),
            is(Family.OTHER_PICTURE, "wmf", "\\xd7\\xcd\\xc6\\x9a"),
            is(Family.OTHER_PICTURE, "dcm", ".{128}DICM\\x02\\x00"),
            is(Family.RECORDING, "mov", "\\x00...(ftypqt|moov|wide|free|skip|pnot)|(?=.{0,99}\\x00)....mdat"),
            is(Family.RECORDING, "m4a", "\\x00...ftypM4[AB]"),
            is(Family.RECORDING, "3gp", "\\x00...ftyp3g"),
            is(Family.RECORDING, "mp4", "\\x00...(ftyp|styp|moof)"),
            is(Family.RECORDING, "webm", "\\x1a\\x45\\xdf\\xa3.{0,64}webm"),
            is(Family.RECORDING, "mkv", "\\x1a\\x45\\xdf\\xa3"),
            is(Family.RECORDING, "avi", "RIFF....AVI "),
            is(Family.RECORDING, "wav", "(RIFF|RF64|BW64)....WAVE"),
            is(Family.RECORDING, "aiff", "FORM....AIF[FC]"),
            is(Family.RECORDING, "wmv", "\\x30\\x26\\xb2\\x75"),
            is(Family.RECORDING, "ogg", "OggS\\x00"),
            is(Family.RECORDING, "flac", "fLaC[\\x00\\x80]"),
            is(Family.RECORDING, "mp3", "ID3[\\x02-\\x04]|" + NOT_LETTERS + "\\xff[\\xe2\\xe3\\xf2\\xf3\\xfa\\xfb]"),
            is(Family.RECORDING, "aac", NOT_LETTERS + "\\xff[\\xf1\\xf9]"),
            is(Family.RECORDING, "amr", "#!AMR(-WB)?\\n"),
            is(Family.RECORDING, "caf", "caff\\x00\\x01"),
            is(Family.RECORDING, "flv", "FLV\\x01"),
            is(Family.RECORDING, "mpg", "\\x00\\x00\\x01\\xba"),
            is(Family.RECORDING, "mxf", "\\x06\\x0e\\x2b\\x34\\x02\\x05"),
            is(Family.RECORDING, "ts", "(?=.{0,999}\\x00)((G.{187}){4}|(....G.{187}){4})"),
            is(Family.ZIP, "zip", "(PK(\\x07\\x08|00))?PK(\\x03\\x04|\\x05\\x06)"),
            is(Family.COMPOUND, "cfb", "\\xd0\\xcf\\x11\\xe0"),
            is(Family.MAIL, "pst", "!BDN....SM"),
            is(Family.MAIL, "tnef", "\\x78\\x9f\\x3e\\x22"),
            is(Family.OTHER_DOCUMENT, "djvu", "AT&TFORM"),
            is(Family.OTHER_DOCUMENT, "eps", "\\xc5\\xd0\\xd3\\xc6"),
            is(Family.OTHER_DOCUMENT, "one", "\\xe4\\x52\\x5c\\x7b"),
            is(Family.OTHER_DOCUMENT, "wpd", "\\xffWPC"),
            is(Family.OTHER_DOCUMENT, "plist", "bplist00"),
            is(Family.OTHER_ARCHIVE, "7z", "7z\\xbc\\xaf"),
            is(Family.OTHER_ARCHIVE, "rar", "Rar!\\x1a"),
            is(Family.OTHER_ARCHIVE, "gz", "\\x1f\\x8b\\x08"),
            is(Family.OTHER_ARCHIVE, "bz2", "BZh\\d1AY"),
            is(Family.OTHER_ARCHIVE, "xz", "\\xfd7zXZ"),
            is(Family.OTHER_ARCHIVE, "zst", "\\x28\\xb5\\x2f\\xfd"),
            is(Family.OTHER_ARCHIVE, "tar", ".{257}ustar(\\x00|  \\x00)"),
            is(Family.OTHER_ARCHIVE, "iso", ".{32768}\\x01CD001"),
            is(Family.FINDER_NOTES, "bin", "\\x00\\x05\\x16\\x07|\\x00{3}\\x01Bud1"),
            is(Family.UNKNOWN, "db", "SQLite format 3\\x00"),
            // Viewers look for it in the first kilobyte.
            is(Family.PDF, "pdf", "\\s*%PDF-|.{1,1024}?%PDF-\\d\\.\\d.*?\\d 0 obj"));

    /** From the first {@link #PREFIX_LENGTH} bytes, or all of a shorter file. */
    public static Format of(byte[] content) {
        byte[] start = Arrays.copyOf(content, Math.min(content.length, PREFIX_LENGTH));
        String bytes = new String(start, ISO_8859_1);
        return SIGNATURES.stream()
                .filter(signature -> signature.start.matcher(bytes).lookingAt())
                .map(Signature::format)
                .findFirst()
                .orElseGet(() -> TextFormats.of(start));
    }

    /** The kind of a file with that name. Text shows all that it has only to someone who opens it as text, and to
     * them a page's tags are content, which cleaning would drop. */
    public Format called(String name) {
        if (family == Family.HTML && TextFormats.showsItsTags(name)) return new Format(Family.UNKNOWN, "txt");
        return family == Family.TEXT && !TextFormats.isOpenedAsText(name) ? new Format(Family.UNKNOWN, ending) : this;
    }

    /** The kind in view of a later part of the file. What only begins as text, such as a log, may hold a picture. */
    public Format inViewOf(byte[] start, byte[] later) {
        return family == Family.TEXT && !TextFormats.continues(start, later) ? BINARY : this;
    }

    /** What is known of a file of this kind without reading more. Nothing, if it needs a cleaner. */
    public Optional<Verdict> verdictAsItIs() {
        return switch (family) {
            case TEXT -> Optional.of(Verdict.NOTHING_FOUND);
            case UNKNOWN -> Optional.of(Verdict.UNKNOWN_KIND);
            default -> Optional.empty();
        };
    }

    /** Whether it is of a known kind of which no cleaned copy is ever made. */
    public boolean hasNoCleaner() {
        return switch (family) {
            case MAIL, COMPOUND, OTHER_PICTURE, OTHER_DOCUMENT, OTHER_ARCHIVE -> true;
            default -> false;
        };
    }

    /** Whether only the whole file tells its ending. */
    public boolean isContainer() {
        return family == Family.ZIP || family == Family.COMPOUND;
    }

    private static Signature is(Family family, String ending, String start) {
        return new Signature(new Format(family, ending), Pattern.compile(start, Pattern.DOTALL));
    }
}
