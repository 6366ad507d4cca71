package org.hollowmere.newsroom.journalist;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.text.Text;

/**
 * What one desk notes about a thread. None of it is ever sent to a host.
 *
 * @param name given by the journalist; may be empty
 * @param draftHadFiles whether files were attached to the draft, which are not kept
 * @param listedUpTo the {@link StoredLetter#arrival} of the last letter that a terminal's list has counted
 */
public record Labels(boolean starred, String name, String draft, boolean draftHadFiles, long listedUpTo) {
    static final Labels NONE = new Labels(false, "", "", false, 0);

    private static final int MAX_NAME = 80;

    static Labels read(WireReader in) throws Malformed {
        return new Labels(
                in.flag(), Encoding.text(in), new String(in.bytes(Encoding.number(in)), UTF_8), in.flag(), in.i64());
    }

    void write(WireWriter out) {
        Encoding.writeText(out.flag(starred), name);
        // A draft may be longer than a letter, or than the format's texts.
        byte[] text = draft.getBytes(UTF_8);
        out.u32(text.length).bytes(text).flag(draftHadFiles).i64(listedUpTo);
    }

    public Labels withStar(boolean star) {
        return new Labels(star, name, draft, draftHadFiles, listedUpTo);
    }

    public Labels withName(String newName) {
        return new Labels(starred, Text.firstLine(newName, MAX_NAME), draft, draftHadFiles, listedUpTo);
    }

    public Labels withDraft(String text, boolean hasFiles) {
        return new Labels(starred, name, text, hasFiles, listedUpTo);
    }

    Labels withListedUpTo(long arrival) {
        return new Labels(starred, name, draft, draftHadFiles, arrival);
    }

    boolean hasDraft() {
        return !draft.isBlank() || draftHadFiles;
    }
}
