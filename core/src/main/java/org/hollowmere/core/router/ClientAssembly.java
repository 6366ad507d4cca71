package org.hollowmere.core.router;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.hollowmere.core.backup.PeerBackups;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.netdb.NetDb;
import org.hollowmere.core.netdb.client.Disclosures;
import org.hollowmere.core.netdb.clock.NetworkClock;
import org.hollowmere.core.netdb.membership.proxy.Proxies;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.router.RouterProfile.Unlisted;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.client.CircuitManager;
import org.hollowmere.core.tunnel.path.PathPolicy;
import org.hollowmere.core.tunnel.path.PathPolicy.GuardRule;
import org.hollowmere.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/** An unlisted router. It asks through proxies, and keeps whoever has seen its address from its tunnels' far ends. */
final class ClientAssembly implements Assembly {
    private final Unlisted profile;
    private final NetworkClock clock;
    private final Proxies proxies;
    private final NetDb netDb;
    private final CircuitManager circuits;
    private final AddressTraces traces;
    private final AddressSeparation separation;
    private final @Nullable PeerBackups backups;

    /** Null in a visitor's router, which deposits no backups, and is a new one at each start. */
    private final @Nullable SavedTraces savedTraces;

    /** Null unless it is a server that has no saved guards. */
    private final @Nullable FormerNeighbours formerNeighbours;

    ClientAssembly(LowerLayers lower, Unlisted profile, Witnesses witnesses, Runnable onPeersOutdated) {
        this.profile = profile;
        clock = lower.clock();
        int savedGuards = lower.saved().guards().sample().size();
        proxies = new Proxies(
                lower.env(),
                lower.internet(),
                new OwnPaths(),
                cardsWithRoute(lower),
                lower.saved().peers(),
                savedGuards);
        if (profile.isVisitor()) proxies.drawCardsForOneVisit();
        else proxies.drawCardsForAServer();
        if (lower.setup().config().sleeps()) proxies.leaveCardsForGuards();
        netDb = lower.newNetDb(FloodfillPolicy.NEVER, proxies, () -> Optional.ofNullable(backups()));
        var errand = profile == Unlisted.ERRAND
                ? new PathPolicy.Errand(() -> withProxies(witnesses), lower.introducers())
                : null;
        var exposure = new PathPolicy.Exposure(
                proxies.exposedTo(), this::backupHolders, () -> bridges(lower, witnesses), errand);
        circuits = lower.newCircuits(netDb, guardRule(profile, savedGuards), exposure);
        Timers timers = lower.env().timers();
        traces = new AddressTraces(timers, lower.links());
        savedTraces = profile.isVisitor() ? null : new SavedTraces(timers, traces, onPeersOutdated);
        if (savedTraces != null) savedTraces.restore(lower.saved().traces(), clock.wallClock());
        separation = new AddressSeparation(
                timers, lower.links(), traces, this::onGivenRecord, netDb, circuits, proxies, errand != null);
        backups = profile.isVisitor()
                ? null
                : lower.newBackups(new BackupView(netDb, circuits, proxies, separation::mayBeReplica));
        if (backups != null) lower.start(backups);
        backupHolders().forEach(traces::onLeftBehind);
        formerNeighbours = backups == null || savedGuards > 0
                ? null
                : new FormerNeighbours(timers, netDb.floodfills(), traces::onLeftBehind);
        circuits.onPathsChanged(this::onPathsChanged);
    }

    @Override
    public NetDb netDb() {
        return netDb;
    }

    @Override
    public CircuitManager circuits() {
        return circuits;
    }

    @Override
    public @Nullable PeerBackups backups() {
        return backups;
    }

    @Override
    public Disclosures disclosures() {
        return separation;
    }

    @Override
    public byte[] savedTraces() {
        return savedTraces == null ? new byte[0] : savedTraces.save(clock.wallClock());
    }

    @Override
    public void onSending(Endpoint dialled) {
        if (savedTraces != null) savedTraces.onSending(dialled);
    }

    @Override
    public void onClosed(Link link, boolean failed) {
        traces.onClosed(link, failed);
    }

    @Override
    public void onStrayPacket(Endpoint from) {
        if (formerNeighbours != null) formerNeighbours.onStrayPacket(from);
    }

    private void onGivenRecord(Contact floodfill) {
        circuits.onGivenRecord(floodfill);
        if (savedTraces != null) savedTraces.onGivenRecord(floodfill);
    }

    private void onPathsChanged() {
        if (formerNeighbours != null) formerNeighbours.identify();
        if (backups != null) backups.onPathsChanged();
        separation.onPathsChanged();
    }

    /** With a route to none, its line may only be late. */
    private static List<Contact> cardsWithRoute(LowerLayers lower) {
        List<Contact> routed =
                lower.bootstrap().stream().filter(lower.links()::hasRouteTo).toList();
        return routed.isEmpty() ? lower.bootstrap() : routed;
    }

    private static GuardRule guardRule(Unlisted profile, int savedGuards) {
        if (!profile.isVisitor()) return GuardRule.RENEWABLE;
        // A source draws anew at each start. A desk does not, so its reserves are two more draws in all.
        return savedGuards > 0 ? GuardRule.FIRST_AND_RESERVES : GuardRule.FIRST_ONLY;
    }

    /** Its own, and those that an earlier router on this machine has lately used. */
    private static List<Endpoint> bridges(LowerLayers lower, Witnesses witnesses) {
        return Stream.concat(lower.setup().carrier().bridges().stream(), witnesses.bridges().stream())
                .distinct()
                .toList();
    }

    /** A proxy that has not been dialled yet may be at any moment. */
    private List<Endpoint> withProxies(Witnesses witnesses) {
        return Stream.concat(witnesses.relays().stream(), proxies.all().map(Contact::endpoint))
                .toList();
    }

    private List<Contact> backupHolders() {
        return backups == null ? List.of() : backups.holders();
    }

    private final class OwnPaths implements Proxies.Paths {
        @Override
        public List<Contact> guardsInUse() {
            return circuits.firstGuards();
        }

        @Override
        public boolean mayBeFarEnd(Contact relay) {
            return circuits.mayBeFarEnd(relay);
        }

        @Override
        public boolean mayBeAnyonesFarEnd(Contact relay) {
            return circuits.mayBeAnyonesFarEnd(relay);
        }

        @Override
        public boolean isErrand() {
            return profile == Unlisted.ERRAND;
        }

        @Override
        public List<Contact> holders() {
            return backupHolders();
        }

        @Override
        public boolean wasFarEnd(Contact relay) {
            return circuits.wasFarEnd(relay);
        }
    }
}
