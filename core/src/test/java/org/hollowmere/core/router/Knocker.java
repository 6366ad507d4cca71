package org.hollowmere.core.router;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.garlic.OpeningKeys;
import org.hollowmere.core.garlic.Session;
import org.hollowmere.core.garlic.Sessions;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.tunnel.Lease;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;

/** Opens streams straight at a destination's gateways. With no tunnels of its own, nothing slows it down. */
final class Knocker extends Intruder implements Sessions.Acceptor {
    private static final int PARCEL = 9;
    private static final byte[] ASK_THEN_ONE_LEASE = {2, 0, 3, 1};

    private final Sessions sessions;

    Knocker(Town town) {
        super(town);
        var keys = new OpeningKeys(town.crypto, town.random, essentials.timers(), () -> {});
        sessions = new Sessions(town.crypto, town.random, essentials.timers(), seed, 1, keys, this);
    }

    /** Like an honest first contact, it goes to two leases and wants an answer. */
    void knock(App victim) throws Malformed {
        Session session = sessions.open(victim.destination().address(), victim.leaseSet(), (_, _) -> true);
        var own = new Lease(new Contact(links.id(), endpoint, null), 1, now() + 300_000);
        for (Lease lease : essentials.sample(victim.leaseSet().leases(), 2)) {
            List<byte[]> parcels = new ArrayList<>(session.opening(town.random));
            parcels.add(session.seal(
                    own.write(new WireWriter().bytes(ASK_THEN_ONE_LEASE)).toBytes()));
            for (byte[] parcel : parcels) {
                requireNonNull(links.dial(lease.gateway()))
                        .send(new WireWriter()
                                .u8(PARCEL)
                                .i64(lease.id())
                                .bytes(parcel)
                                .toBytes());
            }
        }
        sessions.forget(session);
    }

    @Override
    public boolean hasRoom() {
        return false;
    }

    @Override
    public Sessions.Reader accept(Session session, Address peer, long incarnation) {
        throw new AssertionError("it has no room");
    }
}
