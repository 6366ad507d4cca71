package org.hollowmere.cleaner;

import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.hollowmere.attachment.Attachment;
import org.hollowmere.attachment.FileChanged;
import org.hollowmere.attachment.Treatment;
import org.hollowmere.cleaner.formats.Format;

/**
 * The checksums of a file's blocks, as it was screened. They guard against a file that is saved again, and not against an
 * attacker, who could change it before as well.
 */
public final class FileVersion {
    private static final int BLOCK = 32 << 10;

    private final long length;
    private final int[] sums;
    private int blocks;

    public FileVersion(long length) {
        this.length = length;
        sums = new int[(int) Math.ceilDiv(length, BLOCK)];
    }

    public boolean isSameAs(FileVersion other) {
        return length == other.length && Arrays.equals(sums, other.sums);
    }

    /** Reads and notes the next few blocks. It returns none at the end, and fails if that is not where it should be. */
    public byte[] readNext(InputStream content) throws IOException {
        byte[] bytes = new byte[(int) Math.clamp(length - (long) blocks * BLOCK, 0, Format.PREFIX_LENGTH)];
        if (content.readNBytes(bytes, 0, bytes.length) < bytes.length || (bytes.length == 0 && content.read() >= 0)) {
            throw new FileChanged();
        }
        for (int at = 0; at < bytes.length; at += BLOCK) sums[blocks++] = sum(bytes, at);
        return bytes;
    }

    /** The same file, which gives bytes of this version or fails. */
    Attachment guard(Attachment file, Treatment treatment) {
        return new Attachment() {
            @Override
            public String name() {
                return file.name();
            }

            @Override
            public Treatment treatment() {
                return treatment;
            }

            @Override
            public long length() {
                return length;
            }

            @Override
            public byte[] read(long offset, int count) throws IOException {
                long start = offset - offset % BLOCK;
                long end = Math.min(length, Math.ceilDiv(offset + count, BLOCK) * BLOCK);
                byte[] bytes = file.read(start, (int) (end - start));
                for (int at = 0; at < bytes.length; at += BLOCK) {
                    if (sum(bytes, at) != sums[(int) ((start + at) / BLOCK)]) throw new FileChanged();
                }
                return bytes.length == count
                        ? bytes
                        : Arrays.copyOfRange(bytes, (int) (offset - start), (int) (offset - start) + count);
            }
        };
    }

    private static int sum(byte[] bytes, int start) {
        var sum = new CRC32C();
        sum.update(bytes, start, Math.min(BLOCK, bytes.length - start));
        return (int) sum.getValue();
    }
}
