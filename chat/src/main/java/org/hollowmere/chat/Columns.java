package org.hollowmere.chat;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.sql.ResultSet;
import java.sql.SQLException;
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

    /** A name, an address, a card or an id. Queries compare these. */
    Object name(String name) {
        return key == null ? name : key.sealRepeatably(KIND, NO_TAG, name.getBytes(UTF_8));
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

    byte[] readData(ResultSet row, int column) throws SQLException, Malformed {
        byte[] stored = requireNonNullElse(row.getBytes(column), new byte[0]);
        return key == null ? stored : key.open(KIND, NO_TAG, stored);
    }

    /** What each value takes in the file, beyond its own bytes. */
    int overhead() {
        return key == null ? 0 : VaultKey.OVERHEAD;
    }
}
