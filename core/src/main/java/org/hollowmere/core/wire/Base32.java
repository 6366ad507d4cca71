package org.hollowmere.core.wire;

/** RFC 4648 base32, in lower case and without padding. */
public final class Base32 {
    private static final String ALPHABET = "abcdefghijklmnopqrstuvwxyz234567";

    private Base32() {}

    public static String encode(byte[] bytes) {
        var text = new StringBuilder();
        int pending = 0;
        int bits = 0;
        for (byte next : bytes) {
            pending = pending << 8 | Byte.toUnsignedInt(next);
            for (bits += 8; bits >= 5; bits -= 5) text.append(ALPHABET.charAt(pending >>> (bits - 5) & 31));
        }
        if (bits > 0) text.append(ALPHABET.charAt(pending << (5 - bits) & 31));
        return text.toString();
    }

    public static byte[] decode(String text) throws Malformed {
        var bytes = new WireWriter();
        int pending = 0;
        int bits = 0;
        for (int i = 0; i < text.length(); i++) {
            int digit = ALPHABET.indexOf(text.charAt(i));
            if (digit < 0) throw new Malformed("it may hold only the letters a to z and the digits 2 to 7");
            pending = pending << 5 | digit;
            bits += 5;
            if (bits >= 8) {
                bits -= 8;
                bytes.u8(pending >>> bits);
            }
        }
        if (bits >= 5 || (pending & ((1 << bits) - 1)) != 0) throw new Malformed("it ends in the middle of a byte");
        return bytes.toBytes();
    }
}
