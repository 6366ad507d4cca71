package org.hollowmere.mail.hosts;

import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.mail.drop.DropFormat;
import org.hollowmere.mail.drop.DropSecrets;
import org.hollowmere.store.group.GroupId;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.wire.Suite;

/** Ties a drop to a tenant. Its version is its time, so the mailbox that was last opened or deleted decides. */
public record Registration(boolean isOpen, Grant grant) {
    private static final String LABEL = "mail drop";

    public static Entry sign(DropSecrets drop, Token token, boolean isOpen, long networkTime) {
        WireWriter terms = token.grant().write(new WireWriter().flag(isOpen));
        return drop.registration(
                networkTime,
                terms.bytes(Suite.sign(token.tenant(), LABEL, drop.key().reveal()))
                        .toBytes());
    }

    /** The part that {@link DropFormat} leaves. */
    static void verifyTerms(byte[] record, GroupId group) throws Malformed {
        WireReader in = DropFormat.fields(record);
        in.skip(Long.BYTES);
        var _ = in.flag();
        Grant grant = Grant.read(in, group);
        Suite.verify(
                grant.tenant(),
                in.end(in.bytes(Crypto.SIGNATURE)),
                LABEL,
                DropFormat.keyOf(record).reveal());
    }

    /** From bytes that have been verified. */
    public static Registration of(byte[] record) {
        int grantAt = record.length - Crypto.SIGNATURE - Grant.SIZE;
        return new Registration(record[grantAt - 1] != 0, Grant.of(record, grantAt));
    }
}
