package org.hollowmere.store.platform;

import java.io.Closeable;
import java.io.IOException;

/**
 * A few bytes that outlast a process, but not its machine's next boot. So no backup or snapshot of a disk has them.
 * Only one process at a time has them. For one thread at a time.
 */
public interface BootMemory extends Closeable {
    int MAX_BYTES = 4000;

    /** For a machine that has none. */
    BootMemory NONE = new BootMemory() {
        @Override
        public byte[] read() {
            return new byte[0];
        }

        @Override
        public void write(byte[] bytes) {}

        @Override
        public boolean outlastsTheProcess() {
            return false;
        }
    };

    default boolean outlastsTheProcess() {
        return true;
    }

    /** What was last written, or nothing. */
    byte[] read() throws IOException;

    /** A process that is killed meanwhile leaves either these bytes or the earlier ones. */
    void write(byte[] bytes) throws IOException;

    @Override
    default void close() throws IOException {}
}
