package org.hollowmere.core.stream;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.CryptoWorkers;
import org.hollowmere.core.garlic.GarlicSession;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.garlic.PreKeys;
import org.hollowmere.core.garlic.SessionManager;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.router.Intruder;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.stream.wire.Cloves;
import org.hollowmere.core.tunnel.cell.Lease;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.core.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** A peer that is its own endpoint and gateway. It names a gateway to its victim, and notes how it is answered. */
final class Prober extends Intruder implements SessionManager.Acceptor {
    private static final int DATAGRAM = 9;

    /** The endpoint that an answer came from, and the leases on offer in it. */
    record Sighting(@Nullable Endpoint from, Set<Long> offer) {}

    Sighting sighting = new Sighting(null, Set.of());

    private final SessionManager sessions;
    private final GarlicSession session;
    private final Lease target;
    private @Nullable Endpoint lastHeard;

    Prober(VirtualNetwork network, Endpoint at, Address victim, LeaseSet leaseSet) throws Malformed {
        super(network, at);
        var keys = new PreKeys(network.crypto, network.random, env.timers(), () -> {});
        sessions = new SessionManager(env, CryptoWorkers.inPlace(network.crypto), seed, 1, keys, this);
        session = sessions.open(victim, leaseSet, this::onGarlic);
        target = leaseSet.leases().getFirst();
        session.initDatagrams(network.random).forEach(this::send);
    }

    Contact contact() {
        return new Contact(links.id(), endpoint, null);
    }

    void askToBeAnsweredAt(Contact gateway) {
        askToBeAnsweredAt(gateway, 1);
    }

    void askToBeAnsweredAt(Contact gateway, long leaseId) {
        var lease = new Lease(gateway, leaseId, now() + 300_000);
        send(session.seal(new Cloves(null, Cloves.Ask.ONCE, List.of(lease), List.of(), List.of(), null).toBytes()));
    }

    void leave() {
        var end = new Cloves.End(Reason.STREAM_CLOSED, 0, 0);
        send(session.seal(new Cloves(null, null, List.of(), List.of(), List.of(), end).toBytes()));
    }

    @Override
    protected void onFrame(Link link, int type, WireReader body) throws Malformed {
        if (type != DATAGRAM) return;
        body.i64();
        lastHeard = link.endpoint();
        sessions.onDatagram(body.rest());
    }

    @Override
    public boolean hasRoom() {
        return false;
    }

    @Override
    public SessionManager.Reader accept(GarlicSession opened, Address peer, long incarnation) {
        throw new AssertionError("it has no room");
    }

    private boolean onGarlic(int counter, WireReader in) {
        try {
            Set<Long> offer = Cloves.read(in).leases().stream().map(Lease::id).collect(Collectors.toSet());
            if (sighting.from == null) sighting = new Sighting(lastHeard, offer);
            return true;
        } catch (Malformed e) {
            throw new AssertionError(e);
        }
    }

    private void send(byte[] datagram) {
        byte[] frame =
                new WireWriter().u8(DATAGRAM).i64(target.id()).bytes(datagram).toBytes();
        requireNonNull(links.dial(target.gateway())).send(frame);
    }
}
