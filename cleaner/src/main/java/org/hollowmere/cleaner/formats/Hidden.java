package org.hollowmere.cleaner.formats;

import java.util.Locale;

/**
 * What a copy may still have that its owner has not seen, or that could name them. It may be the very evidence, so it is not
 * dropped, and the owner is asked. Each has a text, {@code hidden_NAME}. The gravest comes first.
 */
enum Hidden {
    NAMES,
    UNKNOWN_MEMBERS,
    /** Of an archive whose names can be read in two ways. */
    UNCERTAIN_MEMBERS,
    /** LibreOffice saves a deleted formula or frame to a Word document without the mark of its deletion. */
    AMID_DELETED,
    STALE_SUMS,
    SHEETS,
    /** Rows and columns that are hidden or filtered out. */
    CELLS,
    TEXT,
    /** Words that only a rule, a formula or a link still has. */
    CITED,
    /** Those of later pages, in a document of one. */
    HEADERS,
    SLIDES,
    NOTES,
    SHAPES,
    /** A black shape, as people draw over what they mean to remove. */
    COVERED,
    /** Any other shape or picture that lies, or may lie, over words or a picture. */
    OVERLAID,
    CROPPED,
    /** What lies under a video's transparent parts. */
    MASKED,
    /** Of a recording, which players do not play unless they are told to. */
    TRACKS,
    /** The workbook behind a chart, the cache of a pivot table, or an embedded document. */
    DATA;

    /** A line as wide as this can strike out small print. */
    static final double MARKER_MILLIMETRES = 2;

    /** For each point of its letters' size. */
    private static final double LINE_MILLIMETRES = 0.38;

    private static final double USUAL_POINTS = 10;

    /** Whether a cell's line, counted from 0, has no room in a row of that fixed height. The letters' size may be empty. */
    static boolean isCutOff(long line, String points, double rowMillimetres) {
        if (line == 0 || rowMillimetres == 0) return false;
        double size = points.matches("\\d+(\\.\\d+)?") ? Double.parseDouble(points) : USUAL_POINTS;
        return (line + 0.5) * size * LINE_MILLIMETRES > rowMillimetres;
    }

    /** Whether a shape among cells is such as people cover words with, unlike an arrow or a stamp. */
    static boolean isPatch(boolean isRectangle, String fill) {
        return isRectangle ? !fill.isEmpty() : Colours.blend(fill, Colours.WHITE);
    }

    String key() {
        return "hidden_" + name().toLowerCase(Locale.ROOT);
    }

    Verdict verdict() {
        return switch (this) {
            case NAMES -> Verdict.NAME_REMAINS;
            case UNKNOWN_MEMBERS -> Verdict.PARTLY_CLEANED;
            default -> Verdict.HIDDEN_CONTENT;
        };
    }
}
