package org.hollowmere.newsroom.source;

import org.hollowmere.newsroom.format.FilesKey;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.ResumeNote;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.text.Text;

/**
 * An upload whose note the hosts still hold. Its letter was probably never sent; but a note can also outlive a letter
 * that was, so a source is never told for certain that it failed.
 *
 * @param arrived whether two hosts have confirmed a letter with these files
 */
public record UnfinishedUpload(String id, ResumeNote note, boolean arrived) {
    UnfinishedUpload(ResumeNote note, NewsroomId newsroom, boolean arrived) {
        this(Encoding.hex(note.files().item(newsroom)), note, arrived);
    }

    public String describe() {
        FilesKey key = note.files().key();
        return Text.of(
                arrived ? "source_arrived_with_files" : "source_unfinished",
                Text.size(key.length()),
                Text.day(key.day()));
    }

    public String hint() {
        return arrived ? Text.of("sent_note_left", ResumeNote.LIFETIME_DAYS) : Text.of("source_unfinished_hint");
    }
}
