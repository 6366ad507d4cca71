package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.awt.image.BufferedImage;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.zip.CRC32C;
import javax.imageio.ImageReader;
import javax.imageio.plugins.tiff.TIFFDirectory;
import javax.imageio.plugins.tiff.TIFFField;

/** Checks a picture's copy: that it has only known parts, and decodes to the pixels that it was made from. */
final class PictureCheck {
    private static final Set<String> PNG_CHUNKS = Set.of("IHDR", "IDAT", "IEND");

    /** JFIF's header, the tables and the frame's header. The scan follows them. */
    private static final Set<Integer> JPEG_SEGMENTS = Set.of(0xffe0, 0xffdb, 0xffc4, 0xffc0);

    /** The size, the layout and the compression of its samples, and its resolution. */
    private static final Set<Integer> TIFF_TAGS =
            Set.of(256, 257, 258, 259, 262, 266, 273, 277, 278, 279, 282, 283, 284, 293, 296, 317, 338, 339);

    private static final int JPEG_SCAN = 0xffda;

    /** JPEG keeps the average of a square of this side, and so each may be off by only so much, out of 255. */
    private static final int BLOCK = 16;

    private static final int MAX_ERROR = 40;

    private PictureCheck() {}

    static void check(BufferedImage plain, byte[] copy, String ending) throws IOException {
        checkParts(copy, ending);
        BufferedImage decoded = Pixels.plain(Pictures.decode(Pictures.readerOf(copy, ending), 0));
        if (decoded.getWidth() != plain.getWidth() || decoded.getHeight() != plain.getHeight())
            throw HeldBack.differs("size");
        boolean alike = decoded.getType() == plain.getType()
                && (ending.equals("png")
                        ? Arrays.equals(Pixels.bytes(decoded), Pixels.bytes(plain))
                        : areAlike(plain, decoded));
        if (!alike) throw HeldBack.differs("pictures");
    }

    static void checkParts(byte[] copy, String ending) {
        var in = ByteBuffer.wrap(copy);
        if (ending.equals("png")) {
            for (int at = 8; at < copy.length; at += 12 + in.getInt(at)) {
                String type = new String(copy, at + 4, 4, ISO_8859_1);
                if (!PNG_CHUNKS.contains(type)) throw HeldBack.keeps(type);
            }
        } else {
            for (int at = 2; in.getChar(at) != JPEG_SCAN; at += 2 + in.getChar(at + 2)) {
                if (!JPEG_SEGMENTS.contains((int) in.getChar(at)))
                    throw HeldBack.keeps(Integer.toHexString(in.getChar(at)));
            }
        }
    }

    /** Of a TIFF copy, from the {@link #checksum} of each page. */
    static void checkPages(List<Long> checksums, byte[] copy) throws IOException {
        ImageReader reader = Pictures.readerOf(copy, "tiff");
        if (reader.getNumImages(true) != checksums.size()) throw HeldBack.differs("pictures");
        for (int page = 0; page < checksums.size(); page++) {
            for (TIFFField field : TIFFDirectory.createFromMetadata(reader.getImageMetadata(page))
                    .getTIFFFields()) {
                if (!TIFF_TAGS.contains(field.getTagNumber()))
                    throw HeldBack.keeps(field.getTag().getName());
            }
            if (checksum(Pixels.plain(Pictures.decode(reader, page))) != checksums.get(page))
                throw HeldBack.differs("pictures");
        }
    }

    static long checksum(BufferedImage plain) {
        var sum = new CRC32C();
        sum.update(Pixels.bytes(plain));
        return sum.getValue();
    }

    private static boolean areAlike(BufferedImage one, BufferedImage other) {
        byte[] ours = Pixels.bytes(one);
        byte[] theirs = Pixels.bytes(other);
        int bands = one.getRaster().getNumBands();
        for (int top = 0, at = 0; top < one.getHeight(); top += BLOCK) {
            int[] errors = new int[Math.ceilDiv(one.getWidth(), BLOCK) * bands];
            for (int y = top; y < Math.min(top + BLOCK, one.getHeight()); y++) {
                for (int x = 0; x < one.getWidth(); x++) {
                    for (int band = 0; band < bands; band++, at++)
                        errors[x / BLOCK * bands + band] += (ours[at] & 0xff) - (theirs[at] & 0xff);
                }
            }
            if (Arrays.stream(errors).anyMatch(sum -> Math.abs(sum) > MAX_ERROR * BLOCK * BLOCK)) return false;
        }
        return true;
    }
}
