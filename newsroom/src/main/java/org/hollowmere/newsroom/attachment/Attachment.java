package org.hollowmere.newsroom.attachment;

import java.io.IOException;

/** A file to send. It is read twice, and never copied. */
public interface Attachment {
    String name();

    long length();

    /** Exactly {@code length} bytes. */
    byte[] read(long offset, int length) throws IOException;

    /** Whether this is a copy whose metadata has been removed. */
    default boolean isCleaned() {
        return false;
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
        public boolean isCleaned() {
            return content.isCleaned();
        }

        @Override
        public byte[] read(long offset, int length) throws IOException {
            return content.read(offset, length);
        }
    }
}
