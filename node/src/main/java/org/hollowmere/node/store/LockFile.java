package org.hollowmere.node.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.Set;

/** Keeps a folder to one program at a time. */
public final class LockFile {
    private LockFile() {}

    /** The lock is held until it is closed or the process ends. Empty if someone else has it. */
    public static Optional<Closeable> tryLock(Path file) throws IOException {
        var options = Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        var channel = FileChannel.open(file, options, PrivateFiles.OWNER_ONLY);
        try {
            if (channel.tryLock() != null) return Optional.of(channel);
        } catch (OverlappingFileLockException _) {
            // This very process has it.
        }
        channel.close();
        return Optional.empty();
    }
}
