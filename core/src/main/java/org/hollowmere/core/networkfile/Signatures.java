package org.hollowmere.core.networkfile;

import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/** Keepers' signatures of one digest. Each is verified, and no keeper has two. */
final class Signatures {
    private final byte[] digest;
    private final SortedMap<KeeperKey, byte[]> byKeeper = new TreeMap<>();

    Signatures(byte[] digest) {
        this.digest = digest;
    }

    /** Any signature that does not count is refused, so that nobody but a keeper can add a byte to a file. */
    static Signatures read(WireReader in, byte[] digest, Predicate<KeeperKey> maySign, Crypto crypto) throws Malformed {
        var read = new Signatures(digest);
        for (int count = in.u8(); count > 0; count--) {
            KeeperKey key = KeeperKey.read(in);
            byte[] signature = in.bytes(Crypto.SIGNATURE);
            if (!maySign.test(key)) throw new Malformed("it is signed by someone who is not its keeper");
            if (!read.byKeeper.isEmpty() && read.byKeeper.lastKey().compareTo(key) >= 0)
                throw new Malformed("its signatures are repeated or out of order");
            if (!crypto.verify(key.toBytes(), digest, signature))
                throw new Malformed("a signature is wrong, so it was changed, miscopied or forged");
            read.byKeeper.put(key, signature);
        }
        return read;
    }

    byte[] digest() {
        return digest;
    }

    boolean has(KeeperKey key) {
        return byKeeper.containsKey(key);
    }

    Signatures with(Crypto.Signer signer) {
        var more = new Signatures(digest);
        more.byKeeper.putAll(byKeeper);
        more.byKeeper.put(KeeperKey.of(signer), signer.sign(digest));
        return more;
    }

    void write(WireWriter out) {
        out.u8(byKeeper.size());
        for (Map.Entry<KeeperKey, byte[]> entry : byKeeper.entrySet())
            out.bytes(entry.getKey().toBytes()).bytes(entry.getValue());
    }
}
