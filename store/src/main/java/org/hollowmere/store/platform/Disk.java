package org.hollowmere.store.platform;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;

/** The file operations on which durability and free space depend. All others use {@code java.nio.file} directly. */
public interface Disk {
    /** Syncs what was written to {@code file} through {@code channel}, but not the file's name. */
    void force(FileChannel channel, Path file) throws IOException;

    /** Syncs a file and its name. */
    void settle(Path file) throws IOException;

    /** Syncs {@code draft}, renames it to {@code file} atomically, and syncs the name. */
    void publish(Path draft, Path file) throws IOException;

    long freeSpace(Path folder) throws IOException;

    Connection openSqlite(Path file) throws SQLException;
}
