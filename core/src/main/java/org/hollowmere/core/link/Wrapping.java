package org.hollowmere.core.link;

import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Malformed;
import org.jspecify.annotations.Nullable;

/**
 * How a link's packets are wrapped, which changes as its handshake goes on. A dialler puts its initiation in front of
 * packets under the early key, until it is answered. A responder puts its response in front, until it is confirmed.
 */
final class Wrapping {
    /** Credit that frames leave alone, so that a responder can still ask a few times for the proof that it lacks. */
    private static final int PROBE_RESERVE = 512;

    private static final int BARE_RESPONSE_SIZE =
            Packets.RESPONSE_SIZE + Packets.MIN_TRANSPORT_SIZE + Packets.ACK_BITMAP_AT + ReplayWindow.MAX_BITMAP_SIZE;

    private @Nullable Dialling dialling;
    /** Only while we dial for strangers. */
    private @Nullable Postage postage;

    private @Nullable Answering answering;
    private @Nullable PacketKeys keys;

    Wrapping(Dialling dialling, @Nullable Postage postage) {
        this.postage = postage;
        this.dialling = dialling;
    }

    Wrapping(Answering answering, PacketKeys keys) {
        this.answering = answering;
        this.keys = keys;
    }

    boolean isDialling() {
        return dialling != null;
    }

    boolean isProven() {
        return dialling == null && answering == null;
    }

    void addPostage(int bytes) {
        if (postage != null) postage.add(bytes);
    }

    void waivePostage() {
        postage = null;
    }

    boolean maySend() {
        if (postage != null) return postage.covers(Packets.INITIATION_SIZE + Packets.MIN_TRANSPORT_SIZE);
        return answering == null || answering.mayAfford(BARE_RESPONSE_SIZE);
    }

    boolean mayCarryFrames() {
        if (postage != null && !postage.covers(Packets.MAX_SIZE)) return false;
        if (dialling != null) return dialling.earlyKey() != null;
        return answering == null || answering.mayAfford(Packets.MAX_SIZE + PROBE_RESERVE);
    }

    boolean takeCookie(byte[] packet) {
        return dialling != null && dialling.takeCookie(packet);
    }

    boolean recogniseInitiation(byte[] packet, int length) {
        return answering != null && answering.recognise(packet, length);
    }

    /** Ends a dial, and says whether the responder takes early frames. */
    boolean takeResponse(byte[] packet, long now) throws Malformed {
        if (dialling == null) throw new Malformed("a response to nothing");
        Dialling.Outcome outcome = dialling.finish(packet, now);
        dialling = null;
        if (postage != null) postage.onAnswered();
        postage = null;
        keys = outcome.keys();
        return outcome.earlyTaken();
    }

    /** Writes the handshake message, if one is due, and says where the transport packet starts. */
    int writeHandshake(byte[] packet) {
        byte[] message = dialling != null ? dialling.initiation() : answering != null ? answering.response() : null;
        if (message == null) return 0;
        System.arraycopy(message, 0, packet, 0, message.length);
        return message.length;
    }

    /** Seals what lies between {@code start} and {@code end}, and says how much of the packet to send. */
    int seal(Crypto crypto, long number, byte[] packet, int start, int end, long now) {
        int length = end - start - Packets.CLEAR_SIZE;
        if (keys != null) {
            keys.seal(crypto, number, packet, start, length, now);
        } else {
            byte[] earlyKey = dialling == null ? null : dialling.earlyKey();
            if (postage != null) postage.spend(earlyKey == null ? start : end + Crypto.TAG);
            if (earlyKey == null) return start;
            crypto.seal(earlyKey, number, packet, start, Packets.CLEAR_SIZE, length);
        }
        if (answering != null) answering.spend(end + Crypto.TAG);
        return end + Crypto.TAG;
    }

    /** Opens the transport packet at {@code start}, whose tag is at {@code end}. */
    boolean open(Crypto crypto, long number, byte[] packet, int start, int end) {
        int length = end - start - Packets.CLEAR_SIZE;
        if (packet[0] == Packets.INITIATION) {
            byte[] earlyKey = answering == null ? null : answering.earlyKey();
            return earlyKey != null && crypto.open(earlyKey, number, packet, start, Packets.CLEAR_SIZE, length);
        }
        if (keys == null || !keys.open(crypto, number, packet, start, length)) return false;
        if (answering != null) { // Only someone who got our response can have this key.
            answering.erase();
            answering = null;
        }
        return true;
    }

    void erase() {
        if (postage != null) postage.onGivenUp();
        if (dialling != null) dialling.erase();
        if (answering != null) answering.erase();
        if (keys != null) keys.erase();
    }
}
