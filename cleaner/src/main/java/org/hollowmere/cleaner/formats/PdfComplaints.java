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
    /** Letters are checked one by one as they are drawn. A colour's profile has an alternative. No file is mapped. */
    private static final Pattern CHECKED_ELSEWHERE =
            Pattern.compile(".*\\.(fontbox\\..*|pdmodel\\.font\\..*|GlyphCache|PDICCBased|PDFDocEncoding|IOUtils)");

    /** Wrong offsets and lengths, which it repairs by searching, and one "restore" too many. */
    private static final Pattern REPAIRED = Pattern.compile(
            "(?i)offset|xref|stream length|stream doesn't provide any length"
                    + "|EmptyGraphicsStack|Cannot execute restore|ends with 'endobj' instead|does not end with 'endobj'|%%EOF");

    private final Logger logger = Logger.getLogger("org.apache.pdfbox");
    private volatile @Nullable Verdict verdict;

    PdfComplaints() {
        logger.setLevel(Level.WARNING);
        logger.addHandler(this);
    }

    void check() {
        Verdict found = verdict;
        if (found != null) throw new HeldBack(found);
    }

    @Override
    public void publish(LogRecord complaint) {
        if (CHECKED_ELSEWHERE.matcher(complaint.getLoggerName()).matches()) return;
        if (!REPAIRED.matcher(String.valueOf(complaint.getMessage())).find()) verdict = Verdict.NOT_DRAWN;
    }

    @Override
    public void flush() {}

    @Override
    public void close() {
        logger.removeHandler(this);
    }
}
