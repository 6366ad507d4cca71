package org.hollowmere.core.stream.send;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.hollowmere.core.garlic.GarlicSession;
import org.hollowmere.core.stream.schedule.StreamEnvironment;
import org.hollowmere.core.stream.send.SendBuffer.Slice;
import org.hollowmere.core.stream.wire.Ack;
import org.hollowmere.core.stream.wire.Cloves;
import org.hollowmere.core.stream.wire.Cloves.Ask;
import org.hollowmere.core.stream.wire.Cloves.End;
import org.hollowmere.core.stream.wire.Fragment;
import org.hollowmere.core.stream.wire.Renewal;
import org.hollowmere.core.tunnel.cell.Lease;
import org.hollowmere.core.tunnel.client.TraceTag;
import org.jspecify.annotations.Nullable;

/**
 * Packs and encrypts one stream's datagrams, and records each with the loss detector. The first datagram on a route is
 * accompanied by the session init and the reply leases, until the peer is known to have them.
 */
final class DatagramWriter {
    record Datagram(byte[] bytes, TraceTag tag) {}

    private final StreamEnvironment env;
    private final StreamSender.Owner stream;
    private final GarlicSession session;
    private final SendBuffer sendBuffer;
    private final ReplyLeases replyLeases;
    private final LossDetector lossDetector;

    /** A route last used in an earlier attempt carries the session init and the reply leases again. */
    private int handshakeAttempt;

    private List<Integer> knownLeases = List.of();
    private int bursts;
    private boolean asksFirst;
    private @Nullable Renewal renewal;

    DatagramWriter(
            StreamEnvironment env,
            StreamSender.Owner stream,
            GarlicSession session,
            SendBuffer sendBuffer,
            ReplyLeases replyLeases,
            LossDetector lossDetector) {
        this.env = env;
        this.stream = stream;
        this.session = session;
        this.sendBuffer = sendBuffer;
        this.replyLeases = replyLeases;
        this.lossDetector = lossDetector;
    }

    /** Names these leases of the peer beside our own until it answers, so that its answer need not repeat them. */
    void onLookedUp(List<Lease> leases) {
        knownLeases = leases.stream().map(ReplyLeases::shortId).toList();
    }

    /** Makes the next datagram on each route bring the session init and reply leases again, if still unconfirmed. */
    void repeatHandshakeIf(boolean lost) {
        if (lost) handshakeAttempt++;
    }

    /** For the next datagram that has no fragments. It is sent once, since the responder repeats its notice. */
    void owe(Renewal next) {
        renewal = next;
    }

    /** Until the peer answers, a request for an ACK is traced as a try of the first message. */
    void askFirst() {
        asksFirst = true;
    }

    boolean owesRenewal() {
        return renewal != null;
    }

    /** The datagrams that carry these cloves on a route, in the order in which to send them. */
    List<Datagram> write(
            Route route,
            @Nullable Ack ack,
            @Nullable Ask ask,
            boolean withLeases,
            List<Slice> slices,
            @Nullable End end) {
        boolean firstOnRoute = route.handshakeAttempt != handshakeAttempt;
        route.handshakeAttempt = handshakeAttempt;
        var fragments = new ArrayList<Fragment>(slices.size());
        var numbers = new ArrayList<Long>(slices.size());
        for (Slice slice : slices) {
            fragments.add(sendBuffer.fragmentOf(slice));
            numbers.add(fragments.getLast().seq());
        }
        List<Long> messages = asksFirst && ask != null && !session.isEstablished() ? List.of(0L) : numbers;
        TraceTag tag = tag(fragments.isEmpty() ? TraceTag.Purpose.ACK : TraceTag.Purpose.MESSAGE, messages);
        var datagrams = new ArrayList<Datagram>(1);
        if (firstOnRoute) {
            for (byte[] part : session.initDatagrams(env.random())) {
                datagrams.add(new Datagram(part, tag(TraceTag.Purpose.OPENING, messages)));
            }
        }
        List<Lease> leases = withLeases ? replyLeases.unconfirmed() : List.of();
        List<Integer> known = leases.isEmpty() || session.isEstablished() ? List.of() : knownLeases;
        Renewal owed = fragments.isEmpty() ? renewal : null;
        if (owed != null) renewal = null;
        var cloves = new Cloves(ack, ask, leases, known, fragments, end, owed);
        if (!leases.isEmpty() && cloves.toBytes().length > GarlicSession.ROOM) {
            var leasesAlone = new Cloves(null, null, leases, known, List.of(), null);
            if (firstOnRoute) datagrams.add(new Datagram(seal(route, leasesAlone, List.of()), tag));
            cloves = new Cloves(ack, ask, List.of(), List.of(), fragments, end, owed);
        }
        datagrams.add(new Datagram(seal(route, cloves, slices), tag));
        if (sendBuffer.isTransfer() && cloves.fillsACell()) env.tunnels().onTransferCell(false);
        // A full gateway drops the tail of a burst. The peer keeps what arrives, so each retry starts with another
        // datagram.
        if (datagrams.size() > 1) Collections.rotate(datagrams, -bursts++);
        return datagrams;
    }

    private TraceTag tag(TraceTag.Purpose purpose, List<Long> messages) {
        return new TraceTag(purpose, stream, messages, null);
    }

    private byte[] seal(Route route, Cloves cloves, List<Slice> slices) {
        if (!cloves.leases().isEmpty()) replyLeases.onSent(session.counter());
        if (cloves.ask() == Ask.LATER) lossDetector.addPatientReply(session.counter(), route, slices);
        else lossDetector.add(session.counter(), route, slices, cloves.wantsAnswer());
        return session.seal(cloves.toBytes());
    }
}
