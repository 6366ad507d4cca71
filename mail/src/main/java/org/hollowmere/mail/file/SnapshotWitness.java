package org.hollowmere.mail.file;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.store.platform.BootMemory;
import org.hollowmere.store.wire.Encoding;
import org.slf4j.LoggerFactory;

/**
 * Notices that a mail file has gone back to a snapshot together with its {@link Witness}. Until the machine reboots, its memory
 * has the file's count of changes. After that, only a dirty mark beside the file is left: a snapshot of a file in use has it, as does a
 * disk after a power cut. A snapshot of a closed file is then the same as the disk after an orderly reboot.
 */
public final class SnapshotWitness implements Closeable {
    private static final int VERSION = 1;

    /** Gives each of a mailbox's files its own. */
    @FunctionalInterface
    public interface Memories {
        Memories NONE = _ -> BootMemory.NONE;

        BootMemory of(Path file);
    }

    private final Path mark;
    private final BootMemory memory;

    /** Whether the file has a stamp that this run has accepted or written. Until then all evidence is left as it is. */
    private boolean isInUse;

    private boolean isMarked;

    SnapshotWitness(Path file, Memories memories) {
        mark = markOf(file);
        memory = memories.of(file);
    }

    static Path markOf(Path file) {
        return Path.of(file + "-open");
    }

    boolean vouchesFor(Stamp stamp) throws IOException {
        try {
            var in = new WireReader(memory.read());
            Encoding.version(in, VERSION, VERSION);
            return Encoding.text(in).equals(stamp.witness()) && in.i64() <= stamp.changes();
        } catch (Malformed _) { // It is empty, or another version's.
            return Files.notExists(mark);
        }
    }

    /** Whether there has been a file since the boot, which has not been {@linkplain #forget given up}. */
    boolean expectsAFile() throws IOException {
        return memory.read().length > 0;
    }

    void forget() throws IOException {
        memory.write(new byte[0]);
    }

    /** The file has that stamp. This may fail: the change is on the disk, and must be confirmed. */
    void onCommitted(Stamp stamp) {
        isInUse = true;
        var out = new WireWriter().u8(VERSION);
        Encoding.writeText(out, stamp.witness());
        try {
            memory.write(out.i64(stamp.changes()).toBytes());
            // Without a memory, every killed process would pass for a snapshot.
            if (isMarked || !memory.outlastsTheProcess()) return;

            if (Files.notExists(mark)) PrivateFiles.createAnywhere(mark, new byte[0]);
            isMarked = true;
        } catch (IOException e) {
            LoggerFactory.getLogger("mail").debug("Cannot note that a mailbox is in use: {}", e.getMessage());
        }
    }

    @Override
    public void close() throws IOException {
        try (memory) {
            if (isInUse && Files.exists(mark)) PrivateFiles.delete(mark);
            isInUse = false;
        }
    }
}
