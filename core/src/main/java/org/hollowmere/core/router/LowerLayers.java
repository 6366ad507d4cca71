package org.hollowmere.core.router;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.hollowmere.core.backup.BackupSource;
import org.hollowmere.core.backup.PeerBackups;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.netdb.NetDb;
import org.hollowmere.core.netdb.clock.NetworkClock;
import org.hollowmere.core.netdb.membership.RouterOffer;
import org.hollowmere.core.netdb.membership.proxy.Proxies;
import org.hollowmere.core.netdb.membership.self.ReachabilityCheck;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.networkfile.HeldFile;
import org.hollowmere.core.tunnel.client.CircuitManager;
import org.hollowmere.core.tunnel.path.PathPolicy;
import org.hollowmere.core.tunnel.path.PathPolicy.GuardRule;
import org.hollowmere.core.tunnel.relay.GatewayForwarder;
import org.hollowmere.core.wire.Internet;
import org.jspecify.annotations.Nullable;

/**
 * What every router has, whatever its profile, and the steps that both assemblies take on top of it.
 *
 * @param onTimeSynchronised tells the destinations
 */
record LowerLayers(
        RouterSetup setup,
        SavedPeers saved,
        Environment env,
        NetworkClock clock,
        ReachabilityCheck reachability,
        Links links,
        GatewayForwarder forwarder,
        HeldFile networkFile,
        Runnable onTimeSynchronised) {

    Internet internet() {
        return setup.config().internet();
    }

    List<Contact> bootstrap() {
        return setup.bootstrap().stream()
                .map(routerInfo -> routerInfo.contact().withoutZeroRttKey())
                .toList();
    }

    Set<Contact> introducers() {
        var introducers = new LinkedHashSet<>(saved.peers());
        introducers.addAll(bootstrap());
        return introducers;
    }

    /** A router has proxies exactly if it is unlisted. */
    NetDb newNetDb(FloodfillPolicy floodfill, @Nullable Proxies proxies, Supplier<Optional<PeerBackups>> backups) {
        var offer = new RouterOffer(setup.config().endpoint(), internet(), floodfill, proxies != null);
        return new NetDb(
                env,
                clock,
                reachability,
                setup.identity(),
                offer,
                links,
                setup.network(),
                forwarder,
                List.copyOf(introducers()),
                saved.passedChecks(),
                proxies,
                () -> backups.get().flatMap(PeerBackups::answerThroughProxy),
                relay -> backups.get().stream().flatMap(held -> held.signersNaming(relay)),
                networkFile,
                setup.instruments(),
                onTimeSynchronised);
    }

    CircuitManager newCircuits(NetDb netDb, GuardRule guards, PathPolicy.@Nullable Exposure exposure) {
        var policy = new PathPolicy(setup.config().maxGuards(), guards, exposure);
        var circuits = new CircuitManager(env, internet(), links, netDb.relays(), policy);
        circuits.restoreGuards(saved.guards());
        return circuits;
    }

    PeerBackups newBackups(BackupSource source) {
        return new PeerBackups(env, internet(), setup.identity(), links, bootstrap(), source);
    }

    void start(PeerBackups backups) {
        backups.load(saved.peerLists());
        if (bootstrap().containsAll(saved.peers())) backups.restoreIfStranded();
    }
}
