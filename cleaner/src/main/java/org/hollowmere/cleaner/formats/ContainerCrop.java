package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Finds a crop that a video's container asks its player for. ffmpeg may neither report it nor keep it. */
final class ContainerCrop {
    /** QuickTime's clean aperture: its length and name, and then a width and a height, each as a fraction. */
    private static final String APERTURE = "\0\0\0(clap";

    private static final int APERTURE_BYTES = 24;

    private static final String MATROSKA = "\u001aE\u00df\u00a3";
    private static final String CLUSTER = "\u001fC\u00b6u";

    /** Matroska's PixelCrop of any edge, unless it is zero. */
    private static final Pattern PIXEL_CROP =
            Pattern.compile("T[\\xaa\\xbb\\xcc\\xdd](\\x81(?!\\x00)|\\x82(?!\\x00\\x00))");

    private ContainerCrop() {}

    static boolean cutsInto(Path file, int width, int height) throws IOException {
        String start = LongFile.firstBlock(file);
        if (start.startsWith(MATROSKA))
            return PIXEL_CROP.matcher(start.split(CLUSTER, 2)[0]).find();
        return LongFile.anyBlock(file, block -> hasSmallerAperture(block, width, height));
    }

    private static boolean hasSmallerAperture(String bytes, int width, int height) {
        for (int at = bytes.indexOf(APERTURE);
                at >= 0 && at + APERTURE_BYTES <= bytes.length();
                at = bytes.indexOf(APERTURE, at + 1)) {
            var box = ByteBuffer.wrap(
                    bytes.substring(at + APERTURE.length(), at + APERTURE_BYTES).getBytes(ISO_8859_1));
            if ((double) box.getInt(0) / box.getInt(4) < width || (double) box.getInt(8) / box.getInt(12) < height)
                return true;
        }
        return false;
    }
}
