package org.hollowmere.core.garlic;

import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Bytes;

/**
 * The outside of every parcel: a session's tag, a kind and a number, masked under a key that follows from the
 * receiver's address and incarnation. To a relay that knows neither, all parcels are unrelated random bytes.
 */
final class Envelope {
    static final int HEADER = 12;
    static final int NONCE = 8;
    static final int NUMBERS = 1 << 30;

    /** The lower kinds are garlic, and give its epoch modulo this. */
    static final int OPENING = 3;

    private static final byte[] LABEL = Bytes.ascii("hollowmere 1 envelope");

    private final Crypto crypto;
    private final byte[] key;

    Envelope(Crypto crypto, Address receiver, long incarnation) {
        this.crypto = crypto;
        this.key = crypto.hash(LABEL, receiver.reveal(), Bytes.of(incarnation));
    }

    static byte[] blank(int length, long tag, int kind, int number) {
        byte[] parcel = new byte[length];
        Bytes.putI64(parcel, 0, tag);
        Bytes.putI32(parcel, 8, kind << 30 | number);
        return parcel;
    }

    static long tag(byte[] parcel) {
        return Bytes.i64(parcel, 0);
    }

    static int kind(byte[] parcel) {
        return Bytes.i32(parcel, 8) >>> 30;
    }

    static int number(byte[] parcel) {
        return Bytes.i32(parcel, 8) & (NUMBERS - 1);
    }

    /** Masks the header, or unmasks it. */
    void flipHeader(byte[] parcel) {
        crypto.xorKeystream(key, nonce(parcel), parcel, 0, HEADER);
    }

    /** The same for the body of an opening, whose public keys would stand out and whose resends would be alike. */
    void flipBody(byte[] parcel) {
        crypto.xorKeystream(key, ~nonce(parcel), parcel, HEADER, parcel.length - HEADER - NONCE);
    }

    private static long nonce(byte[] parcel) {
        return Bytes.i64(parcel, parcel.length - NONCE);
    }
}
