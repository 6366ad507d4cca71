package org.hollowmere.core.link;

import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Malformed;
import org.jspecify.annotations.Nullable;

/**
 * A link's packet protection in each phase of its handshake. Until it has a response, a dialler prefixes each packet
 * with its initiation and encrypts it with the 0-RTT key. A responder prefixes each packet with its response until the
 * dialler has confirmed it.
 */
final class HandshakeState {
    /**
     * The part of the anti-amplification limit that frames may not use, so that a responder can still send a few pings
     * to validate the dialler's address.
     */
    private static final int PROBE_RESERVE = 512;

    private static final int BARE_RESPONSE_SIZE =
            Packets.RESPONSE_SIZE + Packets.BARE_SIZE + AckTracker.WINDOW / Byte.SIZE;

    private static final int ROOM =
            Packets.MAX_SIZE - Packets.MIN_TRANSPORT_SIZE - Packets.CLOCK_SIZE - Packets.FRAME_HEADER_SIZE;
    private static final int NO_FRAME = -1;

    private @Nullable InitiatorHandshake dialling;
    /** Set only during a dial that a remote peer requested. */
    private @Nullable AmplificationBudget budget;

    /** How many more initiations a dialler may send. */
    private int initiationsLeft = Integer.MAX_VALUE;

    private @Nullable ResponderHandshake answering;
    private @Nullable PacketKeys keys;

    HandshakeState(InitiatorHandshake dialling, @Nullable AmplificationBudget budget) {
        this.budget = budget;
        this.dialling = dialling;
    }

    HandshakeState(ResponderHandshake answering, PacketKeys keys) {
        this.answering = answering;
        this.keys = keys;
    }

    int prefetch() { return keys == null ? 0 : keys.prefetch(); }
    boolean isDialling() {
        return dialling != null;
    }

    boolean isProven() {
        return dialling == null && answering == null;
    }

    void addCredit(int bytes) {
        if (budget != null) budget.add(bytes);
    }

    /** A dial that backs off borrows as much as one that does not, so that backing off leaves no more for other dials. */
    void forgoInitiations(int count) {
        for (int i = 0; i < count && budget != null && budget.covers(Packets.INITIATION_SIZE); i++)
            budget.spend(Packets.INITIATION_SIZE);
    }

    void liftBudget() {
        budget = null;
    }

    void initiateOnlyOnce() {
        initiationsLeft = 1;
    }

    boolean maySend() {
        if (dialling != null && initiationsLeft == 0) return false;
        if (budget != null)
            return budget.covers(Packets.INITIATION_SIZE + Packets.MIN_TRANSPORT_SIZE + Packets.CLOCK_SIZE);
        return answering == null || answering.mayAfford(BARE_RESPONSE_SIZE);
    }

    /**
     * The longest frame that may be sent now. One that does not fit after a handshake message waits for the handshake
     * to end.
     */
    int maxFrame() {
        if (budget != null && !budget.covers(Packets.MAX_SIZE)) return NO_FRAME;
        if (dialling != null) return dialling.zeroRttKey() == null ? NO_FRAME : ROOM - Packets.INITIATION_SIZE;
        if (answering == null) return Link.MAX_FRAME;
        return answering.mayAfford(Packets.MAX_SIZE + PROBE_RESERVE) ? ROOM - Packets.RESPONSE_SIZE : NO_FRAME;
    }

    boolean takeCookie(byte[] packet) {
        if (dialling == null || !dialling.takeCookie(packet)) return false;
        initiationsLeft = Integer.MAX_VALUE; // The neighbour has seen us already.
        return true;
    }

    boolean recogniseInitiation(byte[] packet, int length) {
        return answering != null && answering.recognise(packet, length);
    }

    /** Completes the dialler's handshake, and returns whether the responder accepted 0-RTT frames. */
    boolean takeResponse(byte[] packet, long now) throws Malformed {
        if (dialling == null) throw new Malformed("a response to nothing");
        InitiatorHandshake.Outcome outcome = dialling.finish(packet, now);
        dialling = null;
        if (budget != null) budget.onAnswered();
        budget = null;
        keys = outcome.keys();
        return outcome.zeroRttAccepted();
    }

    /** Writes the handshake message, if one is due, and returns the offset of the transport packet. */
    int writeHandshake(byte[] packet) {
        byte[] message = dialling != null ? dialling.initiation() : answering != null ? answering.response() : null;
        if (message == null) return 0;
        if (dialling != null) initiationsLeft--;
        System.arraycopy(message, 0, packet, 0, message.length);
        return message.length;
    }

    /** Seals the bytes between {@code start} and {@code end}, and returns the length of the packet to send. */
    int seal(Crypto crypto, long number, byte[] packet, int start, int end, long now) {
        int length = end - start - Packets.CLEAR_SIZE;
        if (keys != null) {
            keys.seal(crypto, number, packet, start, length, now);
        } else {
            byte[] zeroRttKey = dialling == null ? null : dialling.zeroRttKey();
            if (budget != null) budget.spend(zeroRttKey == null ? start : end + Crypto.TAG);
            if (zeroRttKey == null) return start;
            crypto.seal(zeroRttKey, number, packet, start, Packets.CLEAR_SIZE, length);
        }
        if (answering != null) answering.spend(end + Crypto.TAG);
        return end + Crypto.TAG;
    }

    /** Opens the transport packet at {@code start}, whose tag is at {@code end}. */
    boolean open(Crypto crypto, long number, byte[] packet, int start, int end) {
        int length = end - start - Packets.CLEAR_SIZE;
        if (packet[0] == Packets.INITIATION) {
            byte[] zeroRttKey = answering == null ? null : answering.zeroRttKey();
            return zeroRttKey != null && crypto.open(zeroRttKey, number, packet, start, Packets.CLEAR_SIZE, length);
        }
        if (keys == null || !keys.open(crypto, number, packet, start, length)) return false;
        if (answering != null) { // Only someone who got our response can have this key.
            answering.erase();
            answering = null;
        }
        return true;
    }

    void erase() {
        if (budget != null) budget.onGivenUp();
        if (dialling != null) dialling.erase();
        if (answering != null) answering.erase();
        if (keys != null) keys.erase();
    }
}
