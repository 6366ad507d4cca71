package org.hollowmere.newsroom.journalist;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.node.sqlite.RowScanner;
import org.hollowmere.store.sql.Database;
import org.sqlite.SQLiteErrorCode;

/**
 * Fills a new vault with the records in a damaged file. A record's kind and tag are both in its row and in the index, and
 * the right ones are those under which it opens. One that does not open is kept as it is, and one that has vanished is
 * replaced by a blank, so that the desk goes on warning of both.
 */
final class VaultSalvage {
    private static final int COLUMNS = 3;
    private static final byte[] BLANK = new byte[1];

    record Key(String kind, String hexTag) {
        Key(byte[] kind, byte[] tag) {
            this(new String(kind, ISO_8859_1), HexFormat.of().formatHex(tag));
        }

        byte[] tag() {
            return HexFormat.of().parseHex(hexTag);
        }
    }

    private final Path file;
    private final BiPredicate<Key, byte[]> opens;

    /** Row numbers, by what the index says. */
    private final Map<Key, Long> indexed = new LinkedHashMap<>();

    private final Map<Key, Long> written = new HashMap<>();
    private final List<RowScanner.Row> unopened = new ArrayList<>();

    /** Zero if neither the index nor the table could be read to its end. */
    private long expected;

    VaultSalvage(Path file, BiPredicate<Key, byte[]> opens) {
        this.file = file;
        this.opens = opens;
    }

    /** Learns what it can from SQLite, if that has opened the file. */
    void consult(Database damaged) throws IOException {
        try {
            damaged.query(
                            "SELECT kind, tag, rowid FROM records INDEXED BY sqlite_autoindex_records_1 ORDER BY kind, tag",
                            row -> Map.entry(
                                    new Key(
                                            requireNonNullElse(row.getBytes(1), BLANK),
                                            requireNonNullElse(row.getBytes(2), BLANK)),
                                    row.getLong(3)))
                    .forEach(entry -> indexed.put(entry.getKey(), entry.getValue()));
            expected = indexed.size();
        } catch (IOException e) {
            // The table may still say how many there are.
            if (!isSignOfDamage(e)) throw e;
        }
        try {
            expected = Math.max(expected, damaged.number("SELECT count(+rowid) FROM records NOT INDEXED"));
        } catch (IOException e) {
            // The index may have said it.
            if (!isSignOfDamage(e)) throw e;
        }
    }

    void writeTo(Database fresh) throws IOException {
        RowScanner.scan(file, COLUMNS, row -> {
            Key key = keyOf(row);
            // What neither a page nor the index lists may be an older version of a record, and so may a lower number.
            boolean isIndexed = Long.valueOf(row.id()).equals(indexed.get(key));
            long rank = isIndexed ? Long.MAX_VALUE : row.id();
            if (!isIndexed && !row.isListed()) return;
            if (!opens.test(key, row.bytes(2))) unopened.add(row);
            else if (rank >= written.getOrDefault(key, Long.MIN_VALUE)) write(fresh, key, row.bytes(2), rank);
        });
        for (RowScanner.Row row : unopened) {
            Key key = missing().stream()
                    .filter(candidate -> opens.test(candidate, row.bytes(2)))
                    .findFirst()
                    .orElse(keyOf(row));
            if (!written.containsKey(key)) write(fresh, key, row.bytes(2), 0);
        }
        if (written.keySet().stream().noneMatch(key -> key.kind.equals(Vault.Kind.PROFILE.name()))) {
            throw new Database.Damaged("the record of its keys is damaged");
        }
        if (expected > 0 && written.size() >= expected) return;
        // If it is not known what has been lost, it may be a letter.
        var unknown = new Key(Vault.Kind.LETTER.name(), "00".repeat(Crypto.KEY));
        for (Key key : missing().isEmpty() ? List.of(unknown) : missing()) write(fresh, key, BLANK, 0);
    }

    /** The file is known to be damaged, and a wrong length in it can ask for more memory than SQLite will take. */
    private static boolean isSignOfDamage(IOException failure) {
        return failure instanceof Database.Damaged
                || (failure.getCause() instanceof SQLException e
                        && e.getErrorCode() == SQLiteErrorCode.SQLITE_NOMEM.code);
    }

    private List<Key> missing() {
        return indexed.keySet().stream()
                .filter(key -> !written.containsKey(key))
                .toList();
    }

    private void write(Database fresh, Key key, byte[] value, long rank) throws IOException {
        fresh.update("REPLACE INTO records VALUES (?, ?, ?)", key.kind, key.tag(), value);
        written.put(key, rank);
    }

    private static Key keyOf(RowScanner.Row row) {
        return new Key(row.bytes(0), row.bytes(1));
    }
}
