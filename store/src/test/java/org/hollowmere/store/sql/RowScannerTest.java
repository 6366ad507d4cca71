package org.hollowmere.store.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.node.sqlite.RowScanner;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RowScannerTest {
    /** Row 99, of three columns: the numbers 1, 2 and 3. */
    private static final String FORGED_ROW = "076304010101010203";

    private static final int TYPE_OF_THE_TABLES_PAGE = 4096;

    private Path file;

    @BeforeEach
    void storeAForgedRowInAnIndexedColumn(@TempDir Path folder) throws SQLException {
        file = folder.resolve("a.db");
        try (var database = DriverManager.getConnection("jdbc:sqlite:" + file);
                var statement = database.createStatement()) {
            statement.execute("CREATE TABLE t (a, b, box)");
            statement.execute("CREATE INDEX by_box ON t (box)");
            statement.execute("INSERT INTO t VALUES (5, 6, x'" + FORGED_ROW + "')");
        }
    }

    @Test
    void whatASenderHasPutInAnIndexIsNoRow() throws IOException {
        assertThat(rowIds()).containsExactly(1L);
    }

    @Test
    void aPageWhoseTypeIsDamagedKeepsItsRows() throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        for (int type = 1; type <= 0xff; type++) {
            bytes[TYPE_OF_THE_TABLES_PAGE] = (byte) type;
            Files.write(file, bytes);
            assertThat(rowIds()).as("type " + type).contains(1L);
        }
    }

    private List<Long> rowIds() throws IOException {
        var ids = new ArrayList<Long>();
        RowScanner.scan(file, 3, row -> ids.add(row.id()));
        return ids;
    }
}
