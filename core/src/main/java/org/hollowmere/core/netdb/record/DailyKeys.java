package org.hollowmere.core.netdb.record;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.garlic.PreKey;
import org.hollowmere.core.garlic.Readers;
import org.hollowmere.core.garlic.SlotSet;
import org.hollowmere.core.tunnel.cell.Lease;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** The keys that anyone who knows an address can derive for one day, to locate its lease record and decrypt it.
 * Those of a private site take its secret instead. */
public record DailyKeys(byte[] blindingFactor, byte[] recordKey) {
    private static final long DAY_MILLIS = 86_400_000;
    static final int SALT = 16;

    public static long day(long networkTime) {
        return Math.floorDiv(networkTime, DAY_MILLIS);
    }

    public static DailyKeys of(Crypto crypto, Address address, long day) {
        return of(crypto, address.reveal(), day);
    }

    public static DailyKeys ofPrivateSite(Crypto crypto, Seed siteSecret, long day) {
        return of(crypto, siteSecret.reveal(), day);
    }

    /** How many leases a record has room for. */
    public static int maxLeases(@Nullable Readers readers) {
        return LeaseSet.MAX_LEASES - (readers == null ? 0 : Math.ceilDiv(ReaderTable.size(readers), Lease.MAX_SIZE));
    }

    private static DailyKeys of(Crypto crypto, byte[] key, long day) {
        return new DailyKeys(
                crypto.hmac(key, Bytes.ascii("hollowmere 1 blinding"), Bytes.of(day)),
                crypto.hmac(key, Bytes.ascii("hollowmere 1 record"), Bytes.of(day)));
    }

    public byte[] encryptKeyPart(Environment env, PreKey key) {
        return seal(
                env,
                new WireWriter(LeaseRecord.KEY_PART)
                        .bytes(key.agreementPublic())
                        .bytes(key.kemPublic()));
    }

    /** Padded to at least two leases, so that a floodfill cannot tell from the length that one was lost. */
    public byte[] encrypt(Environment env, byte[] keyPart, LeaseSet leaseSet) {
        var out = new WireWriter()
                .i64(leaseSet.incarnation())
                .u8((int) ((leaseSet.version() - leaseSet.startedBy()) / 1000))
                .u8(leaseSet.preKey().effort())
                .u8(leaseSet.preKey().share())
                .u8(leaseSet.leases().size());
        int end = out.length() + Math.max(2, leaseSet.leases().size()) * Lease.MAX_SIZE;
        for (Lease lease : leaseSet.leases()) lease.write(out);
        return new WireWriter()
                .bytes(keyPart)
                .bytes(seal(env, out.zeros(end - out.length())))
                .toBytes();
    }

    /** Only these readers can decrypt the lease part. */
    public byte[] encrypt(Environment env, byte[] keyPart, LeaseSet leaseSet, Readers readers) {
        byte[] cookie = Bytes.random(env.random(), ReaderTable.COOKIE);
        byte[] start = new WireWriter()
                .bytes(keyPart)
                .bytes(ReaderTable.write(env, readers, cookie))
                .toBytes();
        return withCookie(env.crypto(), cookie).encrypt(env, start, leaseSet);
    }

    public LeaseSet decrypt(Crypto crypto, LeaseRecord record) throws Malformed {
        return decrypt(crypto, record, null);
    }

    public LeaseSet decrypt(Crypto crypto, LeaseRecord record, @Nullable Seed readerSecret) throws Malformed {
        var whole = new WireReader(record.ciphertext());
        WireReader keys = open(crypto, whole.bytes(LeaseRecord.KEY_PART));
        WireReader in = readerSecret == null ? open(crypto, whole.rest()) : openAsReader(crypto, whole, readerSecret);
        long incarnation = in.i64();
        long startedBy = record.freshness().version() - 1000L * in.u8();
        PreKey preKey = PreKey.read(new WireReader(
                new WireWriter().bytes(keys.rest()).bytes(in.bytes(2)).toBytes()));
        int count = in.u8();
        if (count > LeaseSet.MAX_LEASES) throw new Malformed("too many leases");
        var leases = new ArrayList<Lease>(count);
        while (leases.size() < count) leases.add(Lease.read(in));
        return new LeaseSet(
                record.freshness().version(),
                incarnation,
                startedBy,
                preKey,
                List.copyOf(leases),
                record.freshness().slot(),
                SlotSet.NONE,
                readerSecret);
    }

    private WireReader openAsReader(Crypto crypto, WireReader leasePart, Seed readerSecret) throws Malformed {
        List<byte[]> candidates = ReaderTable.read(crypto, leasePart, readerSecret);
        byte[] sealed = leasePart.rest();
        for (byte[] cookie : candidates) {
            try {
                return withCookie(crypto, cookie).open(crypto, sealed.clone());
            } catch (Malformed _) {
                // That was another reader's entry.
            }
        }
        throw new Malformed("not for this reader");
    }

    private DailyKeys withCookie(Crypto crypto, byte[] cookie) {
        return new DailyKeys(blindingFactor, crypto.hmac(recordKey, Bytes.ascii("hollowmere 1 cookie"), cookie));
    }

    private byte[] seal(Environment env, WireWriter plain) {
        byte[] salt = Bytes.random(env.random(), SALT);
        byte[] sealed = new WireWriter()
                .bytes(salt)
                .bytes(plain.toBytes())
                .zeros(Crypto.TAG)
                .toBytes();
        env.crypto().seal(env.crypto().hmac(recordKey, salt), 0, sealed, SALT, 0, plain.length());
        return sealed;
    }

    private WireReader open(Crypto crypto, byte[] sealed) throws Malformed {
        int length = sealed.length - SALT - Crypto.TAG;
        if (length < 0
                || !crypto.open(crypto.hmac(recordKey, Arrays.copyOf(sealed, SALT)), 0, sealed, SALT, 0, length)) {
            throw new Malformed("not this address's record");
        }
        return new WireReader(sealed, SALT, length);
    }
}
