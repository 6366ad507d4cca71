package org.hollowmere.newsroom.format;

import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.store.wire.Encoding;
import org.hollowmere.store.wire.Suite;

/**
 * A host's signed word that, when its peer was {@code removed}, it had all the mail that both had signed for since any of
 * these {@code runs} began.
 */
public record Handover(Address host, Address removed, List<Long> runs, byte[] signature) {
    public static Handover sign(HostKey host, Address removed, List<Long> runs) {
        return new Handover(host.address(), removed, runs, Suite.sign(host.seed(), "handover", terms(removed, runs)));
    }

    public static Handover read(WireReader in, int maxRuns) throws Malformed {
        var it = new Handover(
                new Address(in.bytes(Id.SIZE)),
                new Address(in.bytes(Id.SIZE)),
                Encoding.list(in, maxRuns, WireReader::i64),
                in.bytes(Crypto.SIGNATURE));
        Suite.verify(it.host.reveal(), it.signature, "handover", terms(it.removed, it.runs));
        return it;
    }

    public void write(WireWriter out) {
        out.bytes(host.reveal()).bytes(terms(removed, runs)).bytes(signature);
    }

    public boolean saysSameAs(Handover other) {
        return host.equals(other.host) && removed.equals(other.removed) && runs.equals(other.runs);
    }

    private static byte[] terms(Address removed, List<Long> runs) {
        return Encoding.bytesOf(out -> Encoding.writeList(out.bytes(removed.reveal()), runs, (run, _) -> out.i64(run)));
    }
}
