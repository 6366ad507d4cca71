package org.hollowmere.attachment;

import java.io.IOException;
import java.io.InputStream;

/** A file to send. It is read several times, and never copied. */
public interface Attachment {
    String name();

    long length();

    /** Exactly {@code length} bytes. */
    byte[] read(long offset, int length) throws IOException;

    default Treatment treatment() {
        return Treatment.UNTOUCHED;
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
    }
}
