package org.hollowmere.core.netdb.membership.gossip;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.membership.relays.KnownPeers;
import org.hollowmere.core.netdb.membership.self.LocalRouterInfo;
import org.hollowmere.core.netdb.membership.trust.FailureDetector;
import org.hollowmere.core.netdb.record.RouterInfo;

/**
 * Detects what gossip within the table cannot: that its floodfills are dead, or that there are others of which none of
 * them knows, as after a partition.
 */
final class TableMonitor {
    private static final int WATCHED_SUCCESSORS = 2;

    /** The most floodfills in one audit. Each dead one starts further pings, so a table that is all dead is emptied. */
    private static final int MAX_AUDITED = 256;

    private static final long AUDIT_INTERVAL_MILLIS = 2_000;
    private static final int OUTSIDERS_AT_ONCE = 4;

    /** A floodfill asks an introducer outside its table every round for this long, and then one round in eight. */
    private static final long WARM_UP_MILLIS = 120_000;

    private static final int ROUNDS_PER_OUTSIDER_WHEN_OLD = 8;

    /** How often any other router checks that its table is not a few liars' whole story. */
    private static final long CROSS_CHECK_MILLIS = 900_000;

    private static final long CROSS_CHECK_IF_FEW_MILLIS = 60_000;

    private final Environment env;
    private final FloodfillTable table;
    private final KnownPeers peers;
    private final FailureDetector failureDetector;
    private final LocalRouterInfo localInfo;
    private final Consumer<Contact> syncWith;
    private final BiConsumer<Contact, List<Contact>> crossCheck;
    private final long startedAt;
    private long crossCheckedAt;
    private long nextAuditAt = Long.MIN_VALUE;

    TableMonitor(
            Environment env,
            FloodfillTable table,
            KnownPeers peers,
            FailureDetector failureDetector,
            LocalRouterInfo localInfo,
            Consumer<Contact> syncWith,
            BiConsumer<Contact, List<Contact>> crossCheck) {
        this.env = env;
        this.table = table;
        this.peers = peers;
        this.failureDetector = failureDetector;
        this.localInfo = localInfo;
        this.syncWith = syncWith;
        this.crossCheck = crossCheck;
        startedAt = env.now();
        crossCheckedAt = startedAt;
    }

    void onRound(boolean lacksFloodfills) {
        RouterInfo own = localInfo.routerInfo();
        if (own != null && localInfo.isFloodfill()) watchOthers(own, lacksFloodfills);
        else crossCheckIfDue();
        // A router behind NAT cannot be dialled by newly promoted floodfills, so it has to ask.
        if (table.size() == 0) askOutsiders();
    }

    /**
     * Pings the table, since no floodfill may be left to report the others dead. Also asks routers outside it: they may
     * know of new floodfills, and their answers show that our own connection works.
     */
    void audit() {
        if (env.now() < nextAuditAt) return;
        nextAuditAt = env.now() + AUDIT_INTERVAL_MILLIS;
        failureDetector.check(withoutUs(env.sample(table.all(), MAX_AUDITED)), FailureDetector.Cause.AUDIT);
        askOutsiders();
    }

    /**
     * Asks a router outside the table, and has others that we knew independently of the table confirm what it adds.
     * Floodfills that always answer would otherwise keep us from ever asking anyone else.
     */
    private void crossCheckIfDue() {
        long interval = table.subnetCount() < FloodfillTable.SMALL ? CROSS_CHECK_IF_FEW_MILLIS : CROSS_CHECK_MILLIS;
        if (env.now() - crossCheckedAt < interval) return;
        crossCheckedAt = env.now();
        List<Contact> known = Stream.concat(
                        peers.introducers().stream(),
                        failureDetector.longDead().stream()
                                .map(dead -> dead.contact().withoutZeroRttKey()))
                .filter(peer -> localInfo.canUse(peer) && !table.holds(peer))
                .toList();
        List<Contact> outsiders = peers.oneOfEachSubnet(env.sample(known, known.size()).stream(), known.size());
        if (outsiders.size() > 1) crossCheck.accept(outsiders.getFirst(), outsiders);
    }

    /** As in Chord, each floodfill pings its successors. Gossip then spreads any removal. */
    private void watchOthers(RouterInfo own, boolean lacksFloodfills) {
        failureDetector.check(
                withoutUs(table.successors(table.position(own), WATCHED_SUCCESSORS)), FailureDetector.Cause.ROUTINE);
        env.sample(failureDetector.longDead(), 1).forEach(dead -> syncWith.accept(dead.contact()));
        if (lacksFloodfills) {
            askOutsiders();
        } else if (env.now() - startedAt < WARM_UP_MILLIS || env.random().nextInt(ROUNDS_PER_OUTSIDER_WHEN_OLD) == 0) {
            askOutsiders(peers.introducers().stream(), 1);
        }
    }

    private void askOutsiders() {
        askOutsiders(Stream.concat(peers.introducers().stream(), peers.listedRelays().stream()), OUTSIDERS_AT_ONCE);
    }

    /** A router outside the table may have joined other floodfills, which form a separate network. */
    private void askOutsiders(Stream<Contact> candidates, int count) {
        List<Contact> outsiders = candidates
                .filter(peer -> localInfo.canUse(peer) && table.at(table.position(peer.endpoint())) == null)
                .distinct()
                .toList();
        env.sample(outsiders, count).forEach(syncWith);
    }

    private List<RouterInfo> withoutUs(List<RouterInfo> floodfills) {
        return floodfills.stream()
                .filter(floodfill -> !floodfill.id().equals(localInfo.id()))
                .toList();
    }
}
