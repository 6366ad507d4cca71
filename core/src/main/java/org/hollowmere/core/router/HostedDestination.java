package org.hollowmere.core.router;

import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.garlic.OpeningKeys;
import org.hollowmere.core.netdb.Aliases;
import org.hollowmere.core.netdb.DuplicateDetector;
import org.hollowmere.core.netdb.Errands;
import org.hollowmere.core.netdb.FloodfillTable;
import org.hollowmere.core.netdb.Lookups;
import org.hollowmere.core.netdb.OwnAliases;
import org.hollowmere.core.netdb.Publisher;
import org.hollowmere.core.netdb.Scout;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.stream.Streams;
import org.hollowmere.core.tunnel.Bounce;
import org.hollowmere.core.tunnel.Circuits;
import org.hollowmere.core.tunnel.Essentials;
import org.hollowmere.core.tunnel.TunnelPool;
import org.hollowmere.core.tunnel.Tunnels;
import org.jspecify.annotations.Nullable;

/** Joins one destination's tunnels, lookups, publisher and streams. */
final class HostedDestination implements Destination, Tunnels.Listener, Publisher.Listener {
    /** What a destination needs of its router. */
    record Host(
            Essentials essentials,
            Circuits circuits,
            FloodfillTable floodfills,
            Function<Errands, Scout> scouts,
            LongSupplier tunnelHeadroom,
            Consumer<HostedDestination> onClosed) {}

    private final Host host;
    private final Address address;
    private final Destination.Listener listener;
    private final TunnelPool pool;
    private final Errands errands;
    private final Scout scout;
    private final Lookups lookups;
    private final DuplicateDetector duplicates;
    private final OwnAliases aliases;
    private final OpeningKeys openingKeys;
    private final Streams streams;
    private final @Nullable Publisher publisher;
    private boolean wasReady;
    private boolean closed;

    HostedDestination(
            Host host,
            Seed keys,
            Address address,
            boolean publish,
            Instruments.OfDestination observer,
            Destination.Listener listener) {
        this.host = host;
        this.address = address;
        this.listener = listener;
        Essentials essentials = host.essentials;
        long incarnation = essentials.random().nextLong();
        pool = new TunnelPool(host.circuits, host.tunnelHeadroom, observer, this);
        errands = new Errands(essentials, pool);
        scout = host.scouts.apply(errands);
        pool.drawFrom(scout);
        lookups = new Lookups(essentials, host.floodfills, errands, observer);
        duplicates = new DuplicateDetector(essentials.timers(), lookups, address, incarnation, this::onDuplicate);
        aliases = new OwnAliases(essentials, host.floodfills, errands, address);
        // A new opening key goes out with the next renewal; the old one stays good far longer than that.
        openingKeys = new OpeningKeys(essentials.crypto(), essentials.random(), essentials.timers(), () -> {});
        streams = new Streams(
                essentials.crypto(),
                essentials.random(),
                essentials.timers(),
                essentials.time(),
                keys,
                incarnation,
                openingKeys,
                pool,
                this,
                listener);
        var subject = new Publisher.Subject(keys, address, incarnation, openingKeys::current, pool);
        publisher = publish ? new Publisher(essentials, host.floodfills, errands, subject, observer, this) : null;
    }

    TunnelPool pool() {
        return pool;
    }

    void onTimeSure() {
        streams.onTimeSure();
        if (publisher != null) publisher.onTunnelsChanged();
    }

    @Override
    public Address address() {
        return address;
    }

    @Override
    public Stream connect(Address peer) throws Refused {
        if (closed) throw new Refused(Reason.STREAM_CLOSED);
        return streams.connect(peer);
    }

    @Override
    public void resolve(Address peer, long newerThan, Answer answer) {
        lookups.lookUp(peer, newerThan, new Lookups.Listener() {
            @Override
            public void onFound(LeaseSet leaseSet) {
                answer.onFound(leaseSet);
            }

            @Override
            public void onFailed(Lookups.Failure failure) {
                switch (failure) {
                    case NOT_FOUND -> answer.onFailed(Reason.NOT_FOUND);
                    case LAPSED -> answer.onLapsed();
                    case TIMEOUT -> answer.onFailed(Reason.TIMEOUT);
                    case NOT_READY -> answer.onFailed(Reason.NOT_READY);
                }
            }
        });
    }

    @Override
    public Aliases aliases() {
        return aliases;
    }

    @Override
    public boolean isReady() {
        return !pool.outbound().isEmpty() && !pool.inbound().isEmpty() && (publisher == null || publisher.isFindable());
    }

    @Override
    public RouterStatus.OfDestination status() {
        return new RouterStatus.OfDestination(
                isReady(), pool.count(true), pool.count(false), streams.count(), duplicates.isDuplicated());
    }

    @Override
    public void close() {
        if (closed) return;
        closed = true;
        if (publisher != null) publisher.close();
        aliases.close();
        scout.close();
        streams.close();
        openingKeys.close();
        host.onClosed.accept(this);
        // The tunnels stay a moment, to carry the last receipts and the word that the streams are over.
        host.essentials.timers().after(2_000, () -> {
            pool.close();
            lookups.close();
        });
    }

    @Override
    public void onParcel(byte[] parcel) {
        if (!closed && !errands.onParcel(parcel)) streams.onParcel(parcel);
    }

    @Override
    public void onBounce(long target, Bounce bounce, long waitMillis) {
        if (closed) return;
        if (publisher != null) publisher.onBounce(target, bounce);
        lookups.onBounce(target, bounce);
        streams.onBounce(target, bounce, waitMillis);
    }

    @Override
    public void onTunnelsChanged() {
        if (closed) return;
        if (publisher != null) publisher.onTunnelsChanged();
        streams.onTunnelsChanged();
        onFindable();
    }

    @Override
    public void onRoom() {
        if (!closed) streams.onRoom();
    }

    @Override
    public void onFindable() {
        if (!isReady()) return;
        boolean first = !wasReady;
        wasReady = true;
        if (first) listener.onReady();
        else listener.onStillReady();
    }

    @Override
    public void onPublished(long version) {
        listener.onPublished(version);
    }

    @Override
    public void onSuperseded(long ownVersion) {
        duplicates.onSuperseded(ownVersion);
    }

    /** Neither router stands down: if the keys were stolen, that would hand the address to the thief. */
    private void onDuplicate() {
        if (closed) return;
        if (publisher != null) publisher.outrankDuplicate();
        listener.onDuplicate();
    }
}
