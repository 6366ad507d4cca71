package org.hollowmere.daemon.jvm;

import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.Optional;

/** An advisory lock on a file that a machine's routers can all read. The JDK's own lock would need the right to write it. Linux only. */
final class MachineLock implements AutoCloseable {
    private static final int O_RDONLY_CLOEXEC = 0x8_0000;
    private static final int LOCK_EX_NB = 2 | 4;

    private final int descriptor;

    private MachineLock(int descriptor) {
        this.descriptor = descriptor;
    }

    /** Empty if it is held. A file that cannot be opened excludes nobody. */
    static Optional<MachineLock> tryTake(Path file) {
        try (Arena arena = Arena.ofConfined()) {
            long name = arena.allocateFrom(file.toString()).address();
            var lock = new MachineLock((int) NativeFunction.inLibc("open").call(name, O_RDONLY_CLOEXEC, 0));
            if (lock.descriptor < 0 || (int) NativeFunction.inLibc("flock").call(lock.descriptor, LOCK_EX_NB, 0) == 0)
                return Optional.of(lock);
            lock.close();
            return Optional.empty();
        }
    }

    @Override
    public void close() {
        if (descriptor >= 0) NativeFunction.inLibc("close").call(descriptor, 0, 0);
    }
}
