package org.hollowmere.daemon.mail;

import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;

/** Stands in for a disk with little room for a journal. */
final class FullDisk {
    private FullDisk() {}

    /** A transaction fails if it deletes more rows. */
    static void limitEachTransaction(Path file, String table, int rows) throws SQLException {
        try (var other = DriverManager.getConnection("jdbc:sqlite:" + file.toUri())) {
            MailFile.execute(
                    other, "CREATE TABLE deleted (change INTEGER PRIMARY KEY, rows)", """
                    CREATE TRIGGER full AFTER DELETE ON %s BEGIN
                        INSERT INTO deleted SELECT changes, 1 FROM continuity WHERE true ON CONFLICT DO UPDATE SET rows = rows + 1;
                        SELECT RAISE(ABORT, 'the disk is full') FROM deleted WHERE rows > %d;
                    END""".formatted(table, rows));
        }
    }

    static void liftLimit(Path file) throws SQLException {
        try (var other = DriverManager.getConnection("jdbc:sqlite:" + file.toUri())) {
            MailFile.execute(other, "DROP TRIGGER full");
        }
    }
}
