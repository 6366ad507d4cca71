package org.hollowmere.newsroom.source;

import org.hollowmere.newsroom.format.FilesKey;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.ResumeNote;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.text.Text;

/**
 * An upload whose note the hosts still hold. Its letter was probably never sent; but a note can also outlive a letter
 * that was, so a source is never told for certain that it failed.
 */
public record UnfinishedUpload(String id, ResumeNote note) {
    UnfinishedUpload(ResumeNote note, NewsroomId newsroom) {
        this(Encoding.hex(note.files().item(newsroom)), note);
    }

    public String describe() {
        FilesKey key = note.files().key();
        return Text.of("source_unfinished", Text.size(key.length()), Text.day(key.day()));
    }
}
