package org.hollowmere.mail.hosts;

import java.util.Arrays;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.group.GroupId;
import org.hollowmere.store.wire.Suite;

/** The root key's word that a tenant may keep so much mail with the group. It is the public part of a {@link Token}. */
public record Grant(byte[] tenant, long quotaBytes, byte[] signature) {
    static final int SIZE = Crypto.KEY + Long.BYTES + Crypto.SIGNATURE;

    private static final String LABEL = "mail grant";

    static Grant sign(Seed root, byte[] tenant, long quotaBytes) {
        return new Grant(tenant, quotaBytes, Suite.sign(root, LABEL, tenant, Bytes.of(quotaBytes)));
    }

    static Grant read(WireReader in, GroupId group) throws Malformed {
        Grant grant = of(in.bytes(SIZE), 0);
        Suite.verify(group.reveal(), grant.signature, LABEL, grant.tenant, Bytes.of(grant.quotaBytes));
        return grant;
    }

    /** From bytes that have been verified. */
    static Grant of(byte[] bytes, int at) {
        int quotaAt = at + Crypto.KEY;
        return new Grant(
                Arrays.copyOfRange(bytes, at, quotaAt),
                Bytes.i64(bytes, quotaAt),
                Arrays.copyOfRange(bytes, quotaAt + Long.BYTES, at + SIZE));
    }

    WireWriter write(WireWriter out) {
        return out.bytes(tenant).i64(quotaBytes).bytes(signature);
    }
}
