package org.hollowmere.newsroom.format;

import java.io.IOException;
import java.util.List;
import org.hollowmere.core.wire.Malformed;

/** Items for tests of a host's store. Nothing in them is random. */
public final class SampleMail {
    public static final NewsroomId NEWSROOM = Example.NEWSROOM;
    public static final int DAY = Example.DAY;

    private SampleMail() {}

    public static KeyDirectory directory() throws Malformed {
        return Example.directory();
    }

    public static Item letter(String text) throws Malformed {
        var letter = new Letter(Example.SOURCE.thread(), null, 0, 0, DAY, text, List.of(), null);
        return SealedLetter.tip(letter, Example.SOURCE, directory(), false, Example.random(text));
    }

    /** Of two chunks. */
    public static Item files(int number) throws IOException {
        return key(number).describe(NEWSROOM, Example::plaintext);
    }

    public static byte[] chunk(int number, int index) throws IOException {
        return key(number)
                .chunk(files(number).manifest(), index, Example::plaintext)
                .orElseThrow();
    }

    public static Tombstone tombstoneOfFiles(int number) throws IOException {
        return FilesLink.of(key(number), files(number)).tombstone();
    }

    /** It expires long before the others. */
    public static Item note() throws IOException {
        return ResumeNote.seal(FilesLink.of(key(0), files(0)), Example.SOURCE);
    }

    private static FilesKey key(int number) {
        return new FilesKey(Example.seed(number), DAY, DAY + 31, Manifest.CHUNK + 1);
    }
}
