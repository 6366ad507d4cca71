package org.hollowmere.cleaner.formats;

import java.awt.AlphaComposite;
import java.awt.Color;
import java.awt.Graphics2D;
import java.awt.color.ColorSpace;
import java.awt.color.ICC_Profile;
import java.awt.image.BufferedImage;
import java.awt.image.ColorConvertOp;
import java.awt.image.ColorModel;
import java.awt.image.DataBufferByte;
import java.awt.image.IndexColorModel;
import java.awt.image.Raster;
import java.awt.image.WritableRaster;
import java.util.Arrays;
import java.util.Set;

/** Works on plain images: those with a byte for each of grey, or of sRGB's three colours, or of those and opacity. */
final class Pixels {
    private static final ColorModel GREY = new BufferedImage(1, 1, BufferedImage.TYPE_BYTE_GRAY).getColorModel();

    private Pixels() {}

    /** What is wholly transparent loses its colour, since an eraser leaves that behind. */
    static BufferedImage plain(BufferedImage image) {
        ColorModel colours = image.getColorModel();
        if (image.getType() == BufferedImage.TYPE_3BYTE_BGR) return image;
        // A grey image has this type whatever its profile, which a writer would then put into the copy.
        if (image.getType() == BufferedImage.TYPE_BYTE_GRAY)
            return new BufferedImage(GREY, image.getRaster(), false, null);
        boolean grey = colours.getColorSpace().getType() == ColorSpace.TYPE_GRAY;
        int type = colours.hasAlpha()
                ? BufferedImage.TYPE_4BYTE_ABGR
                : grey || isBlackAndWhite(colours) ? BufferedImage.TYPE_BYTE_GRAY : BufferedImage.TYPE_3BYTE_BGR;
        var plain = new BufferedImage(image.getWidth(), image.getHeight(), type);
        if (grey) copyGrey(image, plain.getRaster());
        else if (colours.getColorSpace().isCS_sRGB()) draw(image, plain);
        else new ColorConvertOp(null).filter(image, plain);
        byte[] bytes = bytes(plain);
        for (int i = 0; colours.hasAlpha() && i < bytes.length; i += 4) {
            if (bytes[i] == 0) Arrays.fill(bytes, i, i + 4, (byte) 0);
        }
        return plain;
    }

    /** In place, for an image whose numbers are in that profile. */
    static void toSrgb(BufferedImage plain, ICC_Profile profile) {
        if (profile.getNumComponents() != 3 || plain.getType() == BufferedImage.TYPE_BYTE_GRAY) return;
        WritableRaster colours = plain.getRaster()
                .createWritableChild(0, 0, plain.getWidth(), plain.getHeight(), 0, 0, new int[] {0, 1, 2});
        new ColorConvertOp(new ICC_Profile[] {profile, ICC_Profile.getInstance(ColorSpace.CS_sRGB)}, null)
                .filter(colours, colours);
    }

    /** In place, for an image whose numbers are the light to the power of {@code gamma}. */
    static void toSrgb(BufferedImage plain, double gamma) {
        byte[] tones = new byte[256];
        for (int i = 0; i < tones.length; i++) {
            float light = (float) Math.pow(i / 255.0, 1 / gamma);
            float[] srgb = ColorSpace.getInstance(ColorSpace.CS_LINEAR_RGB).toRGB(new float[] {light, light, light});
            tones[i] = (byte) Math.round(255 * srgb[0]);
        }
        byte[] bytes = bytes(plain);
        boolean hasAlpha = plain.getColorModel().hasAlpha();
        for (int i = 0; i < bytes.length; i++) {
            if (!hasAlpha || i % 4 != 0) bytes[i] = tones[bytes[i] & 0xff];
        }
    }

    /** Undoes one of EXIF's eight orientations. */
    static BufferedImage turn(BufferedImage plain, int orientation) {
        if (orientation < 2 || orientation > 8) return plain;
        int width = plain.getWidth();
        int height = plain.getHeight();
        boolean transposed = orientation >= 5;
        boolean fromRight = Set.of(2, 3, 7, 8).contains(orientation);
        boolean fromBottom = Set.of(3, 4, 6, 7).contains(orientation);
        int size = plain.getRaster().getNumBands();
        int nextColumn = fromRight ? -size : size;
        int nextRow = (fromBottom ? -size : size) * width;
        int first = size * ((fromRight ? width - 1 : 0) + (fromBottom ? (height - 1) * width : 0));
        var turned = new BufferedImage(transposed ? height : width, transposed ? width : height, plain.getType());
        byte[] from = bytes(plain);
        byte[] to = bytes(turned);
        int step = transposed ? nextRow : nextColumn;
        int length = turned.getWidth();
        for (int y = 0, i = 0; y < turned.getHeight(); y++) {
            for (int x = 0, at = first + y * (transposed ? nextColumn : nextRow); x < length; x++, at += step) {
                for (int band = 0; band < size; band++) to[i++] = from[at + band];
            }
        }
        return turned;
    }

    /** A fax's pixels are twice as tall as they are wide. */
    static BufferedImage square(BufferedImage plain, double tallness) {
        if (!(tallness >= 0.25 && tallness <= 4) || Math.abs(tallness - 1) < 0.1) return plain;
        int width = (int) Math.round(plain.getWidth() / Math.min(1, tallness));
        return draw(
                plain,
                new BufferedImage(width, (int) Math.round(plain.getHeight() * Math.max(1, tallness)), plain.getType()));
    }

    /** With a bit for each pixel, if all are black or white. */
    static BufferedImage packed(BufferedImage plain) {
        if (plain.getType() != BufferedImage.TYPE_BYTE_GRAY) return plain;
        byte[] greys = bytes(plain);
        int width = plain.getWidth();
        var packed = new BufferedImage(width, plain.getHeight(), BufferedImage.TYPE_BYTE_BINARY);
        byte[] bits = bytes(packed);
        for (int y = 0, i = 0; y < plain.getHeight(); y++) {
            for (int x = 0, row = y * Math.ceilDiv(width, 8); x < width; x++, i++) {
                if (greys[i] == -1) bits[row + x / 8] |= (byte) (0x80 >> (x % 8));
                else if (greys[i] != 0) return plain;
            }
        }
        return packed;
    }

    static byte[] bytes(BufferedImage plain) {
        return ((DataBufferByte) plain.getRaster().getDataBuffer()).getData();
    }

    private static boolean isBlackAndWhite(ColorModel colours) {
        return colours instanceof IndexColorModel palette
                && palette.getMapSize() == 2
                && palette.getRGB(0) + palette.getRGB(1) == Color.BLACK.getRGB() + Color.WHITE.getRGB()
                && (palette.getRGB(0) == -1 || palette.getRGB(1) == -1);
    }

    private static BufferedImage draw(BufferedImage image, BufferedImage onto) {
        Graphics2D canvas = onto.createGraphics();
        canvas.setComposite(AlphaComposite.Src);
        canvas.drawImage(image, 0, 0, onto.getWidth(), onto.getHeight(), null);
        canvas.dispose();
        return onto;
    }

    /** Java takes grey to be linear, which no file means, and would draw it too light. */
    private static void copyGrey(BufferedImage image, WritableRaster to) {
        Raster from = image.getRaster();
        ColorModel colours = image.getColorModel();
        float[] pixel = new float[colours.getNumComponents()];
        Object elements = null;
        for (int y = 0; y < image.getHeight(); y++) {
            for (int x = 0; x < image.getWidth(); x++) {
                elements = from.getDataElements(x, y, elements);
                colours.getNormalizedComponents(elements, pixel, 0);
                for (int band = 0; band < to.getNumBands(); band++) {
                    to.setSample(x, y, band, Math.clamp(Math.round(255 * pixel[band / 3]), 0, 255));
                }
            }
        }
    }
}
