package org.hollowmere.core.link;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Aead;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** Creates the responder's end of a link from an initiation that the rate limiter has admitted. */
final class Responder {
    private final LinkContext context;
    private final RandomGenerator random;
    private final ZeroRttReplayFilter replayFilter;
    private final byte[] staticSecret;
    private final Noise start;

    Responder(LinkContext context, RandomGenerator random, ZeroRttReplayFilter replayFilter, Seed identity) {
        this.context = context;
        this.random = random;
        this.replayFilter = replayFilter;
        Crypto crypto = context.crypto();
        staticSecret = crypto.agreementSecretOf(identity.reveal());
        start = Noise.start(crypto, crypto.agreementPublic(staticSecret));
    }

    /** Null, with nothing kept, if the dialler is unlisted and those are not admitted. */
    @Nullable
    LinkEnd answer(Endpoint from, byte[] initiation, boolean admitsUnlisted) throws Malformed {
        long now = context.timers().now();
        long id = Packets.id(initiation);
        byte[] message = Arrays.copyOfRange(initiation, Packets.ID_AT, Packets.MAC_AT);
        byte[] theirs = Arrays.copyOf(message, Crypto.KEY);
        Noise.Step first = start.read(staticSecret, message);

        int stamp = Bytes.i32(first.bytes(), 0);
        boolean unlisted = (stamp & Packets.UNLISTED) != 0;
        if (unlisted && !admitsUnlisted) return null;
        Aead aes = (stamp & Packets.AES_OFFERED) == 0 ? null : context.crypto().linkAes();
        byte[] zeroRttSecret = replayFilter.admit(
                id, stamp & ~(Packets.AES_OFFERED | Packets.UNLISTED), Bytes.i32(first.bytes(), Integer.BYTES), now);
        byte[] zeroRttKey = zeroRttSecret == null
                ? null
                : first.next().zeroRttKey(context.crypto().agree(zeroRttSecret, theirs));

        byte[] ours = Bytes.random(random, Crypto.KEY);
        int flags = (zeroRttKey == null ? 0 : Packets.ZERO_RTT_ACCEPTED) | (aes == null ? 0 : Packets.AES_AGREED);
        Noise.Step second = first.next().write(ours, theirs, new byte[] {(byte) flags});
        Noise.erase(ours);
        first.next().erase();
        byte[] response = new WireWriter()
                .u8(Packets.RESPONSE)
                .i64(id)
                .bytes(second.bytes())
                .toBytes();
        var answering = new ResponderHandshake(initiation, response, zeroRttKey);
        var link = new LinkEnd(
                context,
                id,
                from,
                null,
                new HandshakeState(answering, second.next().split(false, now).withAes(aes)));
        link.fromUnlisted = unlisted;
        return link;
    }
}
