package org.hollowmere.core.link;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Aead;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** The dialler's half of a handshake, from the initiation until a valid response arrives. */
final class InitiatorHandshake {
    /**
     * A dial is abandoned at this age, even if the router was suspended meanwhile. That is long before the responder's
     * replay filter forgets it, so its 0-RTT frames cannot be delivered twice.
     */
    static final long MAX_AGE_MILLIS = 20_000;

    private final byte[] secret;
    private final Noise noise;
    private final @Nullable Aead aes;
    private final byte[] initiation;
    private final byte @Nullable [] zeroRttKey;
    private boolean hasCookie;

    record Outcome(PacketKeys keys, boolean zeroRttAccepted) {}

    InitiatorHandshake(Crypto crypto, RandomGenerator random, NetworkTime time, Contact to) throws Malformed {
        this(crypto, random, time, to, false);
    }

    InitiatorHandshake(Crypto crypto, RandomGenerator random, NetworkTime time, Contact to, boolean unlisted)
            throws Malformed {
        this(
                crypto,
                random,
                time.isSynchronised() ? to : to.withoutZeroRttKey(),
                ZeroRttReplayFilter.stamp(time),
                unlisted);
    }

    /** The timestamp is sent only if the contact has a 0-RTT key. */
    InitiatorHandshake(Crypto crypto, RandomGenerator random, Contact to, long stamp) throws Malformed {
        this(crypto, random, to, stamp, false);
    }

    private InitiatorHandshake(Crypto crypto, RandomGenerator random, Contact to, long stamp, boolean unlisted)
            throws Malformed {
        byte[] responder = crypto.agreementPublicOfRouter(to.id().reveal());
        ZeroRttKey responderZeroRttKey = to.zeroRttKey();
        aes = crypto.linkAes();
        var payload = new WireWriter()
                .u32((responderZeroRttKey == null ? 0 : stamp)
                        | (unlisted ? Packets.UNLISTED : 0)
                        | (aes == null ? 0 : Integer.toUnsignedLong(Packets.AES_OFFERED)))
                .u32(responderZeroRttKey == null ? 0 : ZeroRttReplayFilter.name(responderZeroRttKey));
        secret = Bytes.random(random, Crypto.KEY);
        Noise.Step step = Noise.start(crypto, responder).write(secret, responder, payload.toBytes());
        noise = step.next();
        zeroRttKey = responderZeroRttKey == null
                ? null
                : noise.zeroRttKey(crypto.agree(secret, responderZeroRttKey.reveal()));
        initiation = new WireWriter()
                .u8(Packets.INITIATION)
                .bytes(step.bytes())
                .zeros(Crypto.TAG + Packets.COOKIE_SIZE)
                .toBytes();
        crypto.seal(Packets.macKey(crypto, to.id()), id(), initiation, 0, Packets.MAC_AT, 0);
    }

    long id() {
        return Packets.id(initiation);
    }

    /** The message that prefixes every packet until the response arrives. */
    byte[] initiation() {
        return initiation;
    }

    /** Null if frames must wait for the response. */
    byte @Nullable [] zeroRttKey() {
        return zeroRttKey;
    }

    /** Only the first cookie is used, since one comes back for every packet that the responder rejected. */
    boolean takeCookie(byte[] packet) {
        if (hasCookie) return false;
        System.arraycopy(packet, Packets.AFTER_ID, initiation, Packets.COOKIE_AT, Packets.COOKIE_SIZE);
        hasCookie = true;
        return true;
    }

    Outcome finish(byte[] response, long now) throws Malformed {
        Noise.Step step = noise.read(secret, Arrays.copyOfRange(response, Packets.AFTER_ID, Packets.RESPONSE_SIZE));
        erase();
        int flags = step.bytes()[0];
        PacketKeys keys = step.next().split(true, now).withAes((flags & Packets.AES_AGREED) == 0 ? null : aes);
        return new Outcome(keys, (flags & Packets.ZERO_RTT_ACCEPTED) != 0);
    }

    void erase() {
        noise.erase();
        Noise.erase(secret);
        Noise.erase(zeroRttKey);
    }
}
