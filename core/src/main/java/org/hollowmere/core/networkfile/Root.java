package org.hollowmere.core.networkfile;

import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * One link of the chain of keepers. Its digest covers all earlier links.
 *
 * @param former those of the link before, or the same in the first
 */
record Root(Keepers former, Keepers keepers, Signatures signatures) {
    private static final byte[] LABEL = Bytes.ascii("hollowmere 1 network root");

    static Root unsigned(@Nullable Root previous, Keepers keepers, Crypto crypto) {
        byte[] before = previous == null ? new byte[Crypto.KEY] : previous.digest();
        return new Root(
                previous == null ? keepers : previous.keepers,
                keepers,
                new Signatures(crypto.hash(LABEL, before, keepers.toBytes())));
    }

    static Root read(WireReader in, @Nullable Root previous, Crypto crypto) throws Malformed {
        Root root = unsigned(previous, Keepers.read(in, crypto), crypto);
        return new Root(root.former, root.keepers, Signatures.read(in, root.digest(), root::maySign, crypto));
    }

    byte[] digest() {
        return signatures.digest();
    }

    boolean maySign(KeeperKey key) {
        return former.keys().contains(key) || keepers.keys().contains(key);
    }

    /** The former keepers hand over, and the new ones show that their keys work. */
    boolean isComplete() {
        return former.lacking(signatures) == 0 && keepers.lacking(signatures) == 0;
    }

    Root signedBy(Crypto.Signer signer) {
        return new Root(former, keepers, signatures.with(signer));
    }

    void write(WireWriter out) {
        signatures.write(out.bytes(keepers.toBytes()));
    }
}
