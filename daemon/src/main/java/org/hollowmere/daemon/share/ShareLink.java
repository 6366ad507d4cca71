package org.hollowmere.daemon.share;

import java.util.Arrays;
import java.util.Locale;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.wire.Base32;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.Pasted;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/** All that it takes to fetch a share. It is a secret until it has been used. */
public final class ShareLink {
    static final int SECRET_BYTES = 16;

    private static final String PREFIX = "hollowmere-share:";
    private static final int VERSION = 1;
    private static final int CHECKSUM_BYTES = 4;
    private static final int NAME_BYTES = 10;

    private final Address address;
    private final byte[] secret;

    ShareLink(Address address, byte[] secret) {
        this.address = address;
        this.secret = secret;
    }

    /** The error's message is fit to show people. */
    public static ShareLink parse(String pasted) throws Malformed {
        String text = Pasted.token(pasted).toLowerCase(Locale.ROOT);
        if (!text.startsWith(PREFIX)) throw new Malformed("a link starts with " + PREFIX);
        try {
            var in = new WireReader(Base32.decode(text.substring(PREFIX.length())));
            in.u8();
            var link = new ShareLink(new Address(in.bytes(Id.SIZE)), in.bytes(SECRET_BYTES));
            if (link.revealText().equals(text)) return link;
        } catch (Malformed _) {
            // The cause is the same.
        }
        throw new Malformed("it was cut short or miscopied, or is of a later version");
    }

    public String revealText() {
        return PREFIX
                + Base32.encode(
                        body().bytes(hash("checksum"), 0, CHECKSUM_BYTES).toBytes());
    }

    Address address() {
        return address;
    }

    byte[] secret() {
        return secret;
    }

    /** For files that belong to this link. It does not give the link away. */
    String name() {
        return Base32.encode(Arrays.copyOf(hash("name"), NAME_BYTES));
    }

    @Override
    public String toString() {
        return "ShareLink[hidden]";
    }

    private WireWriter body() {
        return new WireWriter().u8(VERSION).bytes(address.reveal()).bytes(secret);
    }

    private byte[] hash(String purpose) {
        return new SodiumCrypto().hash(Bytes.ascii("hollowmere 1 share " + purpose), body().toBytes());
    }
}
