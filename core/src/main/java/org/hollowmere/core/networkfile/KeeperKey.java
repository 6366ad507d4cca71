package org.hollowmere.core.networkfile;

import java.util.Arrays;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Base32;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;

/** A keeper's public Ed25519 key, in base 32. */
public record KeeperKey(String base32) implements Comparable<KeeperKey> {
    public static final String PREFIX = "hollowmere-keeper:";

    private static final int CHECKSUM_CHARACTERS = 4;

    public static KeeperKey of(Crypto.Signer signer) {
        return new KeeperKey(Base32.encode(signer.publicKey()));
    }

    static KeeperKey read(WireReader in) throws Malformed {
        return new KeeperKey(Base32.encode(in.bytes(Crypto.KEY)));
    }

    /** Reads what {@link #text} gives. The error's message is fit to show people. */
    public static KeeperKey parse(String text, Crypto crypto) throws Malformed {
        if (!text.startsWith(PREFIX)) throw new Malformed("a keeper's public key starts with " + PREFIX);
        int end = Math.max(PREFIX.length(), text.length() - CHECKSUM_CHARACTERS);
        var key = new KeeperKey(text.substring(PREFIX.length(), end));
        if (Base32.decode(key.base32).length != Crypto.KEY || !key.text(crypto).equals(text))
            throw new Malformed("it was cut short or miscopied");
        return key;
    }

    public String text(Crypto crypto) {
        return PREFIX + base32 + Base32.encode(crypto.hash(toBytes())).substring(0, CHECKSUM_CHARACTERS);
    }

    byte[] toBytes() {
        try {
            return Base32.decode(base32);
        } catch (Malformed e) {
            throw new IllegalStateException("not a key", e);
        }
    }

    @Override
    public int compareTo(KeeperKey other) {
        return Arrays.compareUnsigned(toBytes(), other.toBytes());
    }
}
