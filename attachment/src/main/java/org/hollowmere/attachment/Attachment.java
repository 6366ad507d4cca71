package org.hollowmere.attachment;

import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** A file to send. It is read several times, and never copied. */
public interface Attachment {
    /** A whole file is read in blocks of this size, at its multiples. */
    int READ_BYTES = 256 << 10;

    String name();

    long length();

    /** Exactly {@code length} bytes. */
    byte[] read(long offset, int length) throws IOException;

    default Treatment treatment() {
        return Treatment.UNTOUCHED;
    }

    /** It may read all of the file. */
    default byte[] sha256() throws IOException {
        MessageDigest hash = newSha256();
        for (long at = 0; at < length(); at += READ_BYTES)
            hash.update(read(at, (int) Math.min(READ_BYTES, length() - at)));
        return hash.digest();
    }

    static MessageDigest newSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every JDK has SHA-256", e);
        }
    }

    default InputStream stream() {
        return new InputStream() {
            private long position;

            @Override
            public int read() throws IOException {
                return position < length() ? Byte.toUnsignedInt(Attachment.this.read(position++, 1)[0]) : -1;
            }

            @Override
            public int read(byte[] bytes, int offset, int wanted) throws IOException {
                int count = (int) Math.min(wanted, length() - position);
                if (count == 0) return wanted == 0 ? 0 : -1;
                System.arraycopy(Attachment.this.read(position, count), 0, bytes, offset, count);
                position += count;
                return count;
            }
        };
    }

    default Attachment named(String name) {
        return new Renamed(name, this);
    }

    record Renamed(String name, Attachment content) implements Attachment {
        @Override
        public long length() {
            return content.length();
        }

        @Override
        public Treatment treatment() {
            return content.treatment();
        }

        @Override
        public byte[] read(long offset, int length) throws IOException {
            return content.read(offset, length);
        }

        @Override
        public byte[] sha256() throws IOException {
            return content.sha256();
        }
    }
}
