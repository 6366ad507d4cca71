package org.hollowmere.core.router;

import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.BlindedKey;
import org.hollowmere.core.netdb.FloodfillPolicy;
import org.hollowmere.core.netdb.LeaseRecord;
import org.hollowmere.core.netdb.NetDb;
import org.hollowmere.core.netdb.Reachability;
import org.hollowmere.core.netdb.RouterCard;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.tunnel.RelayInstruments;
import org.hollowmere.core.tunnel.RelayList;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.jspecify.annotations.Nullable;

/** One router in a {@link Town}. */
public final class Machine implements Town.Resident, Instruments {
    public final Seed seed;
    public final Endpoint endpoint;
    /** What it does with cells and parcels that it should pass on. */
    public RelayInstruments conduct = new RelayInstruments() {};

    /** As a floodfill, it says "not found" to every lookup that it answers. */
    boolean deniesRecords;

    private final Town town;
    private final boolean floodfill;
    private final int upKbit;
    private final List<RouterCard> bootstrap;
    private OfDestination nextObserver = new OfDestination() {};
    private Router router;

    Machine(Town town, Seed seed, Endpoint endpoint, boolean floodfill, int upKbit, List<RouterCard> bootstrap) {
        this.upKbit = upKbit;
        this.town = town;
        this.seed = seed;
        this.endpoint = endpoint;
        this.floodfill = floodfill;
        this.bootstrap = bootstrap;
        router = start(new byte[0]);
        town.settle(endpoint, this);
    }

    public Router router() {
        return router;
    }

    public RouterCard introduction() {
        return RouterCard.introduction(seed, endpoint, town.crypto);
    }

    public Contact contact() {
        return introduction().contact();
    }

    public NetDb netDb() {
        return ((AssembledRouter) router).netDb();
    }

    /** Loses everything but its disk. */
    public void restart() {
        router = start(router.savedPeers());
    }

    /** Restarts from a disk that names these guards, and nothing else. */
    public void restartWithGuards(List<Contact> guards) {
        var entries =
                guards.stream().map(guard -> new RelayList.Entry(guard, upKbit)).toList();
        router = start(new SavedPeers(entries, guards, Reachability.UNKNOWN).toBytes());
    }

    /** A new destination, once it is ready. */
    public App host() {
        return host(Seed.generate(town.random));
    }

    public App host(Seed keys) {
        App app = open(keys);
        town.runUntil(app.destination()::isReady);
        return app;
    }

    public App hostUnpublished() {
        App app = open(Seed.generate(town.random), false);
        town.runUntil(app.destination()::isReady);
        return app;
    }

    /** A new destination that has no tunnels yet. */
    App open(Seed keys) {
        return open(keys, true);
    }

    private App open(Seed keys, boolean published) {
        var app = new App(town, keys);
        nextObserver = app;
        try {
            app.use(router.open(keys, published, app));
        } catch (Refused refused) {
            throw new AssertionError(refused);
        }
        return app;
    }

    @Override
    public void hear(Town.Packet packet) {
        router.advance(town.now(), Town.EPOCH + town.now());
        router.receive(packet.from(), packet.bytes().clone(), packet.bytes().length);
    }

    @Override
    public void turn() {
        router.advance(town.now(), Town.EPOCH + town.now());
        router.finishTurn();
    }

    @Override
    public OfDestination destination(Address address) {
        return nextObserver;
    }

    @Override
    public void forward(Onward onward, byte[] buffer, int offset, int length) {
        conduct.forward(onward, buffer, offset, length);
    }

    @Override
    public @Nullable LeaseRecord answer(BlindedKey key, @Nullable LeaseRecord held) {
        return deniesRecords ? null : held;
    }

    private Router start(byte[] savedPeers) {
        var setup = new RouterSetup(
                new RouterConfig(
                        endpoint,
                        Internet.PUBLIC,
                        floodfill ? FloodfillPolicy.ALWAYS : town.policyOfRelays,
                        upKbit,
                        RouterConfig.DEFAULT_MAX_TUNNELS),
                seed,
                bootstrap,
                savedPeers,
                town.crypto,
                town.random.split(),
                (to, packet, length) -> town.send(endpoint, to, packet, length),
                this);
        return Router.start(setup, town.now(), Town.EPOCH + town.now());
    }
}
