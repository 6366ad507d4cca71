package org.hollowmere.core.router;

import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.hollowmere.core.backup.CardReferrals;
import org.hollowmere.core.backup.PeerBackups;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.NetDb;
import org.hollowmere.core.netdb.client.Disclosures;
import org.hollowmere.core.netdb.membership.proxy.Proxies;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.router.RouterProfile.Unlisted;
import org.hollowmere.core.tunnel.client.CircuitManager;
import org.hollowmere.core.tunnel.path.PathPolicy;
import org.hollowmere.core.tunnel.path.PathPolicy.GuardRule;
import org.hollowmere.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/** An unlisted router. It asks through proxies, and keeps whoever has seen its address from its tunnels' far ends. */
final class ClientAssembly implements Assembly {
    private final Unlisted profile;
    private final Proxies proxies;
    private final NetDb netDb;
    private final CircuitManager circuits;
    private final @Nullable PeerBackups backups;

    /** Only for a visitor that has no saved guards. A server's backups do the same. */
    private final @Nullable CardReferrals referrals;

    ClientAssembly(LowerLayers lower, Unlisted profile, Witnesses witnesses) {
        this.profile = profile;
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
        lower.links().dialAsUnlisted(proxies::isClosedToUs);
        backups = profile.isVisitor() ? null : lower.newBackups(new BackupView(netDb, circuits, proxies));
        if (backups != null) lower.start(backups);
        referrals = profile.isVisitor() && savedGuards == 0
                ? new CardReferrals(
                        lower.env(),
                        lower.links(),
                        new BackupView(netDb, circuits, proxies),
                        lower.bootstrap(),
                        proxies::drawnCards)
                : null;
        if (backups != null) circuits.onPathsChanged(backups::onPathsChanged);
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
    public void onStrayPacket(Endpoint from, byte[] packet, int length) {
        if (referrals != null) referrals.onPacket(from, packet, length);
    }

    @Override
    public Disclosures disclosures() {
        return floodfill -> proxies.exposedTo().contains(floodfill.withoutZeroRttKey());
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

        @Override
        public boolean keepsRecords(Contact relay) {
            return netDb.relays().keepsRecords(relay);
        }
    }
}
