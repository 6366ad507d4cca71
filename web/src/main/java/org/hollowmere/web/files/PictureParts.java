package org.hollowmere.web.files;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;

/** Splits a JPEG (ITU-T T.81, annex B) into its segments, or a PNG into its chunks. */
final class PictureParts {
    /** What a decoder needs. A browser's encoder adds more, such as a colour profile that names its maker. */
    private static final Set<String> PIXELS =
            Set.of("start", "IHDR", "PLTE", "tRNS", "IDAT", "IEND", "db", "c0", "c2", "c4", "dd", "da", "d9");

    private static final int PNG_SIGNATURE = 8;
    private static final int END_OF_IMAGE = 0xd9;
    private static final int START_OF_SCAN = 0xda;

    /** {@code kind} is a chunk's type, or a marker in hexadecimal. A scan includes its data. */
    record Part(String kind, int start, int end) {}

    private PictureParts() {}

    /** A copy with only the parts that make its pixels. */
    static byte[] onlyPixels(byte[] picture, String ending) throws Malformed {
        var copy = new ByteArrayOutputStream(picture.length);
        for (Part part : ending.equals("png") ? ofPng(picture) : ofJpeg(picture)) {
            if (PIXELS.contains(part.kind)) copy.write(picture, part.start, part.end - part.start);
        }
        return copy.toByteArray();
    }

    static List<Part> ofPng(byte[] png) throws Malformed {
        var parts = new ArrayList<>(List.of(new Part("start", 0, PNG_SIGNATURE)));
        while (!parts.getLast().kind.equals("IEND")) {
            int at = parts.getLast().end;
            require(png.length - at >= 12);
            int length = Bytes.i32(png, at);
            require(length >= 0 && length <= png.length - at - 12);
            parts.add(new Part(new String(png, at + 4, 4, ISO_8859_1), at, at + 12 + length));
        }
        return parts;
    }

    static List<Part> ofJpeg(byte[] jpeg) throws Malformed {
        require(jpeg.length >= 2 && Bytes.u16(jpeg, 0) == 0xffd8);
        var parts = new ArrayList<>(List.of(new Part("start", 0, 2)));
        for (int marker = 0; marker != END_OF_IMAGE; ) {
            int at = parts.getLast().end;
            require(jpeg.length - at >= 2 && jpeg[at] == (byte) 0xff);
            marker = jpeg[at + 1] & 0xff;
            int end = at + 2;
            if (marker != END_OF_IMAGE) {
                require(jpeg.length - at >= 4);
                end += Bytes.u16(jpeg, at + 2);
                require(end >= at + 4 && end <= jpeg.length);
            }
            parts.add(new Part(Integer.toHexString(marker), at, marker == START_OF_SCAN ? endOfScan(jpeg, end) : end));
        }
        return parts;
    }

    /** In a scan, 0xff is followed by a stuffed zero or a restart marker. */
    private static int endOfScan(byte[] jpeg, int from) throws Malformed {
        for (int at = from; at + 1 < jpeg.length; at++) {
            if (jpeg[at] == (byte) 0xff && jpeg[at + 1] != 0 && (jpeg[at + 1] & 0xf8) != 0xd0) return at;
        }
        throw new Malformed("a picture is cut short");
    }

    private static void require(boolean holds) throws Malformed {
        if (!holds) throw new Malformed("a picture is damaged");
    }
}
