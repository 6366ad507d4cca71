package org.hollowmere.core.networkfile;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;

/** Who may sign for a network, and how many of them must. It is a root, in The Update Framework's terms. */
public record Keepers(List<KeeperKey> keys, int threshold) {
    public static final int MAX_KEYS = 16;

    /** The error's message is fit to show people. */
    public static Keepers of(Collection<KeeperKey> keys, int threshold, Crypto crypto) throws Malformed {
        List<KeeperKey> sorted = keys.stream().sorted().distinct().toList();
        if (sorted.size() < keys.size()) throw new Malformed("a keeper is named twice");
        if (sorted.isEmpty() || sorted.size() > MAX_KEYS)
            throw new Malformed("a network has 1 to " + MAX_KEYS + " keepers");
        if (threshold < 1 || threshold > sorted.size())
            throw new Malformed("the threshold is at least 1, and at most the number of keepers");
        for (KeeperKey key : sorted) {
            if (!crypto.isSigningKey(key.toBytes())) throw new Malformed("a keeper's key is not one that can sign");
        }
        return new Keepers(sorted, threshold);
    }

    static Keepers read(WireReader in, Crypto crypto) throws Malformed {
        int threshold = in.u8();
        var keys = new ArrayList<KeeperKey>();
        for (int count = in.u8(); count > 0; count--) keys.add(KeeperKey.read(in));
        Keepers keepers = of(keys, threshold, crypto);
        if (!keepers.keys.equals(keys)) throw new Malformed("its keepers are out of order");
        return keepers;
    }

    byte[] toBytes() {
        var out = new WireWriter().u8(threshold).u8(keys.size());
        keys.forEach(key -> out.bytes(key.toBytes()));
        return out.toBytes();
    }

    /** How many more of them must sign. */
    int lacking(Signatures signatures) {
        return Math.max(
                0, threshold - (int) keys.stream().filter(signatures::has).count());
    }
}
