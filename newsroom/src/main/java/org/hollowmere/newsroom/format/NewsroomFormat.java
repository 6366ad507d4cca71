package org.hollowmere.newsroom.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.hollowmere.core.wire.Malformed;

/** What the newsroom's formats have in common. */
public final class NewsroomFormat {
    public static final int MAX_NAME_BYTES = 80;

    private NewsroomFormat() {}

    /** A name is shown to people as proof of who is speaking, so it may not hide or reorder anything. */
    public static String name(String name) throws Malformed {
        if (name.isBlank() || name.getBytes(UTF_8).length > MAX_NAME_BYTES) {
            throw new Malformed("a name has 1 to " + MAX_NAME_BYTES + " bytes");
        }
        if (name.matches("(?s).*[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}].*")) {
            throw new Malformed("a name has no control characters");
        }
        return name;
    }
}
