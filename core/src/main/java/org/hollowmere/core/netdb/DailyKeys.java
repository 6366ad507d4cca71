package org.hollowmere.core.netdb;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.garlic.OpeningKey;
import org.hollowmere.core.tunnel.Essentials;
import org.hollowmere.core.tunnel.Lease;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/** What anyone who knows an address can work out for one day: where its record is, and how to read it. */
record DailyKeys(byte[] blindingFactor, byte[] recordKey) {
    private static final long DAY_MILLIS = 86_400_000;
    private static final int SALT = 16;

    static long day(long networkTime) {
        return Math.floorDiv(networkTime, DAY_MILLIS);
    }

    static DailyKeys of(Crypto crypto, Address address, long day) {
        byte[] key = address.reveal();
        return new DailyKeys(
                crypto.hmac(key, Bytes.ascii("hollowmere 1 blinding"), Bytes.of(day)),
                crypto.hmac(key, Bytes.ascii("hollowmere 1 record"), Bytes.of(day)));
    }

    /** Room for at least two leases is always taken, so that a floodfill does not see one of them go. */
    byte[] encrypt(Essentials essentials, LeaseSet leaseSet) {
        byte[] salt = Bytes.random(essentials.random(), SALT);
        var out = new WireWriter(1600).bytes(salt).i64(leaseSet.incarnation());
        leaseSet.openingKey().write(out).u8(leaseSet.leases().size());
        int end = out.length() + Math.max(2, leaseSet.leases().size()) * Lease.MAX_SIZE;
        for (Lease lease : leaseSet.leases()) lease.write(out);
        byte[] ciphertext = out.zeros(end - out.length() + Crypto.TAG).toBytes();
        essentials.crypto().seal(essentials.crypto().hmac(recordKey, salt), 0, ciphertext, SALT, 0, end - SALT);
        return ciphertext;
    }

    LeaseSet decrypt(Crypto crypto, LeaseRecord record) throws Malformed {
        byte[] bytes = record.ciphertext().clone();
        int length = bytes.length - SALT - Crypto.TAG;
        if (length < 0 || !crypto.open(crypto.hmac(recordKey, Arrays.copyOf(bytes, SALT)), 0, bytes, SALT, 0, length)) {
            throw new Malformed("not this address's record");
        }
        var in = new WireReader(bytes, SALT, length);
        long incarnation = in.i64();
        OpeningKey openingKey = OpeningKey.read(in);
        int count = in.u8();
        if (count > LeaseSet.MAX_LEASES) throw new Malformed("too many leases");
        var leases = new ArrayList<Lease>(count);
        while (leases.size() < count) leases.add(Lease.read(in));
        return new LeaseSet(record.proof().version(), incarnation, openingKey, List.copyOf(leases));
    }
}
