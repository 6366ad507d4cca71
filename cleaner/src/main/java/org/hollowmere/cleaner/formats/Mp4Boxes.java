package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;

/**
 * The boxes that an MP4 or QuickTime copy may have (ISO/IEC 14496-12). ffmpeg has no option to leave out a colour profile,
 * which may name a screen and its owner, so that is cut out here.
 */
final class Mp4Boxes {
    private static final int HEADER = 8;

    /** Those that hold others, with the bytes that come before those. */
    private static final Map<String, Integer> HOLDERS = Map.of(
            "moov", 0, "trak", 0, "edts", 0, "mdia", 0, "minf", 0, "dinf", 0, "stbl", 0, "wave", 0, "dref", 8, "stsd",
            8);

    private static final Set<String> PICTURE_ENTRIES = Set.of("avc1", "hvc1", "av01", "vp09");
    private static final int PICTURE_ENTRY_BYTES = 78;
    private static final Set<String> SOUND_ENTRIES = words("mp4a alac Opus sowt twos in24 in32 fl32 lpcm");

    /** By the entry's version. */
    private static final int[] SOUND_ENTRY_BYTES = {28, 44, 64};

    /** Tables of samples, and the parameters of codecs. */
    private static final Set<String> LEAVES = words(
            "mvhd tkhd elst mdhd hdlr vmhd smhd stts ctts stss stps sdtp stsc stsz stco co64 sgpd sbgp"
                    + " avcC hvcC av1C vpcC esds dOps frma enda chan chnl pasp fiel btrt colr gama clap mdcv clli amve \0\0\0\0");

    /** Nothing needs these to play the file. The apertures repeat the picture's size. */
    private static final Set<String> DROPPED = words("udta tapt");

    private Mp4Boxes() {}

    /** ffmpeg writes the movie box last, so that can shrink without moving a sample. */
    static void keepKnown(Path copy) throws IOException {
        try (var file = new RandomAccessFile(copy.toFile(), "rw")) {
            while (true) {
                long start = file.getFilePointer();
                byte[] header = new byte[HEADER];
                file.readFully(header);
                long length = Integer.toUnsignedLong(ByteBuffer.wrap(header).getInt());
                if (length == 1) length = file.readLong();
                String type = new String(header, 4, 4, ISO_8859_1);
                if (type.equals("moov") && start + length == file.length()) {
                    byte[] movie = new byte[Math.toIntExact(length)];
                    file.seek(start);
                    file.readFully(movie);
                    file.setLength(start);
                    file.write(known(ByteBuffer.wrap(movie), ""));
                    return;
                }
                boolean empty = type.matches("free|wide") && length == HEADER;
                if (length < HEADER || !(empty || type.matches("ftyp|mdat"))) throw HeldBack.keeps(type);
                file.seek(start + length);
            }
        }
    }

    private static byte[] known(ByteBuffer boxes, String holder) {
        var kept = new ByteArrayOutputStream();
        while (boxes.remaining() >= HEADER) {
            byte[] box = new byte[boxes.getInt(boxes.position())];
            boxes.get(box);
            String type = new String(box, 4, 4, ISO_8859_1);
            boolean profile = type.equals("colr") && !new String(box, HEADER, 4, ISO_8859_1).matches("ncl[cx]");
            if (profile || DROPPED.contains(type)) continue;
            int start = HEADER + bytesBeforeChildren(type, holder, box);
            byte[] children = known(ByteBuffer.wrap(box).position(start), type);
            kept.writeBytes(ByteBuffer.allocate(start + children.length)
                    .put(box, 0, start)
                    .put(children)
                    .putInt(0, start + children.length)
                    .array());
        }
        // QuickTime may end a list with four zeros.
        while (boxes.hasRemaining()) {
            if (boxes.get() != 0) throw HeldBack.keeps(holder);
            kept.write(0);
        }
        return kept.toByteArray();
    }

    /** All of its content, for a box that has none. */
    private static int bytesBeforeChildren(String type, String holder, byte[] box) {
        if (holder.equals("stsd")) {
            if (PICTURE_ENTRIES.contains(type)) return PICTURE_ENTRY_BYTES;
            if (SOUND_ENTRIES.contains(type))
                return SOUND_ENTRY_BYTES[ByteBuffer.wrap(box).getShort(HEADER + 8)];
            throw HeldBack.keeps(type);
        }
        // A sound entry repeats its codec's name for its parameters, and an empty address means this file.
        if (LEAVES.contains(type) || SOUND_ENTRIES.contains(type) || (type.equals("url ") && box.length == HEADER + 4))
            return box.length - HEADER;
        Integer before = HOLDERS.get(type);
        if (before == null) throw HeldBack.keeps(type);
        return before;
    }

    private static Set<String> words(String words) {
        return Set.of(words.split(" "));
    }
}
