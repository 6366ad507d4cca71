package org.hollowmere.core.stream;

import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.CryptoWorkers;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.garlic.GarlicSession;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.garlic.PreKey;
import org.hollowmere.core.garlic.PreKeys;
import org.hollowmere.core.garlic.SessionManager;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.link.ZeroRttKey;
import org.hollowmere.core.stream.wire.Cloves;
import org.hollowmere.core.stream.wire.Fragment;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.cell.Lease;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;

/** A peer that sends whichever fragments it likes, straight to its victim, and never listens. */
final class SlowSender implements SessionManager.Acceptor {
    private final FakeNetwork world;
    private final FakeDestination victim;
    private final Timers timers = new Timers(0);
    private final SessionManager sessions;

    SlowSender(FakeNetwork world, FakeDestination victim) {
        this.world = world;
        this.victim = victim;
        var keys = new PreKeys(world.crypto, world.random, timers, () -> {});
        sessions = new SessionManager(
                new Environment(world.crypto, world.random, timers, victim),
                CryptoWorkers.inPlace(world.crypto),
                Seed.generate(world.random),
                1,
                keys,
                this);
    }

    GarlicSession open() {
        try {
            GarlicSession session = sessions.open(victim.address, victim.leaseSet(0), (_, _) -> true);
            session.initDatagrams(world.random).forEach(this::deliver);
            return session;
        } catch (Malformed e) {
            throw new AssertionError(e);
        }
    }

    /** Pays that effort, whatever the victim asks. It takes no time, since the work can be done beforehand. */
    GarlicSession openPaying(int effort) {
        LeaseSet real = victim.leaseSet(0);
        var key = new PreKey(real.preKey().agreementPublic(), real.preKey().kemPublic(), effort, PreKey.FULL_SHARE);
        var terms = new LeaseSet(real.version(), real.incarnation(), real.startedBy(), key, real.leases());
        try {
            GarlicSession session = sessions.open(victim.address, terms, (_, _) -> true);
            while (session.initWork() < effort) {
                timers.advance(timers.now() + 5);
                timers.run();
            }
            session.initDatagrams(world.random).forEach(this::deliver);
            return session;
        } catch (Malformed e) {
            throw new AssertionError(e);
        }
    }

    void send(GarlicSession session, long seq, int size, int index) {
        var fragment = new Fragment(seq, size, index, new byte[Fragment.length(size, index)]);
        deliver(session.seal(new Cloves(null, null, List.of(), List.of(), List.of(fragment), null).toBytes()));
    }

    /** Makes the stream heavier, by a route and a record. */
    void askAtNewLease(GarlicSession session) {
        var gateway = new Contact(
                new RouterId(Bytes.random(world.random, 32)), Endpoint.ipv4(1, 1), new ZeroRttKey(new byte[32]));
        var leases = List.of(new Lease(gateway, 1, victim.now() + 300_000));
        deliver(session.seal(new Cloves(null, Cloves.Ask.AGAIN, leases, List.of(), List.of(), null).toBytes()));
    }

    void end(GarlicSession session) {
        var end = new Cloves.End(Reason.STREAM_CLOSED, 0, 0);
        deliver(session.seal(new Cloves(null, null, List.of(), List.of(), List.of(), end).toBytes()));
    }

    @Override
    public boolean hasRoom() {
        return false;
    }

    @Override
    public SessionManager.Reader accept(GarlicSession session, Address peer, long incarnation) {
        throw new AssertionError("it has no room");
    }

    private void deliver(byte[] datagram) {
        victim.turn(() -> victim.streams().onDatagram(datagram));
    }
}
