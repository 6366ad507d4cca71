package org.hollowmere.newsroom.host;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.newsroom.format.SampleMail.DAY;
import static org.hollowmere.newsroom.format.SampleMail.NEWSROOM;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.hollowmere.newsroom.format.SampleMail;
import org.hollowmere.store.sql.Database;
import org.hollowmere.store.wire.Encoding;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A host answers nobody while it reads its whole database. */
@EnabledOnOs(OS.LINUX)
class LargeStoreTest {
    @TempDir
    private Path folder;

    private long size;

    @BeforeEach
    void fillAStore() throws Exception {
        Path file = folder.resolve("host.db");
        try (Database database = Database.open(file, HostTables.VERSION, HostTables.SCHEMA)) {
            HostTables.saveDirectory(database, Encoding.bytesOf(SampleMail.directory()::write));
            database.update("""
                    WITH RECURSIVE numbers(n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM numbers WHERE n < 500)
                    INSERT INTO items (id, position, kind, box, expires, size, proof)
                    SELECT randomblob(32), n, 0, randomblob(32), ?, 60000, 0 FROM numbers""", DAY + 1);
            database.update("INSERT INTO bodies SELECT id, zeroblob(size) FROM items");
        }
        size = Files.size(file);
    }

    @Test
    void theSweepAfterAStartDoesNotReadItAllAgain() throws Exception {
        try (var store = new HostStore(folder, NEWSROOM)) {
            long before = bytesReadByThisThread();
            store.expire(DAY);
            assertThat(bytesReadByThisThread() - before).isLessThan(size / 2);
        }
    }

    @Test
    @ExpectedToFail("journal/bugs/large-host-starts-late.md")
    void itOpensBeforeItsWholeFileHasBeenRead() throws Exception {
        long before = bytesReadByThisThread();
        new HostStore(folder, NEWSROOM).close();
        assertThat(bytesReadByThisThread() - before).isLessThan(size / 2);
    }

    private static long bytesReadByThisThread() throws IOException {
        String line = Files.readAllLines(Path.of("/proc/thread-self/io")).getFirst();
        return Long.parseLong(line.substring("rchar: ".length()));
    }
}
