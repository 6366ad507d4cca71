package org.hollowmere.core.netdb.membership.rpc;

import java.util.Arrays;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.netdb.membership.MembershipSync;
import org.hollowmere.core.netdb.record.NetDbFrame;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * A call that passes through a proxy. The answer is signed together with the question and its random id, so
 * the proxy can drop or delay it, but not forge or replay it.
 */
public record SignedCall(long id, int type, byte[] question) {
    private static final byte[] LABEL = Bytes.ascii("hollowmere 1 signed answer");

    public static SignedCall read(long id, WireReader in) throws Malformed {
        return in.end(new SignedCall(id, in.u8(), in.blob()));
    }

    /** A router info in it is dropped. Anyone can have a proxy send one that names the proxy's address. */
    public byte[] anonymousQuestion() throws Malformed {
        if (type != NetDbFrame.SYNC) return question;
        return MembershipSync.Question.read(new WireReader(question))
                .anonymous()
                .toBytes();
    }

    /** What follows the id in {@link NetDbFrame#FORWARD}. */
    public byte[] requestFor(Contact target) {
        return write(target.withoutZeroRttKey().write(new WireWriter())).toBytes();
    }

    public byte[] frame() {
        return PeerRpc.frame(NetDbFrame.SIGNED_CALL, id, write(new WireWriter()).toBytes());
    }

    private WireWriter write(WireWriter out) {
        return out.u8(type).blob(question);
    }

    public byte[] sign(byte[] answer, Crypto.Signer signer, Crypto crypto) {
        return new WireWriter()
                .bytes(answer)
                .bytes(signer.sign(digest(answer, crypto)))
                .toBytes();
    }

    /** The answer, or null unless this router signed it. */
    public byte @Nullable [] verify(byte[] signed, RouterId by, Crypto crypto) {
        int length = signed.length - Crypto.SIGNATURE;
        if (length < 0) return null;
        byte[] answer = Arrays.copyOf(signed, length);
        byte[] signature = Arrays.copyOfRange(signed, length, signed.length);
        return crypto.verify(by.reveal(), digest(answer, crypto), signature) ? answer : null;
    }

    private byte[] digest(byte[] answer, Crypto crypto) {
        return crypto.hash(LABEL, write(new WireWriter().i64(id)).bytes(answer).toBytes());
    }
}
