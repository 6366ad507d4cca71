package org.hollowmere.core.netdb.membership.gossip;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.membership.Report;
import org.hollowmere.core.netdb.membership.relays.KnownPeers;
import org.hollowmere.core.netdb.membership.rpc.PeerRpc;
import org.hollowmere.core.netdb.membership.trust.TableJudge;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.RestartTimers;
import org.hollowmere.core.time.Timer;

/** Fetches the floodfill table at a router's start, in slices, until the {@link TableJudge} has decided each. */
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
    private final PeerRpc peerRpc;
    private final FloodfillTable table;
    private final KnownPeers peers;
    private final SyncClient client;
    private final TableJudge judge;
    private final Consumer<Report> onSlice;
    private final Timer next;
    private final Set<Pending> pending = new HashSet<>();
    private final Set<Contact> voters = new LinkedHashSet<>();

    private final ExpiringMap<RouterId, Boolean> silent;
    private long startedAt;
    private long roundAt;

    /** @param onSlice must pass each on to the judge */
    InitialSync(
            Environment env,
            PeerRpc peerRpc,
            FloodfillTable table,
            KnownPeers peers,
            SyncClient client,
            TableJudge judge,
            Consumer<Report> onSlice) {
        this.env = env;
        this.peerRpc = peerRpc;
        this.table = table;
        this.peers = peers;
        this.client = client;
        this.judge = judge;
        this.onSlice = onSlice;
        startedAt = env.now();
        peerRpc.whenOpen(this::start);
        next = peerRpc.whenOpen(this::round);
        silent = new ExpiringMap<>(env.timers(), SKIP_SILENT_MILLIS, 128);
    }

    boolean hasVoters() {
        return !voters.isEmpty();
    }

    /** Slightly delayed, so that simultaneous events share one round. */
    void askSoon() {
        next.noLaterThan(env.now() + MIN_INTERVAL_MILLIS / 4);
    }

    private void start() {
        startedAt = env.now();
        client.prefetch(SLICES);
    }

    private void onAnswer(Report report, Pending asked) {
        pending.remove(asked);
        silent.remove(report.peer().id());
        peers.onAnswered(report.peer());
        boolean votes = report.answer().caughtUp();
        if (!judge.isVoting() || (!votes && age() <= COLD_START_MILLIS)) return;
        if (votes) voters.add(report.peer());
        onSlice.accept(report);
        if (judge.isVoting() && votes && !isPending(asked.slice) && !isDecided(asked.slice)) askSoon();
    }

    /**
     * Routers that an answer named may be its accomplices, so they are asked only when the introducers have had their
     * turn. Peers that have answered are asked too, since half of the others may be dead.
     */
    private void round() {
        if (!judge.isVoting()) return;
        next.after(env.jitter(Math.clamp(age() / 10, MIN_INTERVAL_MILLIS, MAX_INTERVAL_MILLIS)));
        // On a slow line the answers are only queued, and more of them would keep the table from ever arriving.
        if (client.isLineBusy()) return;
        if (!pending.isEmpty() && env.now() < roundAt + peerRpc.ownDelayMillis()) return;
        roundAt = env.now();

        var round = new Round();
        List<Contact> introducers = someOf(peers.shuffledIntroducers().stream());
        if (introducers.isEmpty()) introducers = peers.oneOfEachSubnet(peers.shuffledIntroducers().stream(), SLICES);
        List<Contact> named = someOf(namedPeers());
        List<Contact> alive = someOf(voters.stream());
        boolean first = pending.isEmpty() && !hasVoters();
        for (int slice = 0; slice < SLICES; slice++) {
            if (isDecided(slice) || hasEnoughOnTheWay(slice)) continue;
            if (!isPendingAtAny(slice, alive)) round.askOneOf(alive, slice);
            round.askOneOf(introducers, slice);
            // Two large tables nearly always differ somewhere, so the third voter is asked at once.
            for (int more = first ? 2 : 0; more > 0; more--) round.askOneOf(introducers, slice);
            if (!isPending(slice) || age() > RestartTimers.FIRST_PEERS_TIMEOUT) {
                round.askOneOf(named, slice);
                round.askOneOf(named, slice);
            }
        }
    }

    /** Equally many from each voter, so that one cannot bury the others' floodfills in invented ones. */
    private Stream<Contact> namedPeers() {
        Stream<RouterInfo> floodfills = Stream.concat(
                table.any(SLICES, env).stream(),
                judge.namedByEach().stream().flatMap(named -> env.sample(named, SLICES).stream()));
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

    private boolean isDecided(int slice) {
        return buckets(slice).allMatch(judge::isDecided);
    }

    private boolean hasEnoughOnTheWay(int slice) {
        int last = (slice + 1) * SLICE_BUCKETS - 1;
        return client.answersOnTheWay(last) >= Math.max(1, judge.votesToDecide(last));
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

        private final Set<Contact> asked = new HashSet<>();

        void askOneOf(List<Contact> candidates, int slice) {
            var order = new ArrayList<>(candidates);
            Collections.rotate(order, -slice);
            for (Contact peer : order) {
                var question = new Pending(slice, table.subnet(peer.endpoint()));
                int from = buckets(slice)
                        .filter(bucket -> judge.needsVote(question.subnet, bucket))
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
        var overdue = new Overdue(peer, asked);
        int count = (asked.slice + 1) * SLICE_BUCKETS - from;
        // As if our table were empty. A digest is too short to show that a peer holds what a liar has given us.
        client.ask(peer, from, new int[count], wantsRelays, mayProbe, report -> {
            overdue.timer.cancel();
            if (report == null) skip(peer, asked);
            else onAnswer(report, asked);
        });
    }

    /** Skips a peer that has not answered in time, unless our own thread is to blame. */
    private final class Overdue {
        private final Contact peer;
        private final Pending asked;
        private final long dueAt = env.now() + RestartTimers.FIRST_PEERS_TIMEOUT;
        private final Timer timer = env.timers().after(RestartTimers.FIRST_PEERS_TIMEOUT, this::check);

        Overdue(Contact peer, Pending asked) {
            this.peer = peer;
            this.asked = asked;
        }

        private void check() {
            if (env.now() < dueAt + peerRpc.ownDelayMillis()) timer.after(MIN_INTERVAL_MILLIS);
            else skip(peer, asked);
        }
    }

    private void skip(Contact peer, Pending asked) {
        pending.remove(asked);
        if (!judge.isVoting()) return;
        if (!silent.has(peer.id())) askSoon();
        silent.put(peer.id(), true);
    }

    private long age() {
        return env.now() - startedAt;
    }
}
