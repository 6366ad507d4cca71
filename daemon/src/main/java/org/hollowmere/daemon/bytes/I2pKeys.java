package org.hollowmere.daemon.bytes;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.Base64;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.netdb.record.Alias;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;

/**
 * Hollowmere's keys in the shape of I2P's. An address sits where an I2P destination has its Ed25519 key, and all the
 * rest follows from it, so that each address has exactly one such form and one {@code .b32.i2p} name.
 */
public final class I2pKeys {
    private static final int PADDING = 352;
    private static final int UNUSED_PRIVATE_KEY = 256;

    /** A key certificate: signature type 7 (Ed25519), encryption type 0. */
    private static final byte[] CERTIFICATE = {5, 0, 4, 0, 7, 0, 0};

    private static final int PUBLIC_LENGTH = PADDING + Id.SIZE + CERTIFICATE.length;
    private static final int PRIVATE_LENGTH = PUBLIC_LENGTH + UNUSED_PRIVATE_KEY + Id.SIZE;
    private static final byte[] LABEL = Bytes.ascii("hollowmere 1 sam padding");

    private I2pKeys() {}

    public static String revealDestination(Address address) {
        return encode(destination(address));
    }

    public static String revealPrivateKey(Seed keys, Crypto crypto) {
        return encode(privateKey(keys, crypto));
    }

    /** The alias that the address's {@code .b32.i2p} name encodes. */
    public static Alias aliasOf(Address address) {
        return new Alias(sha256(destination(address)));
    }

    public static Address parseDestination(String text) throws Malformed {
        byte[] blob = decode(text, PUBLIC_LENGTH);
        var address = new Address(Arrays.copyOfRange(blob, PADDING, PADDING + Id.SIZE));
        if (!Arrays.equals(blob, destination(address))) throw new Malformed("not a Hollowmere destination");
        return address;
    }

    public static Seed parsePrivateKey(String text, Crypto crypto) throws Malformed {
        byte[] blob = decode(text, PRIVATE_LENGTH);
        var keys = new Seed(Arrays.copyOfRange(blob, PRIVATE_LENGTH - Id.SIZE, PRIVATE_LENGTH));
        Arrays.fill(
                blob, PUBLIC_LENGTH, PUBLIC_LENGTH + UNUSED_PRIVATE_KEY, (byte) 0); // A client may put anything there.
        if (!MessageDigest.isEqual(blob, privateKey(keys, crypto))) throw new Malformed("not a Hollowmere private key");
        return keys;
    }

    private static byte[] destination(Address address) {
        byte[] key = address.reveal();
        byte[] filler = sha256(new WireWriter().bytes(LABEL).bytes(key).toBytes());
        var out = new WireWriter(PUBLIC_LENGTH);
        while (out.length() < PADDING) out.bytes(filler);
        return out.bytes(key).bytes(CERTIFICATE).toBytes();
    }

    private static byte[] privateKey(Seed keys, Crypto crypto) {
        return new WireWriter(PRIVATE_LENGTH)
                .bytes(destination(keys.address(crypto)))
                .zeros(UNUSED_PRIVATE_KEY)
                .bytes(keys.reveal())
                .toBytes();
    }

    private static String encode(byte[] blob) {
        return Base64.getEncoder().encodeToString(blob).replace('+', '-').replace('/', '~');
    }

    /** Padding is optional, because some clients lose it. */
    private static byte[] decode(String text, int length) throws Malformed {
        byte[] blob;
        try {
            blob = Base64.getDecoder().decode(text.replace('-', '+').replace('~', '/'));
        } catch (IllegalArgumentException _) {
            throw new Malformed("not base64");
        }
        if (blob.length != length) throw new Malformed("not a Hollowmere key");
        return blob;
    }

    private static byte[] sha256(byte[] bytes) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(bytes);
        } catch (NoSuchAlgorithmException e) {
            throw new AssertionError("every Java runtime has SHA-256", e);
        }
    }
}
