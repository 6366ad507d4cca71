package org.hollowmere.newsroom.format;

import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;

/**
 * Lets a source who keeps nothing but the phrase go on with an interrupted upload. It gives the files' key to whoever
 * has the phrase, so it is short-lived, and is deleted as soon as the letter has been sent.
 */
public record ResumeNote(FilesLink files, Tombstone tombstone) {
    public static final int LIFETIME_DAYS = 4;

    public static ResumeNote of(FilesLink files, SourceKeys source) {
        return new ResumeNote(files, seal(files, source).tombstone(deleteToken(files)));
    }

    public static ResumeNote open(Item item, SourceKeys source) throws Malformed {
        if (item.header().kind() != Item.Kind.NOTE) throw new Malformed("it is not a note");
        if (item.header().format() != ItemFormat.CURRENT) throw new Malformed("no new letter can link its files");
        FilesLink files = Encoding.whole(
                Suite.open(source.ownKey(item.header()), 0, item.payload()),
                in -> FilesLink.read(in, ItemFormat.CURRENT));
        return new ResumeNote(files, item.tombstone(deleteToken(files)));
    }

    public static Item seal(FilesLink files, SourceKeys source) {
        int day = files.key().day();
        int expires = Math.min(day + LIFETIME_DAYS, files.key().expires());
        var header = Item.Header.of(Item.Kind.NOTE, source.box(day), day, expires, deleteToken(files));
        byte[] payload = Suite.seal(source.ownKey(header), 0, Encoding.bytesOf(files::write));
        return Item.inBox(source.newsroom(), header, payload, source.boxKey(day));
    }

    /** Says that a tip with these files has been answered, and erases nothing. */
    public Tombstone answered() {
        return tombstone.notice();
    }

    /** It depends on all of the note's content, so two different notes never share a header, or a key. */
    private static Seed deleteToken(FilesLink files) {
        return new Seed(
                Suite.derive(files.key().secret().reveal(), "note delete token", Encoding.bytesOf(files::write)));
    }
}
