package org.hollowmere.core.crypto;

import java.util.Locale;
import org.hollowmere.core.wire.Base32;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/** A destination's public key: all that a sender needs to know. */
public final class Address extends Id implements Comparable<Address> {
    public static final String SUFFIX = ".hollow";
    private static final int VERSION = 1;
    private static final int LENGTH = 56;

    public Address(byte[] signingPublic) {
        super(signingPublic);
    }

    /** Parses the text form of an address. The exception's message is suitable for showing to a user. */
    public static Address parse(String text) throws Malformed {
        String lower = text.toLowerCase(Locale.ROOT);
        if (!lower.endsWith(SUFFIX)) throw new Malformed("an address ends in " + SUFFIX);
        if (lower.length() != LENGTH + SUFFIX.length()) {
            throw new Malformed("an address has " + LENGTH + " characters before " + SUFFIX);
        }
        var in = new WireReader(Base32.decode(lower.substring(0, LENGTH)));
        byte[] key = in.bytes(SIZE);
        int checksum = in.u16();
        int version = in.u8();
        if (checksum != checksum(key, version)) throw new Malformed("its checksum is wrong, so it was mistyped");
        if (version != VERSION) throw new Malformed("it is of a version that this router does not know");
        return new Address(key);
    }

    public String revealText() {
        byte[] key = reveal();
        return Base32.encode(new WireWriter()
                        .bytes(key)
                        .u16(checksum(key, VERSION))
                        .u8(VERSION)
                        .toBytes())
                + SUFFIX;
    }

    /** CRC-16/CCITT-FALSE. Unlike a truncated hash, it catches every wrong character and every swap of neighbours. */
    private static int checksum(byte[] key, int version) {
        int crc = 0xffff;
        for (byte next : new WireWriter().u8(version).bytes(key).toBytes()) {
            crc ^= Byte.toUnsignedInt(next) << 8;
            for (int bit = 0; bit < 8; bit++) crc = (crc << 1 ^ ((crc & 0x8000) == 0 ? 0 : 0x1021)) & 0xffff;
        }
        return crc;
    }

    @Override
    public int compareTo(Address other) {
        return compareBytes(other);
    }
}
