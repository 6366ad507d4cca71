package org.hollowmere.newsroom.format;

import java.util.Arrays;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Base32;
import org.hollowmere.core.wire.Id;
import org.hollowmere.store.group.GroupId;
import org.hollowmere.store.wire.Suite;

/** A newsroom's root public key. */
public final class NewsroomId extends Id implements Comparable<NewsroomId> {
    private static final int FINGERPRINT_BYTES = 15;

    public NewsroomId(byte[] bytes) {
        super(bytes);
    }

    public static NewsroomId of(Seed root) {
        return new NewsroomId(Suite.publicKey(root));
    }

    public static NewsroomId of(GroupId group) {
        return new NewsroomId(group.reveal());
    }

    /** A newsroom's hosts are a group of the store, under the same key. */
    public GroupId group() {
        return new GroupId(reveal());
    }

    /** For people to compare with what the newsroom has printed: six groups of four characters. */
    public String fingerprint() {
        String text = Base32.encode(Arrays.copyOf(Suite.hash("fingerprint", reveal()), FINGERPRINT_BYTES));
        return text.replaceAll("(.{4})(?!$)", "$1 ");
    }

    @Override
    public int compareTo(NewsroomId other) {
        return compareBytes(other);
    }
}
