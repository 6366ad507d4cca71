package org.hollowmere.core.netdb.membership;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.RestartTimers;
import org.hollowmere.core.time.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the floodfill table at a router's start, in slices, until {@linkplain TableVotes two subnets agree} on each.
 *
 * <p>The first routers of a network have no second subnet to ask. So a small table is taken <i>provisionally</i> from
 * whoever answers. That is enough to register and be promoted, but no hop is drawn until the table is <i>agreed</i>,
 * and what only one subnet named is then dropped.
 */
final class InitialSync {
    private static final int SLICES = 8;
    private static final int SLICE_BUCKETS = FloodfillTable.BUCKETS / SLICES;
    /** The interval between rounds is a tenth of the router's uptime, within these limits. */
    private static final long MIN_INTERVAL_MILLIS = 700;

    private static final long MAX_INTERVAL_MILLIS = 4_000;
    /** After this time, peers that are still syncing can give a provisional table. A new network has no others. */
    private static final long COLD_START_MILLIS = 1_500;

    private static final long SKIP_SILENT_MILLIS = 4_000;

    /** A question that has had neither an answer nor a timeout. */
    private record Pending(int slice, long subnet) {}

    private final Environment env;
    private final FloodfillTable table;
    private final KnownPeers peers;
    private final SyncClient client;
    private final GossipVerifier verifier;
    private final LocalRouterInfo localInfo;
    private final SyncClient.Listener listener;
    private final Timer next;
    private final BitSet heardBuckets = new BitSet();
    private final Set<Pending> pending = new HashSet<>();
    private final Set<Contact> voters = new LinkedHashSet<>();
    private final ExpiringMap<RouterId, Boolean> silent;
    private final long startedAt;
    /** Null once the table is agreed. */
    private @Nullable TableVotes votes;

    private boolean provisional;

    /** @param listener must pass each answer on to {@link #onAnswer} */
    InitialSync(
            Environment env,
            FloodfillTable table,
            KnownPeers peers,
            SyncClient client,
            GossipVerifier verifier,
            LocalRouterInfo localInfo,
            SyncClient.Listener listener) {
        this.env = env;
        this.table = table;
        this.peers = peers;
        this.client = client;
        this.verifier = verifier;
        this.localInfo = localInfo;
        this.listener = listener;
        votes = new TableVotes(table);
        startedAt = env.now();
        next = env.timers().after(0, this::round);
        silent = new ExpiringMap<>(env.timers(), SKIP_SILENT_MILLIS, 128);
    }

    boolean hasTable() {
        return provisional || isAgreed();
    }

    boolean isAgreed() {
        return votes == null;
    }

    boolean hasVoters() {
        return !voters.isEmpty();
    }

    /** Slightly delayed, so that simultaneous events share one round. */
    void askSoon() {
        next.noLaterThan(env.now() + MIN_INTERVAL_MILLIS / 4);
    }

    void onAnswer(Contact peer, MembershipSync.Question question, MembershipSync.Answer answer) {
        silent.remove(peer.id());
        peers.onAnswered(peer);
        TableVotes open = votes;
        if (open == null || (!answer.caughtUp() && age() <= COLD_START_MILLIS)) return;
        int first = question.firstBucket();
        int end = first + answer.bucketsCovered(question);
        heardBuckets.set(first, end);
        if (answer.caughtUp()) {
            voters.add(peer);
            for (int bucket = first; bucket < end; bucket++) {
                open.add(table.subnet(peer.endpoint()), bucket, verifier.wantedIn(answer, bucket));
                open.named(bucket).filter(open::isAgreed).forEach(verifier::accept);
            }
            if (!isPending(first / SLICE_BUCKETS) && !isDecided(open, first / SLICE_BUCKETS)) askSoon();
        }
        if (open.areAllDecided()) conclude(open);
        else if (!provisional && heardBuckets.cardinality() == FloodfillTable.BUCKETS) takeIfSmall(open);
    }

    private void takeIfSmall(TableVotes open) {
        List<RouterInfo> named = allNamed(open).toList();
        provisional = named.size() < FloodfillTable.SMALL;
        if (provisional) named.forEach(verifier::accept);
    }

    /** A floodfill keeps the others, since it would take any of them again for answering a ping. */
    private void conclude(TableVotes decided) {
        votes = null;
        if (localInfo.isFloodfill()) return;
        verifier.cancelPending();
        table.all().stream().filter(held -> !decided.isAgreed(held)).forEach(table::remove);
        allNamed(decided).filter(decided::isAgreed).forEach(verifier::accept);
    }

    private static Stream<RouterInfo> allNamed(TableVotes votes) {
        return IntStream.range(0, FloodfillTable.BUCKETS).boxed().flatMap(votes::named);
    }

    /**
     * Routers that an answer named may be its accomplices, so they are asked only when the introducers have had their
     * turn. Peers that have answered are asked too, since half of the others may be dead.
     */
    private void round() {
        TableVotes open = votes;
        if (open == null) return;
        next.after(env.jitter(Math.clamp(age() / 10, MIN_INTERVAL_MILLIS, MAX_INTERVAL_MILLIS)));
        var round = new Round(open);
        List<Contact> introducers = someOf(peers.shuffledIntroducers().stream());
        if (introducers.isEmpty()) introducers = peers.oneOfEachSubnet(peers.shuffledIntroducers().stream(), SLICES);
        List<Contact> named = someOf(namedPeers(open));
        List<Contact> alive = someOf(voters.stream());
        boolean first = pending.isEmpty() && !hasVoters();
        for (int slice = 0; slice < SLICES; slice++) {
            if (isDecided(open, slice)) continue;
            if (!isPendingAtAny(slice, alive)) round.askOneOf(alive, slice);
            round.askOneOf(introducers, slice);
            if (first) round.askOneOf(introducers, slice);
            if (!isPending(slice) || age() > RestartTimers.FIRST_PEERS_TIMEOUT) {
                round.askOneOf(named, slice);
                round.askOneOf(named, slice);
            }
        }
    }

    /** Equally many from each voter, so that one cannot bury the others' floodfills in invented ones. */
    private Stream<Contact> namedPeers(TableVotes open) {
        Stream<RouterInfo> floodfills = Stream.concat(
                table.any(SLICES, env).stream(),
                open.namedByEach().stream().flatMap(named -> env.sample(named, SLICES).stream()));
        return Stream.concat(
                floodfills.map(floodfill -> floodfill.contact().withoutZeroRttKey()),
                peers.listedRelays().stream().limit(SLICES));
    }

    private List<Contact> someOf(Stream<Contact> candidates) {
        return env.sample(
                peers.oneOfEachSubnet(candidates.filter(peer -> !silent.has(peer.id())), Integer.MAX_VALUE), SLICES);
    }

    private static IntStream buckets(int slice) {
        return IntStream.range(slice * SLICE_BUCKETS, (slice + 1) * SLICE_BUCKETS);
    }

    private static boolean isDecided(TableVotes open, int slice) {
        return buckets(slice).allMatch(open::isDecided);
    }

    private boolean isPending(int slice) {
        return pending.stream().anyMatch(question -> question.slice == slice);
    }

    private boolean isPendingAtAny(int slice, List<Contact> among) {
        return among.stream().anyMatch(peer -> pending.contains(new Pending(slice, table.subnet(peer.endpoint()))));
    }

    /** Spreads one round's questions over its peers. */
    private final class Round {
        private static final int PROBES = 2;

        private final TableVotes open;
        private final Set<Contact> asked = new HashSet<>();

        Round(TableVotes open) {
            this.open = open;
        }

        void askOneOf(List<Contact> candidates, int slice) {
            var order = new ArrayList<>(candidates);
            Collections.rotate(order, -slice);
            for (Contact peer : order) {
                var question = new Pending(slice, table.subnet(peer.endpoint()));
                int from = buckets(slice)
                        .filter(bucket -> open.needs(question.subnet, bucket))
                        .findFirst()
                        .orElse(-1);
                if (from < 0 || !pending.add(question)) continue;
                boolean firstToPeer = asked.add(peer);
                ask(peer, question, from, firstToPeer, firstToPeer && asked.size() <= PROBES);
                return;
            }
        }
    }

    private void ask(Contact peer, Pending asked, int from, boolean wantsRelays, boolean mayProbe) {
        Timer overdue = env.timers().after(RestartTimers.FIRST_PEERS_TIMEOUT, () -> skip(peer, asked));
        int count = (asked.slice + 1) * SLICE_BUCKETS - from;
        client.askInFull(peer, from, count, wantsRelays, mayProbe, new SyncClient.Listener() {
            @Override
            public void onAnswer(Contact from, MembershipSync.Question question, MembershipSync.Answer answer) {
                overdue.cancel();
                pending.remove(asked);
                listener.onAnswer(from, question, answer);
            }

            @Override
            public void onFailure(Contact from) {
                overdue.cancel();
                skip(from, asked);
                listener.onFailure(from);
            }
        });
    }

    private void skip(Contact peer, Pending asked) {
        pending.remove(asked);
        if (isAgreed()) return;
        if (!silent.has(peer.id())) askSoon();
        silent.put(peer.id(), true);
    }

    private long age() {
        return env.now() - startedAt;
    }
}
