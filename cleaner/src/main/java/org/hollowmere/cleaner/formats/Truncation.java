package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.EOFException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;

/** Finds that a recording has fewer bytes than its container states, in the containers where ffmpeg overlooks it. */
final class Truncation {
    /** Some programs count their headers twice. */
    private static final int SLACK_BYTES = 256;

    /** A program that writes to a pipe cannot go back to its header, and states a length this near to 2 or 4 GiB. */
    private static final int PLACEHOLDER_RANGE = 1 << 17;

    /** How the GUID of ASF's File Properties Object begins. */
    private static final String ASF_PROPERTIES = "\u00a1\u00dc\u00ab\u008c";

    private final RandomAccessFile file;

    private Truncation(RandomAccessFile file) {
        this.file = file;
    }

    static boolean isCutShort(Path recording, String ending) throws IOException {
        try (var file = new RandomAccessFile(recording.toFile(), "r")) {
            var headers = new Truncation(file);
            long stated = switch (ending) {
                case "wav", "avi" -> headers.endOfRiff();
                case "caf" -> headers.endOfCaf();
                case "wmv" -> headers.endOfAsf();
                case "ogg" -> headers.endOfOgg();
                default -> 0;
            };
            return stated > file.length() + SLACK_BYTES;
        } catch (EOFException _) {
            return true;
        }
    }

    /** An AVI file has another RIFF chunk for each gigabyte. */
    private long endOfRiff() throws IOException {
        long at = 0;
        while (has("RIFF", at)) {
            long length = Integer.toUnsignedLong(Integer.reverseBytes(file.readInt()));
            if (Math.min(Math.abs(length - (1L << 31)), (1L << 32) - length) < PLACEHOLDER_RANGE) break;
            at += 8 + length;
        }
        return at;
    }

    /** A length that was not known is -1. */
    private long endOfCaf() throws IOException {
        long at = 8;
        while (true) {
            boolean isSound = has("data", at);
            long length = file.readLong();
            at += 12 + length;
            if (isSound || length < 0) return at;
        }
    }

    private long endOfAsf() throws IOException {
        long at = 30;
        while (!has(ASF_PROPERTIES, at)) at += Math.max(24, littleEndianAt(at + 16));
        boolean isBroadcast = (littleEndianAt(at + 88) & 1) == 1;
        return isBroadcast ? 0 : littleEndianAt(at + 40);
    }

    /** Only each page states a length. Many recorders do not mark the last. */
    private long endOfOgg() throws IOException {
        long at = 0;
        while (has("OggS", at)) {
            file.seek(at + 26);
            byte[] segments = new byte[file.readUnsignedByte()];
            file.readFully(segments);
            at = file.getFilePointer();
            for (byte length : segments) at += Byte.toUnsignedInt(length);
        }
        return at;
    }

    /** The next read is of what follows it. */
    private boolean has(String tag, long at) throws IOException {
        byte[] found = new byte[tag.length()];
        file.seek(at);
        return file.read(found) == found.length && new String(found, ISO_8859_1).equals(tag);
    }

    private long littleEndianAt(long at) throws IOException {
        file.seek(at);
        return Long.reverseBytes(file.readLong());
    }
}
