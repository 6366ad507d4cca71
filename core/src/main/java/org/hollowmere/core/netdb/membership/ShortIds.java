package org.hollowmere.core.netdb.membership;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/**
 * A question's request to name router infos by 8-byte ids, as Bitcoin's compact blocks do (BIP 152). Each question has a
 * new salt, so nobody can prepare a router info that has the id of another.
 *
 * @param expected ids of whole buckets. One that the peer holds is named by that id alone
 * @param wanted if there are any, the answer has the router infos with these ids, and nothing else
 */
public record ShortIds(byte[] salt, List<Long> expected, List<Long> wanted) {
    public static final int SALT = Crypto.SHORT_HASH_KEY;
    /** So many fit in a frame, beside the digests of a whole table. */
    public static final int MAX_IN_QUESTION = 64;

    static ShortIds read(WireReader in) throws Malformed {
        return new ShortIds(in.bytes(SALT), readIds(in), readIds(in));
    }

    WireWriter write(WireWriter out) {
        return writeIds(wanted, writeIds(expected, out.bytes(salt)));
    }

    public long of(RouterInfo routerInfo, Crypto crypto) {
        return crypto.shortHash(salt, routerInfo.toBytes());
    }

    public long of(List<RouterInfo> bucket, Crypto crypto) {
        var out = new WireWriter();
        bucket.forEach(routerInfo -> routerInfo.write(out));
        return crypto.shortHash(salt, out.toBytes());
    }

    List<RouterInfo> wantedIn(List<RouterInfo> bucket, Crypto crypto) {
        return bucket.stream().filter(each -> wanted.contains(of(each, crypto))).toList();
    }

    List<Long> name(List<RouterInfo> bucket, Crypto crypto) {
        if (!expected.isEmpty()) {
            long id = of(bucket, crypto);
            if (expected.contains(id)) return List.of(id);
        }
        return bucket.stream().map(each -> of(each, crypto)).toList();
    }

    static List<Long> readIds(WireReader in) throws Malformed {
        var ids = new ArrayList<Long>();
        for (int count = in.u8(); count > 0; count--) ids.add(in.i64());
        return ids;
    }

    static WireWriter writeIds(List<Long> ids, WireWriter out) {
        out.u8(ids.size());
        ids.forEach(out::i64);
        return out;
    }
}
