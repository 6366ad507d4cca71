package org.hollowmere.cleaner.formats;

import java.awt.Shape;
import java.awt.geom.AffineTransform;
import java.awt.geom.PathIterator;
import java.awt.geom.Point2D;
import java.awt.geom.Rectangle2D;
import java.awt.image.BufferedImage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.pdfbox.pdmodel.common.PDRectangle;
import org.apache.pdfbox.pdmodel.graphics.image.PDImage;
import org.apache.pdfbox.util.Matrix;

/**
 * How many pixels a PDF's page needs for each point, from what is drawn on it. Its owner can zoom in, so every letter must
 * stay legible, whether it is text, an outline or part of a picture. A picture is not enlarged without need.
 */
final class PageScale {
    /** 200 dots an inch for print, up to 300 for a scan, and up to 600 for small print. Only what is smaller yet gets more. */
    private static final double PRINT = 200 / 72.0;

    private static final double SCAN = 300 / 72.0;
    private static final double FINE = 600 / 72.0;
    private static final double A4_AREA = 595 * 842;
    private static final double MAX_PIXELS = 100e6;

    /** For a letter's full size. */
    private static final double CLEAR_PIXELS = 11;

    private static final double PLAIN_PIXELS = 8;
    private static final double LEGIBLE_PIXELS = 6;

    /** A picture between these sizes that is packed without loss may be a screenshot, whose every pixel counts. */
    private static final double MIN_SCREEN_PIXELS = 1e6;

    private static final double MAX_SCREEN_PIXELS = 15e6;

    /** More than a background and a frame have. */
    private static final int SEGMENTS_OF_A_DRAWING = 100;

    private static final int SEGMENTS_OF_A_LETTER = 10;
    private static final int OUTLINES_OF_A_TEXT = 100;
    private static final int MAX_NOTED = 1_000_000;

    private record Letter(double size, Point2D middle, int colour) {}

    private final double area;
    private final List<Letter> letters = new ArrayList<>();
    private final List<Double> outlines = new ArrayList<>();
    private long segments;
    private double forPictures;
    private double leastForPictures;

    PageScale(PDRectangle page) {
        area = Math.max(1, (double) page.getWidth() * page.getHeight());
    }

    /** For a first drawing, from the pixels of the largest picture that the page lists. It is seldom too little. */
    double guess(double pixels) {
        return Math.min(most(), Math.max(pixels > 0 ? asOnA4(PRINT) : PRINT, toFill(pixels)));
    }

    /** Its size and its middle are in points. */
    void addLetter(double size, Point2D middle, int colour) {
        if (size > 0 && letters.size() < MAX_NOTED) letters.add(new Letter(size, middle, colour));
    }

    void addPath(Shape path, boolean filled) {
        var bounds = new Rectangle2D.Double();
        double[] point = new double[6];
        int count = 0;
        for (PathIterator each = path.getPathIterator(null); !each.isDone(); each.next(), segments++, count++) {
            int kind = each.currentSegment(point);
            if (kind == PathIterator.SEG_MOVETO) {
                if (filled) addOutline(bounds, count);
                bounds.setRect(point[0], point[1], 0, 0);
                count = 0;
            } else if (kind != PathIterator.SEG_CLOSE) bounds.add(point[0], point[1]);
        }
        if (filled) addOutline(bounds, count);
    }

    void addPicture(PDImage picture, Matrix place) throws IOException {
        double pixels = (double) picture.getWidth() * picture.getHeight();
        double own = Math.sqrt(pixels / Math.abs(place.createAffineTransform().getDeterminant()));
        if (!Double.isFinite(own)) return;
        double needed = Math.min(own, Math.max(PRINT, toFill(pixels)));
        if (pixels >= MIN_SCREEN_PIXELS && pixels <= MAX_SCREEN_PIXELS && "png".equals(picture.getSuffix()))
            needed = Math.max(needed, Math.min(FINE, own * CLEAR_PIXELS / (CLEAR_PIXELS + 1)));
        if (own > needed * PrintInPicture.STEP && !picture.isStencil()) {
            double least = own / PrintInPicture.mostShrinking(picture.getImage(), own / needed);
            leastForPictures = Math.max(leastForPictures, least);
        }
        forPictures = Math.max(forPictures, needed);
    }

    /**
     * Once all has been added, while the page was {@code drawn} with that transform.
     *
     * @throws HeldBack if no picture of the page can be large enough
     */
    double needed(BufferedImage drawn, AffineTransform toPixels, int page) {
        double smallest = letters.stream()
                .filter(letter -> shows(letter, drawn, toPixels))
                .mapToDouble(Letter::size)
                .min()
                .orElse(Double.POSITIVE_INFINITY);
        // A small letter's outline is about half of its font's size.
        if (outlines.size() >= OUTLINES_OF_A_TEXT)
            smallest =
                    Math.min(smallest, 2 * outlines.stream().sorted().toList().get(outlines.size() / 2));
        if (most() * smallest < LEGIBLE_PIXELS || most() * PrintInPicture.STEP < leastForPictures)
            throw new HeldBack(Verdict.SMALL_PRINT, page + 1);
        double forLetters = Math.max(Math.min(FINE, CLEAR_PIXELS / smallest), PLAIN_PIXELS / smallest);
        double forLines = segments >= SEGMENTS_OF_A_DRAWING ? PRINT : 0;
        return Math.min(most(), Math.max(Math.max(forLetters, forLines), Math.max(forPictures, leastForPictures)));
    }

    /** Programs that sign documents mark places with tiny white words. Nobody is meant to read those. */
    private static boolean shows(Letter letter, BufferedImage drawn, AffineTransform toPixels) {
        Point2D at = toPixels.transform(letter.middle, null);
        if (!(at.getX() >= 0 && at.getY() >= 0 && at.getX() < drawn.getWidth() && at.getY() < drawn.getHeight()))
            return false;
        int reach = (int) Math.ceil(letter.size * Math.sqrt(Math.abs(toPixels.getDeterminant())));
        int y = (int) at.getY();
        for (int x = Math.max(0, (int) at.getX() - reach); x <= at.getX() + reach && x < drawn.getWidth(); x++) {
            if ((drawn.getRGB(x, y) & 0xffffff) != letter.colour) return true;
        }
        return false;
    }

    private void addOutline(Rectangle2D bounds, int count) {
        double size = Math.max(bounds.getWidth(), bounds.getHeight());
        if (count >= SEGMENTS_OF_A_LETTER && size > 0 && outlines.size() < MAX_NOTED) outlines.add(size);
    }

    /** As fine as a picture would be if it filled the page, but no finer than a scan. A small page may have as many pixels as A4. */
    private double toFill(double pixels) {
        return Math.min(Math.sqrt(pixels / area), SCAN * Math.max(1, Math.sqrt(A4_AREA / area)));
    }

    /** A larger page gets only as many pixels as A4 would. */
    private double asOnA4(double scale) {
        return scale * Math.min(1, Math.sqrt(A4_AREA / area));
    }

    private double most() {
        return Math.sqrt(MAX_PIXELS / area);
    }
}
