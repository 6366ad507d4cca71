package org.hollowmere.node.store;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Keeps a folder to one program at a time. */
public final class LockFile {
    /** Closing any descriptor of a file gives up the process's lock on it, so one that we hold is not opened again. */
    private static final Map<Object, FileChannel> HELD = new HashMap<>();

    private LockFile() {}

    /** The lock is held until it is closed or the process ends. Empty if someone else has it. */
    public static synchronized Optional<Closeable> tryLock(Path file) throws IOException {
        if (Files.exists(file) && HELD.containsKey(identityOf(file))) return Optional.empty();
        var options = Set.of(StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        var channel = FileChannel.open(file, options, PrivateFiles.OWNER_ONLY);
        try {
            if (channel.tryLock() == null) return Optional.empty();
            Object identity = identityOf(file);
            HELD.put(identity, channel);
            return Optional.of(() -> release(identity, channel));
        } finally {
            if (!HELD.containsValue(channel)) channel.close();
        }
    }

    private static synchronized void release(Object identity, FileChannel channel) throws IOException {
        HELD.remove(identity, channel);
        channel.close();
    }

    /** Windows has no keys for files, but there a file that is open cannot be replaced. */
    private static Object identityOf(Path file) throws IOException {
        Object key = Files.readAttributes(file, BasicFileAttributes.class).fileKey();
        return key != null ? key : file.toRealPath();
    }
}
