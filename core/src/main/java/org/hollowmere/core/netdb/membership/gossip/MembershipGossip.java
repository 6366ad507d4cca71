package org.hollowmere.core.netdb.membership.gossip;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.flow.TokenBucket;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.membership.MembershipSync;
import org.hollowmere.core.netdb.membership.Registrars;
import org.hollowmere.core.netdb.membership.Report;
import org.hollowmere.core.netdb.membership.relays.FloodfillPromotion;
import org.hollowmere.core.netdb.membership.relays.KnownPeers;
import org.hollowmere.core.netdb.membership.relays.RelaySample;
import org.hollowmere.core.netdb.membership.rpc.PeerRpc;
import org.hollowmere.core.netdb.membership.self.LocalRouterInfo;
import org.hollowmere.core.netdb.membership.trust.FailureDetector;
import org.hollowmere.core.netdb.membership.trust.TableJudge;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a router's floodfill table and relay sample current by anti-entropy gossip: in each round it compares digests
 * with a random floodfill. Rounds are quick after a start or a failure, and back off while nothing changes.
 */
public final class MembershipGossip {
    private static final long MIN_INTERVAL_MILLIS = 700;
    private static final long MAX_INTERVAL_MILLIS = 20_000;

    /** For a floodfill always, and for any router after a failure. */
    private static final long ALERT_INTERVAL_MILLIS = 4_000;

    /**
     * How long an unlisted router stays alert after a small table has shrunk. The dead may return, and those that kept records in
     * their stead then erase them at once. A refusal must not be what hurries it, or a floodfill could tie a key to its router.
     */
    private static final long ALERT_AFTER_LOSS_MILLIS = 60_000;
    /** A relay list is ten times the size of the rest of an exchange, so a stable router seldom fetches any. */
    private static final long LIST_INTERVAL_MILLIS = 90_000;

    /** An unlisted router with a large table compares all of it only so often, unless a sample shows that much has changed. */
    private static final long THRIFTY_COMPARISON_MILLIS = 120_000;
    /** It needs the lists only for a new guard or a new destination's first tunnels. */
    private static final long THRIFTY_LIST_INTERVAL_MILLIS = 600_000;

    private static final int ENTRIES_IN_SAMPLE = 128;
    /** Of a sample's buckets, which are at least twice as many. That takes a change of about a tenth of the table. */
    private static final int CHANGED_TO_COMPARE_ALL = 8;
    /** Any floodfill can claim that the network has grown, and each such claim costs a list from every floodfill. */
    private static final long MIN_GROWTH_REFRESH_GAP_MILLIS = 10_000;

    /** Each round without an answer adds two peers to the next, up to this many. */
    private static final int MAX_PEERS_PER_ROUND = 6;

    private static final int PEERS_AFTER_ONE_SILENCE = 3;

    /** Losing neighbours in this many subnets within {@link #LOSSES_WITHIN_MILLIS} suggests a wider failure. */
    private static final int LOSSES_TO_AUDIT = 3;

    private static final long LOSSES_WITHIN_MILLIS = 5_000;

    private record Buckets(int first, int count) {}

    private final Environment env;
    private final PeerRpc peerRpc;
    private final FloodfillTable table;
    private final RelaySample relays;
    private final KnownPeers peers;
    private final LocalRouterInfo localInfo;
    private final Runnable onProgress;
    private final FailureDetector failureDetector;
    private final TableJudge judge;
    private final SyncClient client;
    private final InitialSync initialSync;
    private final QuorumReads quorum;
    private final TableMonitor monitor;
    private final Timer next;
    private final Timer afterChange;
    private final Timer listRefresh;
    private final ExpiringMap<Long, Boolean> lostNeighbours;
    private final TokenBucket suspicions;
    private final long startedAt;
    private long interval = MIN_INTERVAL_MILLIS;
    private long alertUntil = Long.MIN_VALUE;
    private int tableSize;
    private int silentRounds;
    private long roundAt = Long.MIN_VALUE;
    private long listAskedAt;
    private long compareAllAt = Long.MIN_VALUE;

    /** What the last answer had no room for. To ask about all again would fetch what is still being verified. */
    private @Nullable Buckets rest;

    private long listsRefreshedAt = Long.MIN_VALUE;

    public MembershipGossip(
            Environment env,
            PeerRpc peerRpc,
            FloodfillTable table,
            TableJudge judge,
            FailureDetector failureDetector,
            RelaySample relays,
            KnownPeers peers,
            LocalRouterInfo localInfo,
            MembershipSync.RouterInfoReader reader,
            Runnable onProgress) {
        this.env = env;
        this.peerRpc = peerRpc;
        this.table = table;
        this.relays = relays;
        this.peers = peers;
        this.localInfo = localInfo;
        this.onProgress = onProgress;
        this.judge = judge;
        this.failureDetector = failureDetector;
        client = new SyncClient(env, peerRpc, table, localInfo, reader, this::onOutcome);
        initialSync = new InitialSync(env, peerRpc, table, peers, client, judge, this::onSlice);
        quorum = new QuorumReads(env, table, peers, client, judge, localInfo.isClient());
        monitor = new TableMonitor(
                env, table, peers, failureDetector, localInfo, peer -> sync(peer, false), this::crossCheck);
        startedAt = env.now();
        next = env.timers().timer(this::round);
        afterChange = env.timers().timer(onProgress);
        listRefresh = env.timers().timer(this::refreshLists);
        lostNeighbours = new ExpiringMap<>(env.timers(), LOSSES_WITHIN_MILLIS, LOSSES_TO_AUDIT);
        suspicions = new TokenBucket(env.timers(), 1000.0 / MAX_INTERVAL_MILLIS, 1);
        table.onChanged(this::onTableChanged);
    }

    /** Whether any peer that has joined has answered. */
    public boolean hasAnswers() {
        return initialSync.hasVoters();
    }

    /** Adds peers from a backup, and asks them soon. */
    public void restore(List<Contact> restored) {
        if (!peers.restore(restored)) return;
        if (judge.isCaughtUp()) next.noLaterThan(env.now() + MIN_INTERVAL_MILLIS / 4);
        initialSync.askSoon();
    }

    public void onNeighbourLost(Endpoint neighbour) {
        lostNeighbours.put(table.subnet(neighbour), true);
        if (lostNeighbours.isFull()) suspectTable();
    }

    /** Called when a peer's question includes its own router info. */
    public void onAnnounced(RouterInfo asker) {
        peers.onDialledBy(asker.contact());
        if (judge.isCaughtUp() || peers.isFounder()) judge.onAnnounced(asker);
        // A floodfill asks a relay only when it finds too few other floodfills.
        if (asker.isFloodfill() && !localInfo.isFloodfill() && !table.holds(asker.contact())) suspectTable();
    }

    private void suspectTable() {
        if (!judge.isCaughtUp() || !suspicions.take()) return;
        if (isThrifty()) fetchLists(RelaySample.MIN_GROUPS_FOR_WIDE);
        monitor.audit();
        hurry(ALERT_INTERVAL_MILLIS, Math.min(interval, ALERT_INTERVAL_MILLIS));
    }

    private void hurry(long maxInterval, long nextRoundIn) {
        // In a large table one answer tells of every change so far, so one early round is enough.
        if (!table.isLarge() || silentRounds > 1 || maxInterval < ALERT_INTERVAL_MILLIS)
            interval = Math.min(interval, maxInterval);
        next.noLaterThan(env.now() + env.jitter(nextRoundIn));
    }

    private void round() {
        long answersDueAt = roundAt + (silentRounds > 0 ? peerRpc.delayMillis() : peerRpc.ownDelayMillis());
        if (env.now() < answersDueAt) {
            next.at(Math.min(answersDueAt, env.now() + MIN_INTERVAL_MILLIS));
            return;
        }
        roundAt = env.now();
        // Timeouts may mean that much of the table is dead, or across a partition.
        for (Contact peer : choosePeers(Math.min(1 + 2 * silentRounds++, MAX_PEERS_PER_ROUND))) sync(peer, true);
        monitor.onRound(lacksFloodfills());
        long longest = longestInterval();
        next.after(env.jitter(Math.min(interval, longest)));
        interval = Math.min(interval * 3 / 2, longest);
    }

    private long longestInterval() {
        if (relays.candidates().isEmpty()) {
            return Math.clamp((env.now() - startedAt) / 10, MIN_INTERVAL_MILLIS, ALERT_INTERVAL_MILLIS);
        }
        boolean needed = env.now() < alertUntil || (localInfo.mayBePromoted() && lacksFloodfills());
        return localInfo.isFloodfill() || needed ? ALERT_INTERVAL_MILLIS : MAX_INTERVAL_MILLIS;
    }

    private boolean lacksFloodfills() {
        return FloodfillPromotion.isShort(table, relays);
    }

    private List<Contact> choosePeers(int count) {
        var chosen = new ArrayList<>(otherFloodfills(count + 1).limit(count).toList());
        if (chosen.size() < count || count > 1) chosen.addAll(env.sample(peers.introducers(), 1));
        if (count > 1) env.sample(failureDetector.longDead(), 1).forEach(dead -> chosen.add(dead.contact()));
        // If all known floodfills are gone, one with a new identity may have contacted a relay.
        if (count > PEERS_AFTER_ONE_SILENCE) env.sample(relays.all(), 2).forEach(relay -> chosen.add(relay.contact()));
        return chosen;
    }

    private void sync(Contact peer, boolean ofRound) {
        boolean wantsRelays = (ofRound || table.isSmall()) && env.now() - listAskedAt + interval > listInterval();
        if (wantsRelays) listAskedAt = env.now();
        // In a large table one list alone would overlap no other.
        if (wantsRelays && !table.isSmall()) fetchLists(1);
        boolean itsList = wantsRelays && (table.isSmall() || !table.holds(peer));
        boolean samples = ofRound && isThrifty() && env.now() < compareAllAt;
        SyncClient.Listener listener = report -> {
            if (report != null && samples) onSample(report);
            else if (report != null) onComparison(report);
            else if (ofRound && (silentRounds > 0 || table.holds(peer)))
                hurry(ALERT_INTERVAL_MILLIS, ALERT_INTERVAL_MILLIS / 2);
        };
        if (samples) client.sample(peer, bucketsInSample(), listener);
        else if (rest == null) client.compare(peer, FloodfillTable.BUCKETS, itsList, ofRound, listener);
        else client.compareFrom(rest.first, peer, rest.count, itsList, ofRound, listener);
    }

    private long listInterval() {
        if (isThrifty() && relays.isFull()) return THRIFTY_LIST_INTERVAL_MILLIS;
        boolean calm = localInfo.isFloodfill() || isThrifty() || (interval >= MAX_INTERVAL_MILLIS && !table.isSmall());
        if (!relays.isWide() || (!calm && (table.isSmall() || relays.isThin()))) return 0;
        // A group of lists takes more CPU than a second of all else, and an outage hurries every router's rounds.
        if (!calm || relays.isThin()) return MAX_INTERVAL_MILLIS;
        return isThrifty() ? THRIFTY_LIST_INTERVAL_MILLIS : LIST_INTERVAL_MILLIS;
    }

    private boolean isThrifty() {
        return localInfo.isClient() && table.isLarge();
    }

    private int bucketsInSample() {
        return Math.max(2 * CHANGED_TO_COMPARE_ALL, FloodfillTable.BUCKETS * ENTRIES_IN_SAMPLE / table.size());
    }

    /** Owners and readers must learn of a large change soon, or they would use different replicas. */
    private void onSample(Report sample) {
        if (sample.answer().buckets().size() + sample.answer().ids().size() <= CHANGED_TO_COMPARE_ALL) return;
        compareAllAt = env.now();
        sync(sample.peer(), false);
    }

    private void onComparison(Report report) {
        int covered = report.answer().bucketsCovered(report.question());
        int left = report.question().digests().length - covered;
        boolean whole = left == 0;
        rest = whole || !isThrifty() ? null : new Buckets(report.question().bucket(covered), left);
        compareAllAt = env.now() + (whole ? THRIFTY_COMPARISON_MILLIS : 0);
        verify(report);
    }

    private void crossCheck(Contact outsider, List<Contact> others) {
        client.compare(outsider, FloodfillTable.BUCKETS, false, false, report -> {
            if (report != null) quorum.verifyAgainst(others, report);
        });
    }

    private void verify(@Nullable Report report) {
        if (report != null) quorum.verify(report, this::onVerified);
    }

    private void onOutcome(Contact peer, long askedAt, @Nullable Report report) {
        if (report == null) {
            if (peerRpc.couldCallSince(askedAt)) relays.forget(peer);
            if (judge.isCaughtUp() && table.holds(peer) && (table.isSmall() || silentRounds > 1)) monitor.audit();
            return;
        }
        silentRounds = 0;
        failureDetector.onAlive(peer.id());
        boolean compares =
                !report.answer().relays().isEmpty() && judge.isCaughtUp() && !table.isLarge() && relays.isThin();
        long listed = compares ? relays.listedSubnets() : 0;
        if (judge.settleHearsay(report)) relays.onTableChanged();
        relays.onList(peer, report.answer().relays());
        // New relays count only once the other lists name them too, so those must be fetched again.
        if (compares && relays.listedSubnets() > listed + listed / 10) refreshListsForGrowth();
    }

    private void onSlice(Report slice) {
        boolean wasCaughtUp = judge.isCaughtUp();
        int size = table.size();
        judge.onSlice(slice);
        judge.settleHearsay(slice);
        // The vote may have dropped floodfills that are only newer than it.
        if (wasCaughtUp && table.size() < size) hurry(MIN_INTERVAL_MILLIS, MIN_INTERVAL_MILLIS / 4);
        if (!wasCaughtUp && judge.isCaughtUp()) onCaughtUp();
        if (judge.stage() == TableJudge.Stage.VOTED) quorum.callWitnesses(onProgress);
        onProgress.run();
    }

    /** In a small network any change of floodfills changes the relays' registrars, so all lists are fetched again. */
    private void onTableChanged() {
        relays.onTableChanged();
        boolean shrank = table.size() < tableSize;
        tableSize = table.size();
        if (!table.isSmall() || !judge.isCaughtUp()) return;
        if (shrank && localInfo.isClient()) {
            alertUntil = env.now() + ALERT_AFTER_LOSS_MILLIS;
            next.noLaterThan(env.now() + ALERT_INTERVAL_MILLIS);
        }
        afterChange.noLaterThan(env.now());
        refreshListsSoon();
    }

    private void refreshListsSoon() {
        listRefresh.noLaterThan(soonestRefresh());
    }

    /** Each is a question to every floodfill, and a change of the table makes all routers ask together. */
    private long soonestRefresh() {
        long delay = peerRpc.delayMillis();
        boolean canWait = delay > 0 && !relays.candidates().isEmpty();
        return env.now() + env.jitter(ALERT_INTERVAL_MILLIS + (canWait ? 2 * delay : 0));
    }

    private void refreshListsForGrowth() {
        listRefresh.noLaterThan(Math.max(soonestRefresh(), listsRefreshedAt + MIN_GROWTH_REFRESH_GAP_MILLIS));
    }

    private void refreshLists() {
        listsRefreshedAt = env.now();
        if (table.isSmall() || relays.isThin()) fetchLists(RelaySample.MAX_GROUPS);
    }

    private void fetchLists(int groups) {
        int point = env.random().nextInt();
        table.any(groups, env).stream()
                .flatMap(floodfill -> Registrars.group(table, table.subnet(floodfill), point).stream())
                .map(RouterInfo::contact)
                .distinct()
                .filter(localInfo::canUse)
                .forEach(peer -> client.compare(peer, 1, true, false, this::verify));
    }

    /**
     * Fetches relay lists at once. Introducers may have had none, and one list a round would double the time to
     * restart.
     */
    private void onCaughtUp() {
        next.after(env.jitter(MIN_INTERVAL_MILLIS / 2));
        roundAt = env.now();
        listAskedAt = env.now();
        if (table.isSmall()) {
            fetchLists(RelaySample.MAX_GROUPS);
        } else if (table.isLarge()) {
            fetchLists(relays.groupsForWide());
        } else {
            if (!relays.isWide()) fetchLists(RelaySample.MIN_GROUPS_FOR_WIDE);
            refreshListsSoon();
        }
    }

    private void onVerified(int behindBy) {
        // The table was far behind, so more changes are likely.
        if (behindBy > Math.clamp(table.size() / 20, 1, MembershipSync.MAX_FLOODFILLS / 10))
            hurry(MIN_INTERVAL_MILLIS, MIN_INTERVAL_MILLIS);
        onProgress.run();
    }

    private Stream<Contact> otherFloodfills(int count) {
        return table.any(count, env).stream()
                .map(RouterInfo::contact)
                .filter(peer -> !peer.id().equals(localInfo.id()));
    }
}
