package org.hollowmere.core.netdb.membership.trust;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.membership.Report;
import org.hollowmere.core.netdb.membership.self.LocalRouterInfo;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.time.ExpiringMap;

/**
 * The one place that decides what peers' answers change in the floodfill table. A hostile peer could surround a key with
 * invented floodfills (an eclipse attack), or give each router a unique router info and watch which one a destination
 * uses. So each decision is a count of {@link TableVotes}:
 *
 * <ul>
 * <li>At a start an entry needs two subnets, and counts towards roles once it leads by three.
 * <li>An unlisted router then drops what two of three witnesses lack.
 * <li>A later change needs three subnets of three. A floodfill, which must take newcomers, pings the entry instead.
 * </ul>
 */
public final class TableJudge {
    /** Besides the peer that first reported a change. */
    public static final int VERIFIERS = 2;

    public static final int WITNESSES = 3;

    static final int LEAD_TO_COUNT = 3;
    private static final int MAJORITY = 2;
    /** Further removals need a ping. Otherwise a few hostile peers, once drawn together, could choose the table. */
    private static final int ENTRIES_PER_UNPINGED_REMOVAL = 8;

    private static final int MAX_UNPINGED_REMOVALS = 256;
    private static final long UNPINGED_REMOVALS_OVER_MILLIS = 600_000;
    /** New entries are not pinged for this long. If a whole network starts at once, that would be too many pings. */
    private static final long STARTING_MILLIS = 60_000;

    private static final long TOGETHER_MILLIS = 25_000;

    /** How far the table is believed. */
    public enum Stage {
        EMPTY,
        /** Small, and taken from whoever answered, since the first routers of a network have no second subnet to ask. */
        PROVISIONAL,
        /** Every bucket is decided. An unlisted router still awaits its witnesses. */
        VOTED,
        /** Only now may hops be drawn. */
        AGREED
    }

    /** Changes to the table. */
    public record Claim(List<RouterInfo> added, List<RouterInfo> missing) {
        public boolean isEmpty() {
            return added.isEmpty() && missing.isEmpty();
        }

        private Claim filter(Predicate<RouterInfo> ofAdded, Predicate<RouterInfo> ofMissing) {
            return new Claim(
                    added.stream().filter(ofAdded).toList(),
                    missing.stream().filter(ofMissing).toList());
        }
    }

    private final Environment env;
    private final FloodfillTable table;
    private final FailureDetector failureDetector;
    private final LocalRouterInfo localInfo;
    private final ExpiringMap<RouterId, Boolean> unpingedRemovals;
    private final BitSet heardBuckets = new BitSet();
    /** The entries of the first table that have neither answered nor gained their lead. They may be invented. */
    private final Set<RouterInfo> hearsay = new LinkedHashSet<>();

    private final long startedAt;
    private TableVotes firstVotes;
    private Stage stage = Stage.EMPTY;

    public TableJudge(
            Environment env, FloodfillTable table, FailureDetector failureDetector, LocalRouterInfo localInfo) {
        this.env = env;
        this.table = table;
        this.failureDetector = failureDetector;
        this.localInfo = localInfo;
        unpingedRemovals = new ExpiringMap<>(env.timers(), UNPINGED_REMOVALS_OVER_MILLIS, MAX_UNPINGED_REMOVALS);
        startedAt = env.now();
        firstVotes = new TableVotes(table);
    }

    public Stage stage() {
        return stage;
    }

    /** Whether there is a table, if only a provisional one. That is enough to register and be promoted. */
    public boolean isCaughtUp() {
        return stage != Stage.EMPTY;
    }

    public boolean isVoting() {
        return stage.compareTo(Stage.VOTED) < 0;
    }

    /** Whether it must not count towards roles or the network's size. */
    public boolean isHearsay(RouterInfo floodfill) {
        return hearsay.contains(floodfill);
    }

    /** Whether two subnets have given the bucket alike, or three have given it. So one can neither add nor omit. */
    public boolean isDecided(int bucket) {
        Collection<Set<RouterInfo>> given = firstVotes.on(bucket).values();
        return given.size() > MAJORITY || new HashSet<>(given).size() < given.size();
    }

    /** How many more votes are sure to decide the bucket. */
    public int votesToDecide(int bucket) {
        return MAJORITY + 1 - firstVotes.on(bucket).size();
    }

    public boolean needsVote(long subnet, int bucket) {
        return !firstVotes.on(bucket).containsKey(subnet) && !isDecided(bucket);
    }

    /** What each subnet has named, while the vote is open. */
    public Collection<List<RouterInfo>> namedByEach() {
        var bySubnet = new LinkedHashMap<Long, List<RouterInfo>>();
        for (int bucket = 0; bucket < FloodfillTable.BUCKETS; bucket++) {
            for (var vote : firstVotes.on(bucket).entrySet())
                bySubnet.computeIfAbsent(vote.getKey(), _ -> new ArrayList<>()).addAll(vote.getValue());
        }
        return bySubnet.values();
    }

    /** Takes a part of the first table, while the vote is open. */
    public void onSlice(Report slice) {
        for (int i = 0, covered = slice.answer().bucketsCovered(slice.question()); i < covered; i++) {
            int bucket = slice.question().bucket(i);
            heardBuckets.set(bucket);
            if (!slice.answer().caughtUp() || isDecided(bucket)) continue;
            vote(firstVotes, slice, bucket);
            firstVotes.named(bucket).filter(this::hasMajority).forEach(this::takeAtStart);
        }
        if (IntStream.range(0, FloodfillTable.BUCKETS).allMatch(this::isDecided)) {
            enter(localInfo.isClient() ? Stage.VOTED : Stage.AGREED);
            // A floodfill keeps the others, since it would take any of them again for answering a ping.
            if (localInfo.isFloodfill()) return;
            table.all().stream().filter(held -> !hasMajority(held)).forEach(table::remove);
            firstVotes.named().filter(this::hasMajority).forEach(this::takeAtStart);
        } else if (!isCaughtUp()
                && heardBuckets.cardinality() == FloodfillTable.BUCKETS
                && firstVotes.named().count() < FloodfillTable.SMALL) {
            stage = Stage.PROVISIONAL;
            firstVotes.named().forEach(this::takeAtStart);
        }
    }

    /** Takes every answer, as a vote on what is still hearsay. Returns whether any no longer is. */
    public boolean settleHearsay(Report report) {
        if (!isVoting() && report.answer().caughtUp())
            hearsay.forEach(floodfill -> vote(firstVotes, report, table.bucket(floodfill)));
        boolean settled = hearsay.removeIf(floodfill -> table.isLarge()
                || !isHeld(floodfill)
                || floodfill.id().equals(report.peer().id())
                || firstVotes.lead(floodfill) >= LEAD_TO_COUNT);
        if (hearsay.isEmpty() && !isVoting()) firstVotes = new TableVotes(table);
        return settled;
    }

    /**
     * Agrees on an unlisted router's table, if enough witnesses have answered. Its introducers are known in advance, and
     * honest ones repeat what is announced to them. So one machine could otherwise give it a floodfill that nobody else uses.
     */
    public void onWitnesses(List<Report> witnesses) {
        TableVotes votes = count(witnesses);
        boolean unanimous = witnesses.size() >= MAJORITY && votes.held().noneMatch(held -> votes.lacking(held) == 1);
        if (!unanimous && witnesses.size() < Math.clamp(table.subnetCount(), 1, WITNESSES)) return;
        List<RouterInfo> unknown =
                votes.held().filter(held -> votes.lacking(held) >= MAJORITY).toList();
        env.sample(unknown, Math.ceilDiv(table.size(), ENTRIES_PER_UNPINGED_REMOVAL))
                .forEach(table::remove);
        enter(Stage.AGREED);
    }

    /** Anyone can dial us, so only a floodfill, or a router with too few peers for a quorum, takes a caller's word. */
    public void onAnnounced(RouterInfo caller) {
        failureDetector.onAlive(caller.id());
        if ((localInfo.isFloodfill() || table.subnetCount() <= VERIFIERS) && isWanted(caller)) learn(caller, true);
    }

    /** How an answer differs from our table. */
    public Claim claimOf(Report report) {
        TableVotes votes = count(List.of(report));
        return new Claim(
                votes.named().filter(named -> !isHeld(named)).toList(),
                votes.held()
                        .filter(held -> votes.lacking(held) > 0 && !isOurs(held))
                        .toList());
    }

    /** How far a claim puts the table behind. An update from a known floodfill does not suggest that others are missing. */
    public int sizeOf(Claim claim) {
        return claim.missing.size()
                + (int) claim.added.stream()
                        .filter(added -> !table.holds(added.contact()))
                        .count();
    }

    /** Acts on what needs no second opinion, and returns the rest. */
    public Claim hear(Claim claim) {
        if (!localInfo.isFloodfill()) return claim;
        apply(claim, isStarting());
        // Floodfills that learnt of two competitors in different orders converge on the majority's choice.
        Set<Long> contested = claim.added.stream()
                .filter(table::isContested)
                .map(table::position)
                .collect(Collectors.toSet());
        return claim.filter(table::isContested, held -> contested.contains(table.position(held)));
    }

    /** Applies the part of a claim that all these verifiers make too, and returns its {@linkplain #sizeOf size}. */
    public int decide(Claim claim, List<Report> verifiers, boolean anyAbsent) {
        TableVotes votes = count(verifiers);
        int heard = verifiers.size();
        // So small a table always supplies the same verifiers, and one of them must not have a veto.
        int toAdd = table.subnetCount() <= 1 + VERIFIERS ? Math.min(1, heard) : heard;
        Claim agreed = claim.filter(
                added -> votes.listing(added) >= toAdd, held -> votes.lacking(held) == heard && isHeld(held));
        int size = sizeOf(agreed);
        if (heard == VERIFIERS) {
            // A ping would not remove a router info that was issued to us alone, since its floodfill answers.
            agreed.missing.forEach(this::removeWithoutPing);
            // A starting router learnt of the incumbent from fewer peers, so three that agree overrule it.
            for (RouterInfo added : agreed.added) {
                if (votes.listing(added) == heard && (table.holds(added.contact()) || isStarting())) table.put(added);
            }
        }
        // In a table full of invented entries few verifiers answer, so a timeout must not count as agreement.
        apply(agreed, heard == VERIFIERS || !anyAbsent);
        return size;
    }

    /** A liar can delay its answers to the pings of an earlier stage until it suits. */
    private void enter(Stage next) {
        stage = next;
        if (!localInfo.isFloodfill()) failureDetector.cancelAdmissions();
    }

    /** Only of the buckets that differ from ours, since the others are votes for no change. */
    private TableVotes count(List<Report> reports) {
        var votes = new TableVotes(table);
        for (Report report : reports) report.answer().buckets().keySet().forEach(bucket -> vote(votes, report, bucket));
        return votes;
    }

    private void vote(TableVotes votes, Report report, int bucket) {
        List<RouterInfo> given = report.bucket(bucket, table);
        if (given == null) return;
        Stream<RouterInfo> named = given.stream().filter(each -> table.bucket(each) == bucket && isWanted(each));
        // A peer that is still syncing denies nothing.
        Stream<RouterInfo> undenied = report.answer().caughtUp() ? Stream.empty() : table.inBucket(bucket).stream();
        votes.add(report.peer(), bucket, Stream.concat(named, undenied).toList());
    }

    private boolean hasMajority(RouterInfo floodfill) {
        return firstVotes.listing(floodfill) >= MAJORITY;
    }

    private void takeAtStart(RouterInfo floodfill) {
        if (isHeld(floodfill) || !isWanted(floodfill)) return;
        hearsay.add(floodfill);
        learn(floodfill, true);
    }

    private void apply(Claim claim, boolean trusted) {
        var back = new ArrayList<RouterInfo>();
        for (RouterInfo added : claim.added) {
            if (!trusted && failureDetector.isBack(added)) back.add(added);
            else learn(added, trusted);
        }
        if (!back.isEmpty()) failureDetector.admitBySample(env.sample(back, back.size()));
        failureDetector.check(env.sample(claim.missing, claim.missing.size()), FailureDetector.Cause.REPORT);
    }

    private void removeWithoutPing(RouterInfo floodfill) {
        if (unpingedRemovals.isFull() || unpingedRemovals.size() >= table.subnetCount() / ENTRIES_PER_UNPINGED_REMOVAL)
            return;
        unpingedRemovals.put(floodfill.id(), true);
        failureDetector.declareDead(floodfill);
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
            if (!isOurs(incumbent)) failureDetector.check(List.of(incumbent), FailureDetector.Cause.ROUTINE);
        }
    }

    /**
     * When a network starts, routers learn of competitors in every order and no majority forms, so a fixed tie-break
     * decides. It does not apply to an incumbent with an older router info.
     */
    private boolean arrivedTogether(RouterInfo incumbent) {
        return isStarting() && (!incumbent.isDated() || env.time().now() - incumbent.issuedAt() < TOGETHER_MILLIS);
    }

    private boolean isWanted(RouterInfo routerInfo) {
        return routerInfo.isFloodfill()
                && localInfo.canUse(routerInfo.contact())
                && !failureDetector.justDied(routerInfo);
    }

    private boolean isHeld(RouterInfo routerInfo) {
        return routerInfo.equals(table.at(table.position(routerInfo)));
    }

    private boolean isOurs(RouterInfo routerInfo) {
        return routerInfo.id().equals(localInfo.id());
    }

    private boolean isStarting() {
        return env.now() - startedAt < STARTING_MILLIS;
    }
}
