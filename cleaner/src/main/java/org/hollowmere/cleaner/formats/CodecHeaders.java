package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;

/**
 * The header of a track, which MP4 and Matroska keep apart from its packets (ISO/IEC 14496-15). It may have the same
 * messages as the packets, but ffmpeg's filters pass it by.
 */
final class CodecHeaders {
    private static final int HEVC_FIXED_LENGTH = 22;
    private static final int HEVC_FIRST_PARAMETER_SET = 32;
    private static final int HEVC_LAST_PARAMETER_SET = 34;
    private static final int AV1_FIXED_LENGTH = 4;
    private static final int AV1_SEQUENCE_HEADER = 0x0a;
    private static final int OPUS_FIXED_LENGTH = 19;
    private static final int OPUS_CHANNELS = 9;
    private static final int VP9_FEATURES_LENGTH = 12;
    private static final int LOSSLESS_SOUND_LENGTH = 36;
    private static final int PIECE = 1 << 20;

    private CodecHeaders() {}

    /** Whether it has nothing but parameters. That of H.264 has no place for anything else. */
    static boolean isPlain(String codec, byte[] header) {
        return switch (codec) {
            case "hevc" -> Arrays.equals(header, plainHevc(header));
            case "av1" ->
                header.length <= AV1_FIXED_LENGTH
                        || (header[AV1_FIXED_LENGTH] == AV1_SEQUENCE_HEADER
                                && header.length == AV1_FIXED_LENGTH + 2 + header[AV1_FIXED_LENGTH + 1]);
            case "opus" ->
                header.length <= OPUS_FIXED_LENGTH
                        || header.length == OPUS_FIXED_LENGTH + 2 + (header[OPUS_CHANNELS] & 0xff);
            case "vp8", "vp9" -> header.length <= VP9_FEATURES_LENGTH;
            case "alac", "flac" -> header.length <= LOSSLESS_SOUND_LENGTH;
            default -> true;
        };
    }

    /** Overwrites that header with one of the same length that lists only its parameter sets, wherever the file has it. */
    static void makeHevcPlain(Path file, byte[] header) throws IOException {
        String wanted = new String(header, ISO_8859_1);
        try (var content = new RandomAccessFile(file.toFile(), "rw")) {
            for (long start = 0; start < content.length(); start += PIECE) {
                byte[] piece = new byte[(int) Math.min((long) PIECE + header.length, content.length() - start)];
                content.seek(start);
                content.readFully(piece);
                int at = new String(piece, ISO_8859_1).indexOf(wanted);
                if (at < 0) continue;
                content.seek(start + at);
                content.write(plainHevc(header));
            }
        }
    }

    /** One that is not of version 1 was gathered from a transport stream, by ffmpeg, which takes only parameter sets. */
    private static byte[] plainHevc(byte[] header) {
        if (header.length <= HEVC_FIXED_LENGTH || header[0] != 1) return header;
        var in = ByteBuffer.wrap(header).position(HEVC_FIXED_LENGTH);
        var out = ByteBuffer.allocate(header.length).put(header, 0, HEVC_FIXED_LENGTH + 1);
        byte kept = 0;
        for (int lists = in.get() & 0xff; lists > 0; lists--) {
            int start = in.position();
            int type = in.get() & 0x3f;
            for (int units = in.getChar(); units > 0; units--) {
                int length = in.getChar();
                in.position(in.position() + length);
            }
            if (type < HEVC_FIRST_PARAMETER_SET || type > HEVC_LAST_PARAMETER_SET) continue;
            out.put(header, start, in.position() - start);
            kept++;
        }
        return out.put(HEVC_FIXED_LENGTH, kept).array();
    }
}
