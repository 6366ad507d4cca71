package org.hollowmere.cleaner.formats;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.ZipEntry;

/**
 * Writes a ZIP archive that has nothing but names and bytes, by sections 4.3.7 to 4.3.16 of PKWARE's APPNOTE. The libraries
 * cannot leave one name in an unknown code page beside another in UTF-8. The limits of {@link Cleaning} rule out ZIP64.
 */
final class ZipWriter {
    private static final int LOCAL_HEADER = 0x04034b50;
    private static final int CENTRAL_HEADER = 0x02014b50;
    private static final int END = 0x06054b50;
    private static final int NAME_IS_UTF_8 = 1 << 11;
    private static final int DOS = 0;
    private static final int UNIX = 3;
    private static final int PLAIN_FILE = 0100644;

    /** The first of February 1980, for everyone. */
    private static final int NO_TIME = (2 << 5 | 1) << 16;

    /** A member's bytes as they are stored, so that two archives can share the work. */
    record Packed(byte[] stored, boolean deflated, long length, long checksum) {
        static Packed of(byte[] bytes, boolean deflate) throws IOException {
            var sum = new CRC32();
            sum.update(bytes);
            if (!deflate) return new Packed(bytes, false, bytes.length, sum.getValue());
            var stored = new ByteArrayOutputStream();
            var deflater = new Deflater(Deflater.DEFAULT_COMPRESSION, true);
            try (Closeable _ = deflater::end;
                    var out = new DeflaterOutputStream(stored, deflater, 1 << 16)) {
                out.write(bytes);
            }
            return new Packed(stored.toByteArray(), true, bytes.length, sum.getValue());
        }
    }

    private ZipWriter() {}

    /** @param inCodePage the names that are not to be in UTF-8: see {@link ZipNames} */
    static byte[] write(Map<String, Packed> members, Set<String> inCodePage) throws IOException {
        var archive = new ByteArrayOutputStream();
        var directory = new ByteArrayOutputStream();
        for (var member : members.entrySet()) {
            boolean isUtf8 = !inCodePage.contains(member.getKey());
            byte[] name = isUtf8 ? member.getKey().getBytes(UTF_8) : ZipNames.inCodePage(member.getKey());
            if (name.length > Character.MAX_VALUE) throw new IOException("a name is too long");
            byte[] fields = fieldsOfBothHeaders(member.getValue(), isUtf8, name.length);
            // Info-ZIP converts a name that was made on DOS, even if it is marked as UTF-8.
            boolean asOnUnix = isUtf8 && name.length != member.getKey().length();
            directory.write(buffer(46)
                    .putInt(CENTRAL_HEADER)
                    .putShort((short) ((asOnUnix ? UNIX : DOS) << 8 | 20))
                    .put(fields)
                    .putInt(38, asOnUnix ? PLAIN_FILE << 16 : 0)
                    .putInt(42, archive.size())
                    .array());
            directory.write(name);
            archive.write(buffer(30).putInt(LOCAL_HEADER).put(fields).array());
            archive.write(name);
            archive.write(member.getValue().stored);
        }
        byte[] end = buffer(22)
                .putInt(END)
                .putInt(0) // There is one disk.
                .putShort((short) members.size())
                .putShort((short) members.size())
                .putInt(directory.size())
                .putInt(archive.size())
                .array();
        directory.writeTo(archive);
        archive.write(end);
        return archive.toByteArray();
    }

    private static byte[] fieldsOfBothHeaders(Packed packed, boolean isUtf8, int nameLength) {
        return buffer(26)
                .putShort((short) (packed.deflated ? 20 : 10)) // The version that can read it.
                .putShort((short) (isUtf8 ? NAME_IS_UTF_8 : 0))
                .putShort((short) (packed.deflated ? ZipEntry.DEFLATED : ZipEntry.STORED))
                .putInt(NO_TIME)
                .putInt((int) packed.checksum)
                .putInt(packed.stored.length)
                .putInt((int) packed.length)
                .putShort((short) nameLength)
                .array();
    }

    /** The fields that are not put stay zero. */
    private static ByteBuffer buffer(int length) {
        return ByteBuffer.allocate(length).order(ByteOrder.LITTLE_ENDIAN);
    }
}
