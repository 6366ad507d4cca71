package org.hollowmere.core.netdb.membership.gossip;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.membership.MembershipSync;
import org.hollowmere.core.netdb.membership.MembershipSync.Answer;
import org.hollowmere.core.netdb.membership.MembershipSync.Question;
import org.hollowmere.core.netdb.membership.Report;
import org.hollowmere.core.netdb.membership.ShortIds;
import org.hollowmere.core.netdb.membership.rpc.PeerRpc;
import org.hollowmere.core.netdb.membership.self.LocalRouterInfo;
import org.hollowmere.core.netdb.record.NetDbFrame;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * Asks a peer what its floodfill table has that ours lacks, and for its list of relays. A large table answers with
 * {@link ShortIds}. The router infos that are new to us are then fetched, so listeners see only whole buckets.
 */
final class SyncClient {
    /** Receives the answer, or null after a failure. */
    @FunctionalInterface
    interface Listener {
        void onOutcome(@Nullable Report report);
    }

    /** Hears of each outcome before its listener does. */
    @FunctionalInterface
    interface Observer {
        void onOutcome(Contact peer, long askedAt, @Nullable Report report);
    }

    private final Environment env;
    private final PeerRpc peerRpc;
    private final FloodfillTable table;
    private final LocalRouterInfo localInfo;
    private final MembershipSync.RouterInfoReader reader;
    private final Observer observer;
    private final IdResolver resolver;
    private final Downloads downloads;
    /** Those whose peers have answered with ids that are not all resolved yet. */
    private final Set<Exchange> completing = new LinkedHashSet<>();

    SyncClient(
            Environment env,
            PeerRpc peerRpc,
            FloodfillTable table,
            LocalRouterInfo localInfo,
            MembershipSync.RouterInfoReader reader,
            Observer observer) {
        this.env = env;
        this.peerRpc = peerRpc;
        this.table = table;
        this.localInfo = localInfo;
        this.reader = reader;
        this.observer = observer;
        resolver = new IdResolver(env, table);
        downloads = new Downloads(env.timers(), peerRpc::ownDelayMillis);
    }

    /**
     * Compares so many buckets, from a random one on.
     *
     * @param mayProbe whether to also request a dial-back, if one is due
     */
    void compare(Contact peer, int buckets, boolean wantsRelays, boolean mayProbe, Listener listener) {
        compareFrom(env.random().nextInt(FloodfillTable.BUCKETS), peer, buckets, wantsRelays, mayProbe, listener);
    }

    void compareFrom(int first, Contact peer, int buckets, boolean wantsRelays, boolean mayProbe, Listener listener) {
        ask(peer, first, digests(first, buckets), wantsRelays, mayProbe, listener);
    }

    /** Finds out which of our entries the peer lacks. The answer may leave out what only the peer has. */
    void confirm(Contact peer, Listener listener) {
        int first = env.random().nextInt(FloodfillTable.BUCKETS);
        var question = new Question(first, digests(first, FloodfillTable.BUCKETS), false, false, new byte[0], newIds());
        new Exchange(peer, question, Map.of(), observing(peer, listener))
                .withoutAdditions()
                .start();
    }

    /** Only finds out which of so many buckets differ. The ids in the answer are left as they are. */
    void sample(Contact peer, int buckets, Listener listener) {
        int first = env.random().nextInt(FloodfillTable.BUCKETS);
        send(
                peer,
                new Question(first, digests(first, buckets), false, false, new byte[0], newIds()),
                observing(peer, listener));
    }

    void ask(Contact peer, int first, int[] digests, boolean wantsRelays, boolean mayProbe, Listener listener) {
        boolean probe = mayProbe && localInfo.takeProbeRequest();
        var question = new Question(first, digests, wantsRelays, probe, localInfo.routerInfoToShow(probe), newIds());
        new Exchange(peer, question, Map.of(), observing(peer, listener)).start();
    }

    /** Asks another peer about the buckets in which an earlier answer differed. The observer is not told. */
    void repeat(Report earlier, Contact peer, Listener listener) {
        Map<Integer, List<RouterInfo>> claimed = earlier.answer().buckets();
        ShortIds ids = newIds();
        List<Long> expected = claimed.values().stream()
                .filter(bucket -> bucket.size() > 2)
                .limit(ShortIds.MAX_IN_QUESTION)
                .map(bucket -> ids.of(bucket, env.crypto()))
                .toList();
        Question question = earlier.question().again(new ShortIds(ids.salt(), expected, List.of()));
        // An answer about so large a table may have stopped early.
        boolean mayTrim = table.size() >= MembershipSync.MAX_FLOODFILLS;
        new Exchange(peer, mayTrim ? question.upToLastOf(claimed.keySet()) : question, claimed, listener).start();
    }

    /**
     * Fetches the table's router infos from the proxies, if there are any, which is quicker than through them and not
     * charged to our subnet. That is nobody's vote. It only gives the voters' ids something to name.
     */
    void prefetch(int slices) {
        List<Contact> proxies = env.sample(peerRpc.proxies(), slices);
        int buckets = FloodfillTable.BUCKETS / slices;
        for (int slice = 0; slice < slices && !proxies.isEmpty(); slice++) {
            var question = new Question(slice * buckets, new int[buckets], false, false, new byte[0]);
            send(proxies.get(slice % proxies.size()), question, _ -> {});
        }
    }

    boolean isLineBusy() {
        return downloads.isLineBusy();
    }

    /** How many peers have answered about this bucket, and can still be expected to reach their listeners. */
    long answersOnTheWay(int bucket) {
        return completing.stream()
                .filter(each -> each.question.covers(bucket) && !each.isOverdue())
                .count();
    }

    private int[] digests(int first, int buckets) {
        int[] digests = new int[buckets];
        Arrays.setAll(digests, i -> table.digest((first + i) % FloodfillTable.BUCKETS, first));
        return digests;
    }

    private Listener observing(Contact peer, Listener listener) {
        long askedAt = env.now();
        return report -> {
            observer.onOutcome(peer.withoutZeroRttKey(), askedAt, report);
            listener.onOutcome(report);
        };
    }

    private ShortIds newIds() {
        return new ShortIds(Bytes.random(env.random(), ShortIds.SALT), List.of(), List.of());
    }

    private void send(Contact peer, Question question, Listener listener) {
        Contact plain = peer.withoutZeroRttKey();
        Downloads.Download download = question.ids() == null ? downloads.begin(plain, question) : null;
        peerRpc.call(plain, NetDbFrame.SYNC, question.toBytes(), new PeerRpc.Caller() {
            @Override
            public void onPart() {
                downloads.onAnyPart();
                if (download != null) download.onPart();
            }

            @Override
            public long deadline() {
                return download == null ? Long.MIN_VALUE : download.failsAt();
            }

            @Override
            public void onCalling(long id) {
                if (question.wantsProbe()) localInfo.reachability().onRequested(id);
            }

            @Override
            public void onAnswer(WireReader in) throws Malformed {
                if (question.wantsProbe()) localInfo.reachability().onRequestAnswered();
                Answer answer = Answer.read(in, reader);
                resolver.remember(answer);
                if (download != null) download.end();
                listener.onOutcome(new Report(plain, question, answer));
            }

            @Override
            public void onFailure() {
                if (download != null) download.end();
                listener.onOutcome(null);
            }
        });
    }

    /** A question, and the calls that make its answer whole. */
    private final class Exchange {
        private final Contact peer;
        private final Question question;
        private final ShortIds ids;
        /** If there are any, no other bucket matters. */
        private final Map<Integer, List<RouterInfo>> expected;

        private final Listener listener;
        private long answeredAt;
        private long overdueAt = Timers.NEVER;
        private boolean fetched;
        private boolean wantsAdditions = true;

        Exchange(Contact peer, Question question, Map<Integer, List<RouterInfo>> expected, Listener listener) {
            this.peer = peer.withoutZeroRttKey();
            this.question = question;
            this.ids = Objects.requireNonNull(question.ids());
            this.expected = expected;
            this.listener = listener;
        }

        Exchange withoutAdditions() {
            wantsAdditions = false;
            return this;
        }

        void start() {
            call(question, answer -> {
                if (!expected.isEmpty()) answer.ids().keySet().retainAll(expected.keySet());
                answeredAt = env.now();
                completing.add(this);
                complete(answer);
            });
        }

        boolean isOverdue() {
            return env.now() - peerRpc.ownDelayMillis() >= overdueAt;
        }

        private void complete(Answer answer) {
            if (!answer.ids().isEmpty()
                    && !fetched
                    && env.now() - answeredAt < Downloads.LONGEST_MILLIS
                    && downloads.await(question.firstBucket(), () -> complete(answer))) return;
            overdueAt = Math.min(overdueAt, env.now() + Downloads.DEADLINE_MILLIS);
            IdResolver.Result result = resolver.resolve(answer, ids, expected, wantsAdditions);
            if (result.unknown().isEmpty()) {
                finish(result.answer());
            } else if (!fetched && result.unknown().size() <= ShortIds.MAX_IN_QUESTION) {
                fetched = true;
                Question fetch = question.again(new ShortIds(ids.salt(), List.of(), result.unknown()));
                call(fetch.upToLastOf(answer.ids().keySet()), _ -> complete(answer));
            } else {
                call(
                        question.again(null),
                        whole -> finish(new Answer(whole.caughtUp(), whole.buckets(), answer.relays())));
            }
        }

        private void call(Question asked, Consumer<Answer> onAnswer) {
            send(peer, asked, report -> {
                if (report == null) finish(null);
                else onAnswer.accept(report.answer());
            });
        }

        private void finish(@Nullable Answer answer) {
            completing.remove(this);
            listener.onOutcome(answer == null ? null : new Report(peer, question, answer));
        }
    }
}
