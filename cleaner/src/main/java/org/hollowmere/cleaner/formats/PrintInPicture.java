package org.hollowmere.cleaner.formats;

import java.awt.image.BufferedImage;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Finds how far a picture of print can be shrunk, by shrinking some of its rows and counting the strokes that are left. Those
 * of a logo stay apart until it is tiny, and those of small letters merge at once. So do a photograph's leaves, which
 * nobody needs to read: print is told from those by lying on light paper, or on a dark screen.
 */
final class PrintInPicture {
    /** Between the factors that are tried. */
    static final double STEP = 1.5;

    private static final int ROWS = 100;
    private static final int MAX_FACTOR = 64;

    /** In grey levels: between a stroke and its paper, and within the paper. */
    private static final int CONTRAST = 64;

    private static final int DARKEST_PAPER = 128;

    /** Fewer, in all rows together, are not a text. */
    private static final int MIN_STROKES = 500;

    /** Of the pixels, and of the gaps between strokes. */
    private static final double SHARE_OF_PAPER = 0.6;

    private static final double SHARE_KEPT = 0.75;

    /** A band of this many rows, with this many strokes in each on average, has a line of print. */
    private static final int BAND = 12;

    private static final int STROKES_OF_A_LINE = 20;

    private final BufferedImage picture;

    /** Light print on a dark ground is looked at as its negative. */
    private final boolean isNegative;

    private PrintInPicture(BufferedImage picture, boolean isNegative) {
        this.picture = picture;
        this.isNegative = isNegative;
    }

    /** Infinite if it can be shrunk by the {@code wanted} factor, or is not of print. */
    static double mostShrinking(BufferedImage picture, double wanted) {
        return Math.min(
                new PrintInPicture(picture, false).mostShrinking(wanted),
                new PrintInPicture(picture, true).mostShrinking(wanted));
    }

    private double mostShrinking(double wanted) {
        List<int[]> rows = someRows(1);
        int strokes = strokes(rows, 0);
        int paper = paperOf(rows);
        if (strokes < MIN_STROKES || strokes(rows, paper) < SHARE_OF_PAPER * strokes) return Double.POSITIVE_INFINITY;
        int kept = 1;
        for (int factor = 2; kept < Math.min(wanted, MAX_FACTOR); factor = (int) Math.ceil(factor * STEP)) {
            // Halving is judged only on the whole, or every fine scan with a patch of halftone would keep its size.
            if (strokes(someRows(factor), 0) < SHARE_KEPT * strokes || (factor > 2 && losesALine(factor))) return kept;
            kept = factor;
        }
        return Double.POSITIVE_INFINITY;
    }

    /** A footnote is too small a share of a page to be missed in the whole. */
    private boolean losesALine(int factor) {
        int height = Math.ceilDiv(BAND, factor) * factor;
        for (int top = 0; top + height <= picture.getHeight(); top += height) {
            int strokes = strokes(band(top, height, 1), 0);
            if (strokes >= STROKES_OF_A_LINE * height
                    && factor * strokes(band(top, height, factor), 0) < SHARE_KEPT * strokes) return true;
        }
        return false;
    }

    /** The darkest grey of the paper. Lighter than white, if there is none. */
    private static int paperOf(List<int[]> rows) {
        int[] tones = new int[256];
        rows.stream().flatMapToInt(Arrays::stream).forEach(grey -> tones[grey]++);
        double enough = SHARE_OF_PAPER * Arrays.stream(tones).sum();
        return IntStream.rangeClosed(DARKEST_PAPER, tones.length - CONTRAST)
                .filter(from -> Arrays.stream(tones, from, from + CONTRAST).sum() > enough)
                .max()
                .orElse(tones.length);
    }

    /** The changes from a grey that is at least as light as the {@code paper} to a much darker one. */
    private static int strokes(List<int[]> rows, int paper) {
        int strokes = 0;
        for (int[] row : rows) {
            boolean inStroke = true;
            int extreme = 0;
            for (int grey : row) {
                extreme = inStroke ? Math.min(extreme, grey) : Math.max(extreme, grey);
                if (Math.abs(grey - extreme) < CONTRAST) continue;
                inStroke = !inStroke;
                if (inStroke && extreme >= paper) strokes++;
                extreme = grey;
            }
        }
        return strokes;
    }

    private List<int[]> someRows(int factor) {
        if (factor > picture.getHeight()) return List.of();
        return IntStream.range(0, ROWS)
                .mapToObj(n -> row((picture.getHeight() - factor) * n / ROWS, factor))
                .toList();
    }

    private List<int[]> band(int top, int height, int factor) {
        return IntStream.range(0, height / factor)
                .mapToObj(n -> row(top + n * factor, factor))
                .toList();
    }

    /** Its greys, once each square of {@code factor} pixels has become one. */
    private int[] row(int top, int factor) {
        int width = picture.getWidth() / factor * factor;
        int[] pixels = picture.getRGB(0, top, width, factor, null, 0, width);
        int[] sums = new int[width / factor];
        for (int i = 0; i < pixels.length; i++)
            sums[i % width / factor] += greyOnWhite(isNegative ? pixels[i] ^ 0xffffff : pixels[i]);
        return Arrays.stream(sums).map(sum -> sum / (factor * factor)).toArray();
    }

    /** A strong colour counts as dark: it is ink, and not paper. */
    private static int greyOnWhite(int argb) {
        int grey = Math.min(argb >> 16 & 0xff, Math.min(argb >> 8 & 0xff, argb & 0xff));
        return 255 - (255 - grey) * (argb >>> 24) / 255;
    }
}
