package org.hollowmere.store.platform;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Properties;
import org.hollowmere.node.store.PrivateFiles;
import org.sqlite.JDBC;

/** The machine's real disk. */
final class SystemDisk implements Disk {
    @Override
    public void force(FileChannel channel, Path file) throws IOException {
        channel.force(true);
    }

    @Override
    public void settle(Path file) throws IOException {
        PrivateFiles.settle(file);
    }

    @Override
    public void publish(Path draft, Path file) throws IOException {
        PrivateFiles.publish(draft, file);
    }

    @Override
    public long freeSpace(Path folder) throws IOException {
        // A file store reads the table of mounts each time. Only it tells an error from a full disk.
        long free = folder.toFile().getUsableSpace();
        return free > 0 ? free : Files.getFileStore(folder).getUsableSpace();
    }

    @Override
    public Connection openSqlite(Path file) throws SQLException {
        var settings = new Properties();
        settings.setProperty("temp_store", "MEMORY"); // Or a large sort would put rows in /var/tmp.
        return JDBC.createConnection("jdbc:sqlite:" + file.toUri().toASCIIString(), settings);
    }
}
