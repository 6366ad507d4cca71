package org.hollowmere.core.netdb.record;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.garlic.Readers;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/**
 * The start of a private site's lease part. It has one entry for each reader, from which that reader gets the <i>cookie</i> that
 * decrypts the leases. Each version has a new cookie. Entries are padded and sorted, so they show nobody who is among them.
 */
final class ReaderTable {
    static final int COOKIE = 16;
    private static final int PADDED_TO = 16;

    private ReaderTable() {}

    static int size(Readers readers) {
        return DailyKeys.SALT + 1 + COOKIE * entries(readers);
    }

    static byte[] write(Environment env, Readers readers, byte[] cookie) {
        byte[] salt = Bytes.random(env.random(), DailyKeys.SALT);
        var entries = new ArrayList<byte[]>();
        for (Readers.Invited reader : readers.all())
            entries.add(toggleMask(env.crypto(), reader.secret(), salt, cookie));
        while (entries.size() < entries(readers)) entries.add(Bytes.random(env.random(), COOKIE));
        entries.sort(Arrays::compareUnsigned);
        WireWriter out = new WireWriter().bytes(salt).u8(entries.size());
        entries.forEach(out::bytes);
        return out.toBytes();
    }

    /** What each entry would give this reader. One of them is the cookie, unless the reader is not invited. */
    static List<byte[]> read(Crypto crypto, WireReader in, Seed readerSecret) throws Malformed {
        byte[] salt = in.bytes(DailyKeys.SALT);
        int count = in.u8();
        if (count > Readers.MAX) throw new Malformed("too many readers");
        var candidates = new ArrayList<byte[]>(count);
        while (candidates.size() < count) candidates.add(toggleMask(crypto, readerSecret, salt, in.bytes(COOKIE)));
        return candidates;
    }

    private static int entries(Readers readers) {
        return PADDED_TO * Math.max(1, Math.ceilDiv(readers.all().size(), PADDED_TO));
    }

    private static byte[] toggleMask(Crypto crypto, Seed readerSecret, byte[] salt, byte[] bytes) {
        byte[] result = bytes.clone();
        crypto.xorKeystream(
                crypto.hmac(readerSecret.reveal(), Bytes.ascii("hollowmere 1 reader entry"), salt),
                0,
                result,
                0,
                COOKIE);
        return result;
    }
}
