package org.hollowmere.store.wire;

import java.util.Arrays;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.platform.Platform;

/** The cipher suite with a label on each use, which keeps the uses apart. A {@link Crypto} belongs to one thread, so each call makes its own. */
public final class Suite {
    /** Newsrooms came first, and stored mail depends on this text. */
    private static final String DOMAIN = "hollowmere newsroom 1 ";

    private Suite() {}

    public static Crypto crypto() {
        return Platform.current().crypto();
    }

    public static byte[] hash(String label, byte[]... parts) {
        return crypto().hash(labelled(label, parts));
    }

    public static byte[] derive(byte[] key, String label, byte[]... parts) {
        return crypto().hmac(key, labelled(label, parts));
    }

    public static byte[] publicKey(Seed signer) {
        return crypto().signer(signer.reveal()).publicKey();
    }

    public static byte[] sign(Seed signer, String label, byte[]... parts) {
        return sign(crypto().signer(signer.reveal()), label, parts);
    }

    public static byte[] sign(Crypto.Signer signer, String label, byte[]... parts) {
        return signer.sign(labelled(label, parts));
    }

    public static void verify(byte[] signer, byte[] signature, String label, byte[]... parts) throws Malformed {
        if (!crypto().verify(signer, labelled(label, parts), signature)) throw new Malformed("a signature is wrong");
    }

    public static byte[] seal(byte[] key, long nonce, byte[] text) {
        byte[] sealed = Arrays.copyOf(text, text.length + Crypto.TAG);
        crypto().seal(key, nonce, sealed, 0, 0, text.length);
        return sealed;
    }

    public static byte[] open(byte[] key, long nonce, byte[] sealed) throws Malformed {
        byte[] text = sealed.clone();
        int length = sealed.length - Crypto.TAG;
        if (!crypto().open(key, nonce, text, 0, 0, length)) throw new Malformed("it does not decrypt");
        return Arrays.copyOf(text, length);
    }

    private static byte[] labelled(String label, byte[]... parts) {
        var out = new WireWriter().bytes(Bytes.ascii(DOMAIN + label)).u8(0);
        for (byte[] part : parts) out.bytes(part);
        return out.toBytes();
    }
}
