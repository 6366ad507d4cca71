package org.hollowmere.chat;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.sql.ResultSet;
import java.sql.SQLException;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.store.sql.VaultKey;
import org.jspecify.annotations.Nullable;

/**
 * How what people have written, and who they are, is put into the columns of a {@link ChatFile}.
 *
 * @param key null if the file is not encrypted
 */
record Columns(@Nullable VaultKey key) {
    private static final String KIND = "chat";
    private static final byte[] NO_TAG = {};

    /** Whose messages a sequence of numbers counts. */
    enum Direction {
        SENT,
        RECEIVED
    }

    /** A name, an address, a card or an id. Queries compare these. */
    Object name(String name) {
        return key == null ? name : key.sealRepeatably(KIND, NO_TAG, name.getBytes(UTF_8));
    }

    /** A random id that others have too, or 0 for none. Queries compare these. */
    Object id(long id) {
        return key == null || id == 0 ? id : key.sealRepeatably(KIND, NO_TAG, Bytes.of(id));
    }

    /** The tag in a delivery with that stored number, or 0 for none. It is masked, since a seal would treble the row. */
    long previousTag(long tag, long storedNumber) {
        return key == null || tag == 0 ? tag : tag ^ Bytes.i64(key.tag(Bytes.of(storedNumber)), 0);
    }

    /** Version 5 sealed it. */
    long readPreviousTag(ResultSet row, int column, long storedNumber) throws SQLException, Malformed {
        long stored = readId(row, column);
        return row.getObject(column) instanceof byte[] ? stored : previousTag(stored, storedNumber);
    }

    /** A hash that others may have too. */
    byte[] hash(byte[] hash) {
        return key == null ? hash : key.tag(hash);
    }

    /**
     * How the number of a message to or from that address is stored. Both ends have the same numbers, and queries need their
     * order, so each sequence gets a secret offset. With one offset for the file, both would still have the same differences.
     */
    long storedNumber(long number, Direction direction, String address) {
        return number == Post.NO_NUMBER ? number : number + offset(direction, address);
    }

    long numberInPost(long stored, Direction direction, String address) {
        return stored == Post.NO_NUMBER ? stored : stored - offset(direction, address);
    }

    private long offset(Direction direction, String address) {
        return key == null ? 0 : Bytes.i64(key.tag((direction + " " + address).getBytes(UTF_8)), 0) >>> 3;
    }

    Object text(String text) {
        return key == null ? text : data(text.getBytes(UTF_8));
    }

    byte[] data(byte[] data) {
        return key == null ? data : key.seal(KIND, NO_TAG, data);
    }

    /** A {@link #name} or a {@link #text}. */
    String readText(ResultSet row, int column) throws SQLException, Malformed {
        return key == null ? row.getString(column) : new String(readData(row, column), UTF_8);
    }

    @Nullable
    String readTextOrNull(ResultSet row, int column) throws SQLException, Malformed {
        return row.getObject(column) == null ? null : readText(row, column);
    }

    long readId(ResultSet row, int column) throws SQLException, Malformed {
        return row.getObject(column) instanceof byte[] ? Bytes.i64(readData(row, column), 0) : row.getLong(column);
    }

    byte[] readData(ResultSet row, int column) throws SQLException, Malformed {
        byte[] stored = requireNonNullElse(row.getBytes(column), new byte[0]);
        return key == null ? stored : key.open(KIND, NO_TAG, stored);
    }

    /** What each value takes in the file, beyond its own bytes. */
    int overhead() {
        return key == null ? 0 : VaultKey.OVERHEAD;
    }
}
