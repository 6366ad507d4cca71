package org.hollowmere.core.link;

import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;

/**
 * Finds out whether a certain router is at an endpoint, by the first half of a link's handshake. Only the holder of that
 * router's key can answer, and whoever asked for the probe chooses none of its bytes.
 */
public final class RouterProbe {
    public enum Reply {
        /** The packet has nothing to do with this probe, or is forged. */
        NONE,
        /** The router is busy, and answers if the probe is sent again. */
        AGAIN,
        PROVEN
    }

    private final Contact contact;
    private final InitiatorHandshake handshake;

    public RouterProbe(Crypto crypto, RandomGenerator random, Contact contact) throws Malformed {
        this.contact = contact.withoutZeroRttKey();
        handshake = new InitiatorHandshake(crypto, random, this.contact, 0);
    }

    public RouterId id() {
        return contact.id();
    }

    public byte[] packet() {
        return handshake.initiation();
    }

    /** With its UDP and IP headers. */
    public static int sizeOnTheWire(Endpoint to) {
        return Packets.onTheWire(to, Packets.INITIATION_SIZE);
    }

    /** Takes a packet from the router's endpoint. */
    public Reply onPacket(byte[] packet) {
        if (packet.length < Packets.COOKIE_PACKET_SIZE || Packets.id(packet) != handshake.id()) return Reply.NONE;
        if (packet[0] == Packets.COOKIE) return handshake.takeCookie(packet) ? Reply.AGAIN : Reply.NONE;
        if (packet[0] != Packets.RESPONSE || packet.length < Packets.RESPONSE_SIZE) return Reply.NONE;
        try {
            handshake.finish(packet, 0).keys().erase();
            return Reply.PROVEN;
        } catch (Malformed _) {
            return Reply.NONE;
        }
    }
}
