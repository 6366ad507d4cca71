package org.hollowmere.mail.box;

import java.util.Optional;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;

/** The furthest {@link Note} that has been seen on each parcel. */
record NoteIndex(Scratch scratch) {
    static final String NOTES = "CREATE TABLE notes (position BLOB PRIMARY KEY, acknowledged, body) WITHOUT ROWID";

    void add(Item note) throws StorageFailure {
        scratch.update(
                "INSERT INTO notes VALUES (?1, ?2, ?3) ON CONFLICT DO UPDATE SET acknowledged = ?2, body = ?3 WHERE acknowledged < ?2",
                note.name().position(),
                note.version(),
                note.body());
    }

    Optional<Note> on(Position parcel) throws StorageFailure {
        return scratch
                .query(
                        "SELECT acknowledged, body FROM notes WHERE position = ?",
                        row -> Note.of(
                                new Item(new Name(Section.NOTES, parcel), row.getLong(1), Scratch.bytes(row, 2))),
                        parcel)
                .stream()
                .findAny();
    }

    /** If it has none, one that covers nothing. */
    Note orBlank(Parcel parcel) throws StorageFailure {
        return on(parcel.position()).orElseGet(parcel::blankNote);
    }

    void remove(Position parcel) throws StorageFailure {
        scratch.update("DELETE FROM notes WHERE position = ?", parcel);
    }
}
