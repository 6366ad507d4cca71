package org.hollowmere.core.netdb.membership;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.netdb.record.NetDbFrame;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;

/**
 * Decides what a peer's answer may change in the floodfill table. A hostile peer could surround a key with invented
 * floodfills (an eclipse attack), or give each router a unique router info and watch which one a destination uses. So a
 * floodfill pings each new entry, and any other router does a quorum read: it changes only what three subnets agree on.
 */
final class GossipVerifier {
    private static final int VERIFIERS = 2;

    /** After this many verifiers have failed to answer, the disputed entries are pinged instead. */
    private static final int MAX_ABSENT = 5;

    /** Further removals need a ping. Otherwise three hostile peers, once drawn together, could empty the table. */
    private static final double UNPINGED_REMOVALS_SHARE = 1 / 8.0;

    private static final int MAX_UNPINGED_REMOVALS = 256;
    private static final long UNPINGED_REMOVALS_OVER_MILLIS = 600_000;

    /**
     * New entries are not pinged for this long after a start. If a whole network starts at once, that would be too many
     * pings.
     */
    private static final long STARTING_MILLIS = 60_000;

    private static final long TOGETHER_MILLIS = 25_000;

    /** How one answer differs from our table. */
    private record Difference(List<RouterInfo> added, List<RouterInfo> missing) {
        int size() {
            return added.size() + missing.size();
        }

        Difference sharedWith(Difference other) {
            return new Difference(
                    added.stream().filter(Set.copyOf(other.added)::contains).toList(),
                    missing.stream().filter(Set.copyOf(other.missing)::contains).toList());
        }
    }

    private final Environment env;
    private final PeerRpc peerRpc;
    private final FloodfillTable table;
    private final KnownPeers peers;
    private final FailureDetector failureDetector;
    private final LocalRouterInfo localInfo;
    private final MembershipSync.RouterInfoReader routerInfoReader;
    private final ExpiringMap<RouterId, Boolean> unpingedRemovals;
    private final long startedAt;
    private long cancelledAt = Long.MIN_VALUE;

    GossipVerifier(
            Environment env,
            PeerRpc peerRpc,
            FloodfillTable table,
            KnownPeers peers,
            FailureDetector failureDetector,
            LocalRouterInfo localInfo,
            MembershipSync.RouterInfoReader routerInfoReader) {
        this.env = env;
        this.peerRpc = peerRpc;
        this.table = table;
        this.peers = peers;
        this.failureDetector = failureDetector;
        this.localInfo = localInfo;
        this.routerInfoReader = routerInfoReader;
        this.unpingedRemovals = new ExpiringMap<>(env.timers(), UNPINGED_REMOVALS_OVER_MILLIS, MAX_UNPINGED_REMOVALS);
        this.startedAt = env.now();
    }

    /**
     * Handles a router info that its owner sent. Anyone can dial us, so only a floodfill, or a router with too few
     * peers for a quorum, accepts it.
     */
    void onAnnounced(RouterInfo routerInfo) {
        failureDetector.onAlive(routerInfo.id());
        if ((localInfo.isFloodfill() || table.subnetCount() <= VERIFIERS) && isWanted(routerInfo))
            learn(routerInfo, true);
    }

    /** For the initial sync, which counts votes itself. */
    void accept(RouterInfo floodfill) {
        if (isWanted(floodfill) && !floodfill.equals(table.at(table.position(floodfill)))) learn(floodfill, true);
    }

    /** Abandons the pings and verifications that are under way. A liar can delay their answers until it suits. */
    void cancelPending() {
        cancelledAt = env.now();
        failureDetector.cancelAdmissions();
    }

    /** The floodfills in one bucket of an answer that belong there, and that this router can use. */
    List<RouterInfo> wantedIn(MembershipSync.Answer answer, int bucket) {
        return answer.buckets().getOrDefault(bucket, List.of()).stream()
                .filter(named -> FloodfillTable.bucket(table.position(named)) == bucket && isWanted(named))
                .toList();
    }

    /**
     * Verifies what a router outside the table says with these witnesses. Liars who have become the whole table would
     * deny every floodfill that it lacks.
     */
    void verifyAgainst(
            List<Contact> witnesses,
            Contact informant,
            MembershipSync.Question question,
            MembershipSync.Answer answer) {
        var additions = new Difference(compare(question, answer).added, List.of());
        if (additions.size() == 0) return;
        var verification = new Verification(informant, question, additions, () -> witnesses, _ -> {});
        // Silent floodfills suggest that the table is dead. Silent witnesses are usual, and show nothing.
        verification.needsAnswer = true;
        verification.askVerifiers();
    }

    /** {@code whenDone} receives, possibly later, the number of router infos by which the table was behind. */
    void verify(
            Contact informant, MembershipSync.Question question, MembershipSync.Answer answer, IntConsumer whenDone) {
        Difference difference = compare(question, answer);
        if (localInfo.isFloodfill() || difference.size() == 0) {
            int news = unknownRoutersIn(difference);
            apply(difference, isStarting());
            Difference contested = contestedPart(difference);
            // Floodfills that learnt of two competitors in different orders converge on the majority's choice.
            if (contested.size() > 0)
                new Verification(informant, question, contested, this::anyFloodfills, _ -> {}).askVerifiers();
            whenDone.accept(news - contested.added.size());
        } else {
            new Verification(informant, question, difference, this::anyFloodfills, whenDone).askVerifiers();
        }
    }

    private List<Contact> anyFloodfills() {
        int count = 2 + VERIFIERS + MAX_ABSENT;
        if (localInfo.isClient()) return peers.witnesses(count);
        return table.any(count, env).stream().map(RouterInfo::contact).toList();
    }

    /** Excludes updates from known floodfills, which do not indicate that others are missing. */
    private int unknownRoutersIn(Difference difference) {
        int unknown = 0;
        for (RouterInfo routerInfo : difference.added) {
            RouterInfo held = table.at(table.position(routerInfo));
            if (held == null || !held.id().equals(routerInfo.id())) unknown++;
        }
        return unknown;
    }

    private Difference compare(MembershipSync.Question question, MembershipSync.Answer answer) {
        var difference = new Difference(new ArrayList<>(), new ArrayList<>());
        answer.buckets().forEach((bucket, routerInfos) -> {
            if (!question.covers(bucket)) return;
            for (RouterInfo routerInfo : wantedIn(answer, bucket)) {
                if (!routerInfo.equals(table.at(table.position(routerInfo)))) difference.added.add(routerInfo);
            }
            for (RouterInfo known : table.inBucket(bucket)) {
                if (answer.caughtUp()
                        && routerInfos.stream()
                                .noneMatch(routerInfo -> routerInfo.id().equals(known.id()))
                        && !known.id().equals(localInfo.id())) {
                    difference.missing.add(known);
                }
            }
        });
        return difference;
    }

    private Difference contestedPart(Difference difference) {
        List<RouterInfo> competitors =
                difference.added.stream().filter(table::isContested).toList();
        Set<Long> positions = competitors.stream().map(table::position).collect(Collectors.toSet());
        return new Difference(
                competitors,
                difference.missing.stream()
                        .filter(routerInfo -> positions.contains(table.position(routerInfo)))
                        .toList());
    }

    private boolean isWanted(RouterInfo routerInfo) {
        return routerInfo.isFloodfill()
                && localInfo.canUse(routerInfo.contact())
                && !failureDetector.justDied(routerInfo);
    }

    private void apply(Difference difference, boolean trusted) {
        for (RouterInfo routerInfo : difference.added) learn(routerInfo, trusted);
        failureDetector.check(env.sample(difference.missing, difference.missing.size()), FailureDetector.Cause.REPORT);
    }

    private void removeWithoutPing(RouterInfo routerInfo) {
        if (unpingedRemovals.isFull() || unpingedRemovals.size() + 1 > table.subnetCount() * UNPINGED_REMOVALS_SHARE)
            return;
        unpingedRemovals.put(routerInfo.id(), true);
        failureDetector.declareDead(routerInfo);
    }

    private void learn(RouterInfo routerInfo, boolean trusted) {
        RouterInfo incumbent = table.at(table.position(routerInfo));
        if (incumbent == null) {
            if (trusted) table.put(routerInfo);
            else failureDetector.admitIfAlive(routerInfo);
        } else if (incumbent.id().equals(routerInfo.id())) {
            if (routerInfo.issuedAt() > incumbent.issuedAt()) table.put(routerInfo);
        } else if (trusted && arrivedTogether(incumbent) && routerInfo.winsTieWith(incumbent, 0)) {
            table.put(routerInfo);
        } else {
            // A live incumbent keeps its position, since an attacker could generate keys until it won any tie-break.
            if (routerInfo.maySucceed(incumbent)) failureDetector.admitIfAlive(routerInfo);
            if (!incumbent.id().equals(localInfo.id()))
                failureDetector.check(List.of(incumbent), FailureDetector.Cause.ROUTINE);
        }
    }

    /**
     * When a network starts, routers learn of competitors in every order and no majority forms, so a fixed tie-break
     * decides. It does not apply to an incumbent with an older router info.
     */
    private boolean arrivedTogether(RouterInfo incumbent) {
        return isStarting() && (!incumbent.isDated() || env.time().now() - incumbent.issuedAt() < TOGETHER_MILLIS);
    }

    private boolean isStarting() {
        return env.now() - startedAt < STARTING_MILLIS;
    }

    /** Repeats a question to routers in other subnets, and applies only what all of them report. */
    private final class Verification implements PeerRpc.Caller {
        private final MembershipSync.Question question;
        private final IntConsumer whenDone;
        private final Set<Long> asked = new HashSet<>();
        private final Supplier<List<Contact>> verifiers;
        private final Difference claimed;
        /** The additions that at least one verifier reports too. */
        private final Set<RouterInfo> seconded = new LinkedHashSet<>();

        private final long begunAt = env.now();

        private boolean needsAnswer;
        private Difference agreed;
        private int behindBy;
        private int awaited;
        private int heard;
        private int absent;

        Verification(
                Contact informant,
                MembershipSync.Question question,
                Difference claimed,
                Supplier<List<Contact>> verifiers,
                IntConsumer whenDone) {
            this.question = question.forVerifier();
            this.whenDone = whenDone;
            this.verifiers = verifiers;
            this.claimed = claimed;
            this.agreed = claimed;
            this.behindBy = unknownRoutersIn(claimed) + claimed.missing.size();
            asked.add(table.subnet(informant.endpoint()));
        }

        void askVerifiers() {
            for (Contact verifier : verifiers.get()) {
                if (heard + awaited == VERIFIERS
                        || absent >= MAX_ABSENT
                        || !asked.add(table.subnet(verifier.endpoint()))) continue;
                awaited++;
                peerRpc.call(verifier.withoutZeroRttKey(), NetDbFrame.SYNC, question.toBytes(), this);
            }
            if (awaited == 0) conclude();
        }

        @Override
        public void onAnswer(WireReader in) throws Malformed {
            Difference seen = compare(question, MembershipSync.Answer.read(in, routerInfoReader));
            agreed = agreed.sharedWith(seen);
            seconded.addAll(claimed.sharedWith(seen).added);
            behindBy = Math.min(behindBy, seen.size());
            heard++;
            if (--awaited == 0) conclude();
        }

        @Override
        public void onFailure() {
            awaited--;
            absent++;
            askVerifiers();
        }

        private void conclude() {
            if (begunAt <= cancelledAt || (needsAnswer && heard == 0)) return;
            if (heard == VERIFIERS) {
                // A ping would not remove a router info that was issued to us alone, since its floodfill answers.
                agreed.missing.forEach(GossipVerifier.this::removeWithoutPing);
                // A starting router learnt of the incumbent from one peer, so three that agree overrule it.
                for (RouterInfo routerInfo : agreed.added) {
                    RouterInfo held = table.at(table.position(routerInfo));
                    if (held != null && (held.id().equals(routerInfo.id()) || isStarting())) table.put(routerInfo);
                }
            }
            // So small a table always supplies the same verifiers, and one of them must not have a veto.
            if (table.subnetCount() <= 1 + VERIFIERS)
                agreed = new Difference(List.copyOf(seconded.isEmpty() ? agreed.added : seconded), agreed.missing);
            // In a table full of invented entries few verifiers answer, so a timeout must not count as agreement.
            apply(agreed, heard == VERIFIERS || absent == 0);
            whenDone.accept(behindBy);
        }
    }
}
