package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Cleans a GIF, and an animated PNG or WebP, by copying the blocks that hold its frames and their timing. Java cannot
 * write these from pixels without losing colours or frames.
 */
final class Animations {
    private static final String PNG_SIGNATURE = "\211PNG\r\n\032\n";
    private static final Set<String> PNG_CHUNKS =
            Set.of("IHDR", "PLTE", "tRNS", "acTL", "fcTL", "IDAT", "fdAT", "IEND");
    private static final Set<String> WEBP_CHUNKS = Set.of("VP8X", "ANIM", "ANMF", "ALPH", "VP8 ", "VP8L");
    private static final int WEBP_HEADER = 12;
    static final int WEBP_FRAME_HEADER = 16;
    private static final int WEBP_ANIMATED = 0x02;
    static final int WEBP_TRANSPARENT = 0x10;
    private static final int GIF_IMAGE = 0x2c;
    private static final int GIF_EXTENSION = 0x21;
    private static final int GIF_TIMING = 0xf9;
    private static final int GIF_END = 0x3b;

    /** A PNG's bytes are the whole chunk, and a WebP's only its content. */
    record Chunk(String type, byte[] bytes) {}

    private Animations() {}

    /** Nothing, if it is a still picture of another format than GIF. */
    static Optional<byte[]> clean(byte[] file, String ending) {
        return switch (ending) {
            case "gif" -> Optional.of(gif(file));
            case "png" -> png(file);
            case "webp" -> webp(file);
            default -> Optional.empty();
        };
    }

    static boolean isLossy(byte[] webp) {
        return webpChunks(webp).stream().anyMatch(chunk -> chunk.type.equals("VP8 "));
    }

    private static byte[] gif(byte[] file) {
        var in = ByteBuffer.wrap(file);
        var out = new ByteArrayOutputStream();
        out.writeBytes(take(in, 13 + paletteLength(in.get(10))));
        while (in.hasRemaining() && in.get(in.position()) != GIF_END) {
            int start = in.position();
            int type = in.get();
            if (type != GIF_IMAGE && type != GIF_EXTENSION) throw new HeldBack(Verdict.NOT_CLEANED);
            in.position(start + (type == GIF_IMAGE ? 11 + paletteLength(in.get(start + 9)) : 2));
            for (int length = in.get() & 0xff; length > 0; length = in.get() & 0xff)
                in.position(in.position() + length);
            byte[] block = Arrays.copyOfRange(file, start, in.position());
            boolean timing = (block[1] & 0xff) == GIF_TIMING && block.length == 8;
            boolean loop = block.length == 19 && new String(block, ISO_8859_1).startsWith("NETSCAPE2.0", 3);
            if (type == GIF_IMAGE || timing || loop) out.writeBytes(block);
        }
        out.write(GIF_END);
        return out.toByteArray();
    }

    private static int paletteLength(byte flags) {
        return flags < 0 ? 6 << (flags & 7) : 0;
    }

    private static Optional<byte[]> png(byte[] file) {
        List<Chunk> chunks = animatedPngChunks(file);
        return chunks.isEmpty() ? Optional.empty() : Optional.of(pngOf(chunks));
    }

    static byte[] pngOf(List<Chunk> chunks) {
        var out = new ByteArrayOutputStream();
        out.writeBytes(PNG_SIGNATURE.getBytes(ISO_8859_1));
        chunks.forEach(chunk -> out.writeBytes(chunk.bytes));
        return out.toByteArray();
    }

    /** Those that are kept. None, if it is a still picture. */
    static List<Chunk> animatedPngChunks(byte[] file) {
        var in = ByteBuffer.wrap(file).position(PNG_SIGNATURE.length());
        var chunks = new ArrayList<Chunk>();
        boolean animated = false;
        for (String type = ""; !type.equals("IEND"); ) {
            type = new String(file, in.position() + 4, 4, ISO_8859_1);
            animated |= type.equals("acTL");
            if (!animated && type.equals("IDAT")) return List.of();
            byte[] chunk = take(in, Math.toIntExact(12 + Integer.toUnsignedLong(in.getInt(in.position()))));
            if (PNG_CHUNKS.contains(type)) chunks.add(new Chunk(type, chunk));
        }
        return chunks;
    }

    private static Optional<byte[]> webp(byte[] file) {
        List<Chunk> chunks = webpChunks(file);
        if (chunks.stream().noneMatch(chunk -> chunk.type.equals("ANMF"))) return Optional.empty();
        var out = new ByteArrayOutputStream();
        out.writeBytes("WEBP".getBytes(ISO_8859_1));
        writeKnown(chunks, out);
        return Optional.of(riff("RIFF", out.toByteArray()));
    }

    private static void writeKnown(List<Chunk> chunks, ByteArrayOutputStream out) {
        for (Chunk chunk : chunks) {
            byte[] bytes = chunk.bytes;
            if (chunk.type.equals("VP8X")) bytes[0] &= WEBP_ANIMATED | WEBP_TRANSPARENT;
            if (chunk.type.equals("ANMF")) {
                var frame = new ByteArrayOutputStream();
                frame.write(bytes, 0, WEBP_FRAME_HEADER);
                writeKnown(riffChunks(bytes, WEBP_FRAME_HEADER, bytes.length), frame);
                bytes = frame.toByteArray();
            }
            if (WEBP_CHUNKS.contains(chunk.type)) out.writeBytes(riff(chunk.type, bytes));
        }
    }

    static List<Chunk> webpChunks(byte[] file) {
        int end = 8 + ByteBuffer.wrap(file).order(ByteOrder.LITTLE_ENDIAN).getInt(4);
        return riffChunks(file, WEBP_HEADER, Math.min(end, file.length));
    }

    private static List<Chunk> riffChunks(byte[] bytes, int start, int end) {
        var in = ByteBuffer.wrap(bytes, start, end - start).order(ByteOrder.LITTLE_ENDIAN);
        var chunks = new ArrayList<Chunk>();
        while (in.remaining() >= 8) {
            var chunk = new Chunk(new String(take(in, 4), ISO_8859_1), take(in, in.getInt()));
            chunks.add(chunk);
            in.position(Math.min(end, in.position() + chunk.bytes.length % 2));
        }
        return chunks;
    }

    static byte[] riff(String type, byte[] bytes) {
        return ByteBuffer.allocate(8 + bytes.length + bytes.length % 2)
                .order(ByteOrder.LITTLE_ENDIAN)
                .put(type.getBytes(ISO_8859_1))
                .putInt(bytes.length)
                .put(bytes)
                .array();
    }

    private static byte[] take(ByteBuffer in, int length) {
        if (length < 0 || length > in.remaining()) throw new HeldBack(Verdict.NOT_CLEANED);
        byte[] bytes = new byte[length];
        in.get(bytes);
        return bytes;
    }
}
