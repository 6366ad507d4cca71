package org.hollowmere.cleaner.formats;

import java.util.logging.Handler;
import java.util.logging.Level;
import java.util.logging.LogRecord;
import java.util.logging.Logger;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * PDFBox leaves out what it cannot read or draw, and says so only in its log. So every complaint holds a file back,
 * except those that are known to lose nothing.
 */
final class PdfComplaints extends Handler implements AutoCloseable {
    /** These read what a letter means, is called or is spaced by, and not its outline. No file is mapped. */
    private static final Pattern NOT_ABOUT_DRAWING = Pattern.compile(
            ".*\\.(ttf\\.gsub\\..*|GlyphSubstitutionTable|Kerning\\w+|PostScriptTable|NamingTable|OS2WindowsMetricsTable|GlyphList|PDFDocEncoding|IOUtils)");

    /** Which font has a letter is checked as each is drawn. A colour profile that cannot be read has an alternative. */
    private static final Pattern HARMLESS = Pattern.compile(
            "(?i)Using fallback|No Unicode mapping|ToUnicode|identity CMap|No glyph for|cmap (table|format)|Unknown encoding|BaseEncoding in type 3"
                    + "|invalid Length[12]|but expected embedded|embedded OTF|Invalid font subtype|Expected 'Font' dictionary|without initial moveTo"
                    + "|using alternate color space|ICC profile is Perceptual|getSuffix");

    /** Wrong offsets and lengths, which it repairs by searching, and one "restore" too many. */
    private static final Pattern REPAIRED = Pattern.compile(
            "(?i)offset|xref|stream length|stream doesn't provide any length"
                    + "|EmptyGraphicsStack|Cannot execute restore|ends with 'endobj' instead|does not end with 'endobj'|%%EOF");

    private final Logger logger = Logger.getLogger("org.apache");
    private volatile @Nullable String first;

    PdfComplaints() {
        logger.setLevel(Level.WARNING);
        logger.addHandler(this);
    }

    void check() {
        String found = first;
        if (found != null) throw new HeldBack(Verdict.NOT_DRAWN).because("cause_complaint", found);
    }

    @Override
    public void publish(LogRecord complaint) {
        String message = String.valueOf(complaint.getMessage());
        if (first == null
                && !NOT_ABOUT_DRAWING.matcher(complaint.getLoggerName()).matches()
                && !HARMLESS.matcher(message).find()
                && !REPAIRED.matcher(message).find()) first = message;
    }

    @Override
    public void flush() {}

    @Override
    public void close() {
        logger.removeHandler(this);
    }
}
