package org.hollowmere.core.link;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;

/**
 * The links' handshake and cipher, for messages that arrive whole and in order, as those between a client and its
 * bridge do. Nonces are counted and not sent, so a message that is repeated, dropped or moved does not open.
 */
public final class NoiseChannel {
    private static final String PROLOGUE = "hollowmere bridge 1";

    /** After so many messages a key is replaced by a one-way function of itself. */
    private static final int EPOCH_MESSAGES = 1_024;

    /** The dialler's half of the handshake. */
    public static final class Dial {
        private final Crypto crypto;
        private final byte[] secret;
        private final Noise.Step first;

        /** Only the holder of the responder's secret can read the payload, and only those who know its key can write one. */
        public Dial(Crypto crypto, RandomGenerator random, byte[] responderKey, byte[] payload) throws Malformed {
            this.crypto = crypto;
            secret = Bytes.random(random, Crypto.KEY);
            first = Noise.start(crypto, PROLOGUE, responderKey).write(secret, responderKey, payload);
        }

        public byte[] message() {
            return first.bytes();
        }

        public NoiseChannel finish(byte[] response) throws Malformed {
            byte[][] keys = read(first.next(), secret, response).next().split();
            first.next().erase();
            Noise.erase(secret);
            return new NoiseChannel(crypto, keys[0], keys[1]);
        }
    }

    /** The dial may have been a replay, until the channel has opened a message. */
    public record Answer(byte[] payload, byte[] response, NoiseChannel channel) {}

    private final Crypto crypto;
    private final Direction sending;
    private final Direction receiving;

    private NoiseChannel(Crypto crypto, byte[] sendingKey, byte[] receivingKey) {
        this.crypto = crypto;
        sending = new Direction(sendingKey);
        receiving = new Direction(receivingKey);
    }

    public static Answer answer(Crypto crypto, RandomGenerator random, byte[] secret, byte[] dial) throws Malformed {
        Noise.Step first = read(Noise.start(crypto, PROLOGUE, crypto.agreementPublic(secret)), secret, dial);
        byte[] ephemeral = Bytes.random(random, Crypto.KEY);
        Noise.Step second = first.next().write(ephemeral, Arrays.copyOf(dial, Crypto.KEY), new byte[0]);
        Noise.erase(ephemeral);
        first.next().erase();
        byte[][] keys = second.next().split();
        return new Answer(first.bytes(), second.bytes(), new NoiseChannel(crypto, keys[1], keys[0]));
    }

    public byte[] seal(byte[] plain) {
        byte[] sealed = Arrays.copyOf(plain, plain.length + Crypto.TAG);
        crypto.seal(sending.key, sending.nonce, sealed, 0, 0, plain.length);
        sending.advance();
        return sealed;
    }

    /** It may change the bytes that it is given. */
    public byte[] open(byte[] sealed) throws Malformed {
        int length = sealed.length - Crypto.TAG;
        if (length < 0 || !crypto.open(receiving.key, receiving.nonce, sealed, 0, 0, length))
            throw new Malformed("a forged record");
        receiving.advance();
        return Arrays.copyOf(sealed, length);
    }

    public void erase() {
        Noise.erase(sending.key);
        Noise.erase(receiving.key);
    }

    private static Noise.Step read(Noise state, byte[] secret, byte[] message) throws Malformed {
        if (message.length < Noise.OVERHEAD) throw new Malformed("a short handshake");
        return state.read(secret, message);
    }

    private final class Direction {
        private byte[] key;
        private long nonce;

        Direction(byte[] key) {
            this.key = key;
        }

        void advance() {
            if (++nonce % EPOCH_MESSAGES != 0) return;
            byte[] next = PacketKeys.successor(crypto, key);
            Noise.erase(key);
            key = next;
        }
    }
}
