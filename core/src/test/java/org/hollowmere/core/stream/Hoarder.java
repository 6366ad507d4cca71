package org.hollowmere.core.stream;

import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.garlic.OpeningKeys;
import org.hollowmere.core.garlic.Session;
import org.hollowmere.core.garlic.Sessions;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Malformed;

/** A peer that sends whichever pieces it likes, straight to its victim, and never listens. */
final class Hoarder implements Sessions.Acceptor {
    private final World world;
    private final Site victim;
    private final Sessions sessions;

    Hoarder(World world, Site victim) {
        this.world = world;
        this.victim = victim;
        var timers = new Timers(0);
        var keys = new OpeningKeys(world.crypto, world.random, timers, () -> {});
        sessions = new Sessions(world.crypto, world.random, timers, Seed.generate(world.random), 1, keys, this);
    }

    Session open() {
        try {
            Session session = sessions.open(victim.address, victim.leaseSet(0), (_, _) -> true);
            session.opening(world.random).forEach(this::deliver);
            return session;
        } catch (Malformed e) {
            throw new AssertionError(e);
        }
    }

    void send(Session session, long seq, int size, int index) {
        var piece = new Piece(seq, size, index, new byte[Piece.length(size, index)]);
        deliver(session.seal(new Cloves(null, null, List.of(), List.of(piece), null).toBytes()));
    }

    void end(Session session) {
        var end = new Cloves.End(Reason.STREAM_CLOSED, 0, 0);
        deliver(session.seal(new Cloves(null, null, List.of(), List.of(), end).toBytes()));
    }

    @Override
    public boolean hasRoom() {
        return false;
    }

    @Override
    public Sessions.Reader accept(Session session, Address peer, long incarnation) {
        throw new AssertionError("it has no room");
    }

    private void deliver(byte[] parcel) {
        victim.turn(() -> victim.streams().onParcel(parcel));
    }
}
