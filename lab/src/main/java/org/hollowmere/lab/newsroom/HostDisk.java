package org.hollowmere.lab.newsroom;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.RosterEntry;
import org.hollowmere.newsroom.protocol.NewsroomRecord;
import org.hollowmere.store.disk.Shelf;
import org.hollowmere.store.record.Entry;
import org.jspecify.annotations.Nullable;
import org.sqlite.JDBC;

/** Reads what a host really has from its database, whether or not it is running, and whatever it would say. */
final class HostDisk {
    record Contents(
            Set<ItemId> whole,
            Set<ItemId> deleted,
            Set<String> dismissed,
            @Nullable KeyDirectory directory) {
        static final Contents NONE = new Contents(Set.of(), Set.of(), Set.of(), null);
    }

    private final Path file;
    private final NewsroomId newsroom;
    private @Nullable Connection connection;
    private Contents contents = Contents.NONE;
    private long version = -1;

    HostDisk(Path folder, NewsroomId newsroom) {
        file = Shelf.fileIn(folder);
        this.newsroom = newsroom;
    }

    Contents read() {
        try {
            if (connection == null && Files.notExists(file)) return Contents.NONE;
            if (connection == null) connection = JDBC.createConnection("jdbc:sqlite:" + file, new Properties());
            try (Statement sql = connection.createStatement()) {
                long seen = version;
                version = sql.executeQuery("PRAGMA data_version").getLong(1);
                if (version != seen) {
                    List<NewsroomRecord> directory = directory(sql);
                    contents = new Contents(
                            ids(sql, "version < " + Entry.TOMBSTONE + " AND coalesce(count, 0) = all_chunks"),
                            ids(sql, "version = " + Entry.TOMBSTONE),
                            dismissed(directory),
                            NewsroomRecord.directoryOf(newsroom, directory).orElse(null));
                }
            }
            return contents;
        } catch (SQLException | Malformed e) {
            throw new IllegalStateException("a host's database cannot be read", e);
        }
    }

    /** Before the file is replaced or removed. */
    void close() throws IOException {
        try {
            if (connection != null) connection.close();
            connection = null;
            version = -1;
        } catch (SQLException e) {
            throw new IOException(e);
        }
    }

    private static Set<ItemId> ids(Statement sql, String condition) throws SQLException {
        var ids = new HashSet<ItemId>();
        try (ResultSet row =
                sql.executeQuery("SELECT id FROM records LEFT JOIN chunks USING (id) WHERE " + condition)) {
            while (row.next()) ids.add(new ItemId(row.getBytes(1)));
        }
        return ids;
    }

    private List<NewsroomRecord> directory(Statement sql) throws SQLException, Malformed {
        var records = new ArrayList<NewsroomRecord>();
        try (ResultSet row =
                sql.executeQuery("SELECT bytes FROM records WHERE kind <= " + NewsroomRecord.Kind.PREKEY.ordinal())) {
            while (row.next()) records.add(NewsroomRecord.parse(row.getBytes(1), newsroom));
        }
        return records;
    }

    private static Set<String> dismissed(List<NewsroomRecord> directory) {
        var names = new HashSet<String>();
        for (NewsroomRecord record : directory) {
            if (record instanceof NewsroomRecord.OfRoster(RosterEntry entry)
                    && entry.statement() instanceof RosterEntry.Dismissal dismissal)
                names.add(dismissal.journalist().name());
        }
        return names;
    }
}
