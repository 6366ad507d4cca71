package org.hollowmere.core.link;

import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Endpoint;

/** The layout of a link's UDP packets, as {@code docs/protocol/links.md} describes it. */
final class Packets {
    /** What a 1,400-byte IPv6 packet holds. */
    static final int MAX_SIZE = 1352;

    // The first byte: the version in its high half, the type in its low half.
    static final int INITIATION = 0x11;
    static final int RESPONSE = 0x12;
    static final int COOKIE = 0x13;
    static final int TRANSPORT = 0x14;
    // Added to TRANSPORT.
    static final int ODD_EPOCH = 1;
    static final int FROM_DIALLER = 2;

    /** Every type has the link's id next. In an initiation it is simply the start of the ephemeral key. */
    static final int ID_AT = 1;

    static final int AFTER_ID = ID_AT + Long.BYTES;

    static final int COOKIE_SIZE = 16;
    static final int COOKIE_PACKET_SIZE = AFTER_ID + COOKIE_SIZE;

    // An initiation: the first Noise message, whose payload is a time and an early key's name, a MAC and a cookie.
    static final int MAC_AT = ID_AT + Noise.OVERHEAD + 2 * Integer.BYTES;
    static final int COOKIE_AT = MAC_AT + Crypto.TAG;
    static final int INITIATION_SIZE = COOKIE_AT + COOKIE_SIZE;

    /** A response: the id and the second Noise message, whose payload says whether early frames were taken. */
    static final int RESPONSE_SIZE = AFTER_ID + Noise.OVERHEAD + 1;

    // A transport packet: in the clear, the id and a packet number; sealed, flags, a time stamp, an ack and frames.
    static final int CLEAR_SIZE = AFTER_ID + Integer.BYTES;
    static final int PREAMBLE_SIZE = 3;
    static final int MIN_TRANSPORT_SIZE = CLEAR_SIZE + PREAMBLE_SIZE + Crypto.TAG;
    static final int FRAME_HEADER_SIZE = 6;

    // The flags.
    static final int ACK = 1;
    static final int PING = 2;
    static final int HELD = 4;
    static final int CLOSE = 8;

    // An ack: a time stamp's echo, the first missing frame, the newest packet, and a count of bitmap words.
    static final int ACK_FRAME_AT = 2;
    static final int ACK_PACKET_AT = 6;
    static final int ACK_WORDS_AT = 10;
    static final int ACK_BITMAP_AT = 11;

    private Packets() {}

    /** With its UDP and IP headers. */
    static int onTheWire(Endpoint to, int payload) {
        return payload + (to.isIpv4() ? 28 : 48);
    }

    static long id(byte[] packet) {
        return Bytes.i64(packet, ID_AT);
    }

    static boolean isTransport(int type) {
        return (type & ~(ODD_EPOCH | FROM_DIALLER)) == TRANSPORT;
    }

    static int ackSize(byte[] packet, int ackAt) {
        return ACK_BITMAP_AT + Long.BYTES * Byte.toUnsignedInt(packet[ackAt + ACK_WORDS_AT]);
    }

    /** Numbers travel as their low 32 bits. This is the one of those bits that is closest to {@code near}. */
    static long number(byte[] packet, int at, long near) {
        int distance = Bytes.i32(packet, at) - (int) near;
        return near + distance;
    }

    /** The key of an initiation's MAC. It shows only that the dialler knew whom it was dialling. */
    static byte[] macKey(Crypto crypto, RouterId responder) {
        return crypto.hash(Bytes.ascii("hollowmere link mac"), responder.reveal());
    }
}
