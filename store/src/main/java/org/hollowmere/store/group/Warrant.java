package org.hollowmere.store.group;

import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;

/**
 * Lets a machine without the root key act as the group's operator until a day: found it, accept a loss, and see its
 * health. It is a secret. What hosts are shown of it names the caller, so they cannot use it themselves.
 */
public record Warrant(Seed key, int expires, byte[] certificate) {
    private static final int VERSION = 1;
    private static final String CERTIFICATE = "store warrant";
    private static final String USE = "store operator";

    /** It expires on a day, as {@code Days} counts them. */
    public static Warrant sign(Seed root, int expires) {
        var key = Seed.generate(Platform.current().random());
        return new Warrant(key, expires, Suite.sign(root, CERTIFICATE, Suite.publicKey(key), Bytes.of(expires)));
    }

    public static Warrant read(WireReader in) throws Malformed {
        Encoding.version(in, VERSION, VERSION);
        return new Warrant(new Seed(in.bytes(Seed.SIZE)), Encoding.number(in), in.bytes(Crypto.SIGNATURE));
    }

    public static boolean isShownBy(byte[] proof, Address caller, GroupId group, int today) {
        try {
            var in = new WireReader(proof);
            byte[] key = in.bytes(Crypto.KEY);
            int expires = Encoding.number(in);
            Suite.verify(group.reveal(), in.bytes(Crypto.SIGNATURE), CERTIFICATE, key, Bytes.of(expires));
            Suite.verify(key, in.end(in.bytes(Crypto.SIGNATURE)), USE, caller.reveal());
            return today < expires;
        } catch (Malformed _) {
            return false;
        }
    }

    public void write(WireWriter out) {
        out.u8(VERSION).bytes(key.reveal()).u32(expires).bytes(certificate);
    }

    public byte[] proofFor(Address caller) {
        return new WireWriter()
                .bytes(Suite.publicKey(key))
                .u32(expires)
                .bytes(certificate)
                .bytes(Suite.sign(key, USE, caller.reveal()))
                .toBytes();
    }
}
