package org.hollowmere.core.netdb.record;

import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Id;

/** The key under which an alias is stored on one day. Deriving it, or reading its entries, requires the alias. */
public final class AliasSlot extends Id implements Comparable<AliasSlot> {
    /** The most entries that a floodfill keeps in one slot, and so that a reply holds. */
    public static final int MAX_ENTRIES = 16;

    public AliasSlot(byte[] bytes) {
        super(bytes);
    }

    public static AliasSlot of(Crypto crypto, Alias alias, long day) {
        return new AliasSlot(crypto.hmac(alias.reveal(), Bytes.ascii("hollowmere 1 alias slot"), Bytes.of(day)));
    }

    /**
     * An address encrypted with a one-time pad. It needs no signature: an alias has one correct entry a day, whoever
     * stores it, and the reader verifies that by hashing the address.
     */
    public static final class Entry extends Id implements Comparable<Entry> {
        public Entry(byte[] bytes) {
            super(bytes);
        }

        public static Entry of(Crypto crypto, Alias alias, long day, Address address) {
            return new Entry(mask(crypto, alias, day, address.reveal()));
        }

        /** The caller must check the result against the alias. */
        public Address claimedAddress(Crypto crypto, Alias alias, long day) {
            return new Address(mask(crypto, alias, day, reveal()));
        }

        private static byte[] mask(Crypto crypto, Alias alias, long day, byte[] bytes) {
            byte[] pad = crypto.hmac(alias.reveal(), Bytes.ascii("hollowmere 1 alias pad"), Bytes.of(day));
            for (int i = 0; i < bytes.length; i++) bytes[i] ^= pad[i];
            return bytes;
        }

        @Override
        public int compareTo(Entry other) {
            return compareBytes(other);
        }
    }

    @Override
    public int compareTo(AliasSlot other) {
        return compareBytes(other);
    }
}
