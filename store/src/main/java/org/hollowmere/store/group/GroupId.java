package org.hollowmere.store.group;

import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.store.wire.Suite;

/** The public key of a group's root key, which signs hosts into seats. */
public final class GroupId extends Id implements Comparable<GroupId> {
    public GroupId(byte[] bytes) {
        super(bytes);
    }

    public static GroupId of(Seed root) {
        return new GroupId(Suite.publicKey(root));
    }

    public static GroupId read(WireReader in) throws Malformed {
        return new GroupId(in.bytes(SIZE));
    }

    @Override
    public int compareTo(GroupId other) {
        return compareBytes(other);
    }
}
