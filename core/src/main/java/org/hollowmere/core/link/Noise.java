package org.hollowmere.core.link;

import java.util.Arrays;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The state of a Noise_NK_25519_ChaChaPoly_SHA256 handshake. Each step returns a new state, so a forged message leaves
 * the current one intact.
 */
final class Noise {
    /** What a message adds to its payload: an ephemeral key and a tag. */
    static final int OVERHEAD = Crypto.KEY + Crypto.TAG;

    private static final String PROTOCOL = "Noise_NK_25519_ChaChaPoly_SHA256";
    private static final String PROLOGUE = "hollowmere link 1";

    private final Crypto crypto;
    private final byte[] chainingKey;
    private final byte[] hash;

    /** The state after a message, and the message that was written or the payload that was read. */
    record Step(Noise next, byte[] bytes) {}

    private Noise(Crypto crypto, byte[] chainingKey, byte[] hash) {
        this.crypto = crypto;
        this.chainingKey = chainingKey;
        this.hash = hash;
    }

    static Noise start(Crypto crypto, byte[] responderStatic) {
        return start(crypto, PROLOGUE, responderStatic);
    }

    static Noise start(Crypto crypto, String prologue, byte[] responderStatic) {
        byte[] name = Bytes.ascii(PROTOCOL); // It is exactly 32 bytes long, so Noise uses it unhashed.
        return new Noise(crypto, name, crypto.hash(crypto.hash(name, Bytes.ascii(prologue)), responderStatic));
    }

    /** Both of NK's messages are an ephemeral key, one agreement with it, and a payload. */
    Step write(byte[] ephemeralSecret, byte[] remotePublic, byte[] payload) throws Malformed {
        byte[] ephemeral = crypto.agreementPublic(ephemeralSecret);
        byte[] transcript = crypto.hash(hash, ephemeral);
        byte[][] keys = derive(crypto.agree(ephemeralSecret, remotePublic));
        byte[] message = new WireWriter()
                .bytes(transcript)
                .bytes(payload)
                .zeros(Crypto.TAG)
                .toBytes();
        crypto.seal(keys[1], 0, message, 0, Crypto.KEY, payload.length);
        erase(keys[1]);
        System.arraycopy(ephemeral, 0, message, 0, Crypto.KEY);
        return new Step(after(keys[0], transcript, message), message);
    }

    Step read(byte[] localSecret, byte[] message) throws Malformed {
        byte[] ephemeral = Arrays.copyOf(message, Crypto.KEY);
        byte[] transcript = crypto.hash(hash, ephemeral);
        byte[][] keys = derive(crypto.agree(localSecret, ephemeral));
        byte[] opened = message.clone();
        System.arraycopy(transcript, 0, opened, 0, Crypto.KEY);
        boolean genuine = crypto.open(keys[1], 0, opened, 0, Crypto.KEY, message.length - OVERHEAD);
        erase(keys[1]);
        if (!genuine) throw new Malformed("a forged handshake");
        return new Step(
                after(keys[0], transcript, message),
                Arrays.copyOfRange(opened, Crypto.KEY, message.length - Crypto.TAG));
    }

    /** Derives the key of the 0-RTT packets that follow the first message. The handshake state does not change. */
    byte[] zeroRttKey(byte[] zeroRttAgreement) {
        byte[] key = crypto.hmac(chainingKey, Bytes.ascii("hollowmere link early"), hash, zeroRttAgreement);
        erase(zeroRttAgreement);
        return key;
    }

    /** Ends the handshake, and returns the dialler's sending key and the responder's. */
    byte[][] split() {
        byte[][] keys = derive(new byte[0]);
        erase();
        return keys;
    }

    PacketKeys split(boolean dialler, long now) {
        byte[][] keys = split();
        return dialler ? new PacketKeys(keys[0], keys[1], now) : new PacketKeys(keys[1], keys[0], now);
    }

    void erase() {
        erase(chainingKey);
    }

    static void erase(byte @Nullable [] secret) {
        if (secret != null) Arrays.fill(secret, (byte) 0);
    }

    private Noise after(byte[] nextChainingKey, byte[] transcript, byte[] message) {
        byte[] sealed = Arrays.copyOfRange(message, Crypto.KEY, message.length);
        return new Noise(crypto, nextChainingKey, crypto.hash(transcript, sealed));
    }

    /** Noise's HKDF, with two outputs. */
    private byte[][] derive(byte[] input) {
        byte[] extracted = crypto.hmac(chainingKey, input);
        byte[] first = crypto.hmac(extracted, new byte[] {1});
        byte[] second = crypto.hmac(extracted, first, new byte[] {2});
        erase(input);
        erase(extracted);
        return new byte[][] {first, second};
    }
}
