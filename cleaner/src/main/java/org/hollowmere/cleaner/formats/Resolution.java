package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.zip.CRC32;

/** A picture's pixels in a metre. OpenDocument measures a crop by them, so without them its page would show another piece. */
record Resolution(double across, double down) {
    private static final Resolution NONE = new Resolution(0, 0);
    private static final double INCH = 0.0254;

    /** Where JFIF has its unit, and then both densities. */
    private static final int JFIF_UNIT = 13;

    private static final int BMP_DENSITIES = 38;
    private static final int PNG_HEADER_END = 33;

    static Resolution of(byte[] file, String ending) {
        var bytes = ByteBuffer.wrap(file);
        return switch (ending) {
            case "png" -> ofPng(bytes);
            case "jpg" -> ofJpeg(bytes);
            case "bmp" -> ofBmp(bytes.order(ByteOrder.LITTLE_ENDIAN));
            default -> NONE;
        };
    }

    /** That is a PNG or a JPEG file, as {@link Pictures} writes them. */
    Copy writeInto(Copy picture) throws IOException {
        if (across <= 0 || down <= 0) return picture;
        byte[] file = picture.bytes();
        if (picture.ending().equals("png")) return Copy.of("png", intoPng(file));
        ByteBuffer.wrap(file)
                .position(JFIF_UNIT)
                .put((byte) 1)
                .putChar((char) Math.round(across * INCH))
                .putChar((char) Math.round(down * INCH));
        return Copy.of("jpg", file);
    }

    private byte[] intoPng(byte[] file) {
        byte[] chunk = ByteBuffer.allocate(13)
                .put("pHYs".getBytes(ISO_8859_1))
                .putInt((int) across)
                .putInt((int) down)
                .put((byte) 1)
                .array();
        var sum = new CRC32();
        sum.update(chunk);
        return ByteBuffer.allocate(file.length + chunk.length + 8)
                .put(file, 0, PNG_HEADER_END)
                .putInt(chunk.length - 4)
                .put(chunk)
                .putInt((int) sum.getValue())
                .put(file, PNG_HEADER_END, file.length - PNG_HEADER_END)
                .array();
    }

    private static Resolution ofPng(ByteBuffer file) {
        for (int at = PNG_HEADER_END; !has(file, at + 4, "IDAT"); at += 12 + Math.max(0, file.getInt(at))) {
            if (has(file, at + 4, "pHYs") && file.get(at + 16) == 1)
                return new Resolution(file.getInt(at + 8), file.getInt(at + 12));
        }
        return NONE;
    }

    private static Resolution ofJpeg(ByteBuffer file) {
        if (!has(file, 6, "JFIF") || file.get(JFIF_UNIT) == 0) return NONE;
        double unit = file.get(JFIF_UNIT) == 1 ? INCH : 0.01;
        return new Resolution(file.getChar(JFIF_UNIT + 1) / unit, file.getChar(JFIF_UNIT + 3) / unit);
    }

    /** The oldest header, of 12 bytes, has none. */
    private static Resolution ofBmp(ByteBuffer file) {
        return file.getInt(14) == 12
                ? NONE
                : new Resolution(file.getInt(BMP_DENSITIES), file.getInt(BMP_DENSITIES + 4));
    }

    private static boolean has(ByteBuffer file, int at, String tag) {
        return file.slice(at, tag.length()).equals(ISO_8859_1.encode(tag));
    }
}
