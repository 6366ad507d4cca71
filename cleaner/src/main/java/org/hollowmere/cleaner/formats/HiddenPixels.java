package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.awt.image.BufferedImage;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32;
import org.hollowmere.cleaner.formats.Animations.Chunk;

/**
 * Holds back an animation that has a picture under its transparent pixels, as an eraser leaves one. Its frames are copied, so
 * that would go along. Each frame is decoded as a still picture. A GIF's frame has only one transparent colour.
 */
final class HiddenPixels {
    private static final int WEBP_DISPOSES = 0x01;
    private static final int WEBP_REPLACES = 0x02;

    private long decoded;

    private HiddenPixels() {}

    static void check(byte[] animation, String ending) throws IOException {
        if (ending.equals("png")) new HiddenPixels().checkPng(Animations.animatedPngChunks(animation));
        if (ending.equals("webp")) new HiddenPixels().checkWebp(Animations.webpChunks(animation));
    }

    private void checkPng(List<Chunk> chunks) throws IOException {
        byte[] header = contentOf(chunks.getFirst(), 0);
        var palette = new ArrayList<Chunk>();
        var frame = new ArrayList<Chunk>();
        for (Chunk chunk : chunks) {
            switch (chunk.type()) {
                case "PLTE", "tRNS" -> palette.add(chunk);
                case "fcTL" -> {
                    finishPngFrame(frame);
                    System.arraycopy(contentOf(chunk, Integer.BYTES), 0, header, 0, 2 * Integer.BYTES); // Its size.
                    frame.add(pngChunk("IHDR", header));
                    frame.addAll(palette);
                }
                case "IDAT", "fdAT" -> {
                    // A browser skips a picture that is no frame, and a plain viewer shows nothing else.
                    if (frame.isEmpty()) throw new HeldBack(Verdict.HIDDEN_PIXELS);
                    frame.add(chunk.type().equals("IDAT") ? chunk : pngChunk("IDAT", contentOf(chunk, Integer.BYTES)));
                }
                default -> {}
            }
        }
        finishPngFrame(frame);
    }

    private void finishPngFrame(List<Chunk> frame) throws IOException {
        if (frame.isEmpty()) return;
        frame.add(pngChunk("IEND", new byte[0]));
        var _ = checkFrame(Animations.pngOf(frame), "png");
        frame.clear();
    }

    /** In a frame that is laid over an opaque one, a transparent pixel only means "as before", and libwebp gives it any colour. */
    private void checkWebp(List<Chunk> chunks) throws IOException {
        boolean isOpaque = true;
        boolean isFirst = true;
        for (Chunk chunk : chunks) {
            if (!chunk.type().equals("ANMF")) continue;
            int flags = chunk.bytes()[Animations.WEBP_FRAME_HEADER - 1];
            if (isFirst || !isOpaque || (flags & WEBP_REPLACES) != 0)
                isOpaque &= checkFrame(stillWebp(chunk.bytes()), "webp");
            isOpaque &= (flags & WEBP_DISPOSES) == 0;
            isFirst = false;
        }
    }

    /** Returns whether none of its pixels is wholly transparent. */
    private boolean checkFrame(byte[] still, String ending) throws IOException {
        BufferedImage image = Pictures.decode(Pictures.readerOf(still, ending), 0);
        decoded += (long) image.getWidth() * image.getHeight();
        if (decoded > Pictures.MAX_PIXELS_IN_ALL) throw new HeldBack(Verdict.TOO_LARGE);
        if (!image.getColorModel().hasAlpha()) return true;
        int hidden = -1;
        int[] row = new int[image.getWidth()];
        for (int y = 0; y < image.getHeight(); y++) {
            for (int pixel : image.getRGB(0, y, row.length, 1, row, 0, row.length)) {
                if (pixel >>> 24 != 0) continue;
                if (hidden >= 0 && pixel != hidden) throw new HeldBack(Verdict.HIDDEN_PIXELS);
                hidden = pixel;
            }
        }
        return hidden < 0;
    }

    private static byte[] stillWebp(byte[] frame) {
        byte[] header = new byte[10];
        header[0] = Animations.WEBP_TRANSPARENT;
        System.arraycopy(frame, 6, header, 4, 6); // Its size.
        var out = new ByteArrayOutputStream();
        out.writeBytes("WEBP".getBytes(ISO_8859_1));
        out.writeBytes(Animations.riff("VP8X", header));
        out.write(frame, Animations.WEBP_FRAME_HEADER, frame.length - Animations.WEBP_FRAME_HEADER);
        return Animations.riff("RIFF", out.toByteArray());
    }

    /** Of a PNG's chunk. An animation's own chunks start with a serial number. */
    private static byte[] contentOf(Chunk chunk, int skipped) {
        return Arrays.copyOfRange(chunk.bytes(), 8 + skipped, chunk.bytes().length - 4);
    }

    private static Chunk pngChunk(String type, byte[] content) {
        var out = ByteBuffer.allocate(12 + content.length)
                .putInt(content.length)
                .put(type.getBytes(ISO_8859_1))
                .put(content);
        var checksum = new CRC32();
        checksum.update(out.array(), 4, 4 + content.length);
        return new Chunk(type, out.putInt((int) checksum.getValue()).array());
    }
}
