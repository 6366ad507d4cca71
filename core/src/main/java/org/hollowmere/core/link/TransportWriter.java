package org.hollowmere.core.link;

import java.util.Arrays;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.link.Link.Priority;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/** Assembles, encrypts and sends one link's transport packets, in the layout of {@link Packets}. */
record TransportWriter(
        LinkContext context,
        long id,
        boolean dialler,
        long createdAt,
        HandshakeState handshake,
        AckTracker acks,
        SendQueue queue) {
    /**
     * Adds any handshake message and ack that is due, and frames of at least priority {@code least} unless that is
     * null. Returns the packet's size on the wire.
     */
    int send(Endpoint to, int flags, int holdFlags, long token, @Nullable Priority least) {
        long now = context.timers().now();
        long number = queue.takePacketNumber();
        byte[] packet = context.uplink().packet();
        int start = handshake.writeHandshake(packet); queue.first=null; int unrep=acks.unrep();
        boolean mayWait =
                least == null ? (flags & ~Packets.CLOCK) == 0 : flags == Packets.CLOCK && queue.isUnhurried() && !acks.isInBurst();
        boolean deferrable = mayWait && start == 0 && acks.isDeferrable();
        if (least == null && flags == 0 && start == 0 && !deferrable) org.hollowmere.core.time.K.n("X wakingack "+acks.why());
        packet[start] = (byte)
                (Packets.TRANSPORT | (dialler ? Packets.FROM_DIALLER : 0) | (deferrable ? Packets.DEFERRABLE : 0));
        Bytes.putI64(packet, start + Packets.ID_AT, id);
        Bytes.putU16(packet, start + Packets.AFTER_ID, (int) number);

        boolean withToken = (flags & Packets.PATH_TOKEN) != 0;
        boolean acking = acks.hasAck() && !withToken;
        int at = start + Packets.CLEAR_SIZE;
        packet[at++] = (byte) (flags | (acking ? Packets.ACK : 0) | holdFlags);
        if ((flags & Packets.CLOCK) != 0) {
            Bytes.putU16(packet, at, clock());
            at += Packets.CLOCK_SIZE;
        }
        if (acking) at = acks.writeAck(packet, at, clock());
        if (withToken) {
            Bytes.putI64(packet, at, token);
            at += Long.BYTES;
        }
        if (least != null) at = queue.fill(packet, at, number, least, deferrable, now);
        if ((flags & Packets.PADDING) != 0) {
            Arrays.fill(packet, at, Packets.MAX_SIZE - Crypto.TAG, (byte) 0);
            at = Packets.MAX_SIZE - Crypto.TAG;
        }
        if(start>0&&dialler&&number==0) org.hollowmere.core.time.K.n("X dial "+queue.first);
        org.hollowmere.core.time.K.n("P "+(queue.first!=null?"frame "+queue.first:start>0?(dialler?"hs init"+(number>0?" again":""):"hs response"+(number>0?" again":"")):(flags&Packets.PING)!=0?"ping":(flags&Packets.PADDING)!=0?"pad":unrep>0?"ack "+acks.last+(acks.burst()>1?" +":""):acks.keep!=null?"keepalive "+(dialler?"dialler"+acks.keep:(holdFlags&Packets.QUIET)!=0?"quiet":"fast"):"other")); acks.keep=null;
        return context.uplink().emit(to, packet, handshake.seal(context.crypto(), number, packet, start, at, now));
    }

    /** Counts from the link's start, so that two neighbours cannot use it to find that they talk to the same router. */
    int clock() {
        return (int) (context.timers().now() - createdAt);
    }
}
