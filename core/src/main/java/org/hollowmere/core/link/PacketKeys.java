package org.hollowmere.core.link;

import org.hollowmere.core.crypto.Aead;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * A link's sending and receiving keys. Each is replaced every two minutes by a one-way function of itself (a symmetric
 * ratchet), so a stolen key decrypts nothing from earlier epochs.
 */
final class PacketKeys {
    static final long EPOCH_MILLIS = 120_000;

    private byte[] sending;
    private byte[] receiving;
    private long sendingSince;
    private boolean sendingOdd;
    private boolean receivingOdd;

    private @Nullable Aead aes;

    PacketKeys(byte[] sending, byte[] receiving, long now) {
        this.sending = sending;
        this.receiving = receiving;
        this.sendingSince = now;
    }

    /** Before any packet. With null, the cipher stays ChaCha20-Poly1305. */
    PacketKeys withAes(@Nullable Aead agreed) {
        aes = agreed;
        return this;
    }

    /** Seals the transport packet at {@code start}, whose sealed part has {@code length} bytes, and marks its epoch. */
    void seal(Crypto crypto, long number, byte[] packet, int start, int length, long now) {
        if (now - sendingSince >= EPOCH_MILLIS) {
            byte[] next = successor(crypto, sending);
            Noise.erase(sending);
            sending = next;
            sendingOdd = !sendingOdd;
            sendingSince = now;
        }
        if (sendingOdd) packet[start] |= Packets.ODD_EPOCH;
        cipher(crypto).seal(sending, number, packet, start, Packets.CLEAR_SIZE, length);
    }

    /** A late packet from the previous epoch fails to decrypt, and is recovered like any lost packet. */
    boolean open(Crypto crypto, long number, byte[] packet, int start, int length) {
        boolean odd = (packet[start] & Packets.ODD_EPOCH) != 0;
        if (odd == receivingOdd)
            return cipher(crypto).open(receiving, number, packet, start, Packets.CLEAR_SIZE, length);
        byte[] next = successor(crypto, receiving);
        if (!cipher(crypto).open(next, number, packet, start, Packets.CLEAR_SIZE, length)) return false;
        Noise.erase(receiving);
        receiving = next;
        receivingOdd = odd;
        return true;
    }

    int prefetch() { return sending[31] + receiving[31]; }
    void erase() {
        Noise.erase(sending);
        Noise.erase(receiving);
    }

    private Aead cipher(Crypto crypto) {
        return aes == null ? crypto : aes;
    }

    static byte[] successor(Crypto crypto, byte[] key) {
        return crypto.hmac(key, Bytes.ascii("hollowmere link rekey"));
    }
}
