package org.hollowmere.chat;

import java.io.IOException;
import java.util.List;

/**
 * Erases messages in steps that a full disk has room for. A message goes at once, and then its file, part by part. The next
 * opening finishes what a kill has left.
 */
record Eraser(ChatFile file) {
    private static final int MAX_ROWS = 4096;

    private record Row(long id, long bytes) {}

    void erase(History.Message message) throws IOException {
        file.database.transaction(() -> file.history.erase(message));
        eraseLooseParts();
    }

    void eraseAll(Contact contact) throws IOException {
        String messages = "SELECT id, octet_length(text) FROM message WHERE contact = " + contact.id();
        for (List<Row> step = nextStep(messages); !step.isEmpty(); step = nextStep(messages)) {
            long last = step.getLast().id;
            file.database.transaction(() -> file.history.eraseUpTo(contact, last));
            eraseLooseParts();
        }
    }

    void eraseLooseParts() throws IOException {
        String parts = "SELECT rowid, length(data) FROM part WHERE message IN"
                + " (SELECT message FROM part EXCEPT SELECT id FROM message)";
        for (List<Row> step = nextStep(parts); !step.isEmpty(); step = nextStep(parts)) {
            List<Row> due = step;
            file.database.transaction(() -> {
                for (Row part : due) file.database.update("DELETE FROM part WHERE rowid = ?", part.id);
            });
        }
    }

    /** The first rows that fit one transaction, and at least one. Each also changes some pages of indexes. */
    private List<Row> nextStep(String query) throws IOException {
        List<Row> rows = file.database.query(
                query + " ORDER BY 1 LIMIT " + MAX_ROWS, row -> new Row(row.getLong(1), row.getLong(2)));
        long left = rows.isEmpty() ? 0 : file.room.step();
        for (int count = 0; count < rows.size(); count++) {
            left -= rows.get(count).bytes + 2L * AddressBook.ROW_BYTES;
            if (left < 0) return rows.subList(0, Math.max(1, count));
        }
        return rows;
    }
}
