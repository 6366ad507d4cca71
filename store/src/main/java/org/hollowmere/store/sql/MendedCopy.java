package org.hollowmere.store.sql;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.store.platform.Interrupts;
import org.hollowmere.store.platform.Platform;

/**
 * Replaces a database on a disk without hard links, where the old file must be overwritten while it still has its name.
 * The new one waits beside it, whole and synced. A mark in the old one's header is the commit point: without it the old
 * file counts, and with it the new one does. So a file that somebody has put there since a crash is never overwritten.
 */
final class MendedCopy {
    /** In the place of SQLite's magic number, so that no program takes what follows for a database. */
    private static final byte[] MARK = Bytes.ascii("being replaced\n\0");

    private MendedCopy() {}

    /** Not the draft's name, since earlier programs erase that. */
    static Path of(Path file) {
        return file.resolveSibling(file.getFileName() + ".scratch-mended");
    }

    static void replace(Path draft, Path file) throws IOException {
        Platform.current().disk().publish(draft, of(file));
        moveIn(file);
    }

    /** Finishes a replacement that was committed. A power cut in a rename on FAT can leave no file under the new name. */
    static void resume(Path name) throws IOException {
        boolean exists = Files.exists(name);
        Path file = exists ? name.toRealPath() : name;
        if (Files.exists(of(file)) && (!exists || isMarked(file))) moveIn(file);
    }

    private static boolean isMarked(Path file) throws IOException {
        try (var in = Files.newInputStream(file)) {
            return Arrays.equals(in.readNBytes(MARK.length), MARK);
        }
    }

    private static void moveIn(Path file) throws IOException {
        try {
            Interrupts.deferDuring(() -> markAndOverwrite(file));
        } catch (IOException _) {
            // A failing disk may refuse that, which must not keep the file from being mended.
        }
        Platform.current().disk().publish(of(file), file);
    }

    private static void markAndOverwrite(Path file) throws IOException {
        try (var old = FileChannel.open(file, StandardOpenOption.WRITE)) {
            for (var rest = ByteBuffer.wrap(MARK); rest.hasRemaining(); ) old.write(rest);
            Platform.current().disk().force(old, file); // Or a power cut could leave zeros and no mark.
            Database.overwrite(old, file);
        }
    }
}
