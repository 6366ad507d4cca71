package org.hollowmere.lab.store;

import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.lab.faults.Log;
import org.hollowmere.lab.machine.Scheduler;
import org.hollowmere.lab.machine.SimMachine;
import org.hollowmere.store.SampleRecords;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.Quorum;
import org.hollowmere.store.group.Run;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Refusal;

/** The assertions of verify/models/seats.pml, on the code that ships. Times are the scheduler's. */
final class Judge {
    enum Rule {
        /** Unless there was a double fault, a read has every record that was confirmed before it began, or what replaces it. */
        COMPLETE,
        /** So would a read of any two machines that serve and match, at any moment. */
        QUORUM,
        /** After a double fault, a reader who lacks a confirmed record is told of a break, unless the group has split. */
        WARNED,
        /** Nobody is told of a break while hosts have been out one at a time. */
        NO_FALSE_BREAK,
        /** With no double fault and at most one empty disk, all seats serve again without a person. */
        REOPENS,
        /** In the end the honest hosts have the same records and chunks, and no warning. */
        CONVERGES,
        /** In the end no file of theirs has the text of a deleted record. */
        ERASED,
        /** In the end they have each confirmed record that a twin had when it let itself be switched off, even after a split. */
        HANDED_OVER,
        RUNS
    }

    /**
     * A write that was confirmed.
     *
     * @param honest whether two honest hosts did that
     */
    private record Confirmed(Entry entry, long offeredAt, long at, boolean honest) {}

    static final String SPLIT_TOLD = "records of a split group since which a read told of a break";
    static final String SPLIT_UNTOLD = "records of a split group since which a read told of no break";
    static final String SPLIT_LACKED = "records of a split group that a read lacked";
    static final String WITH_ARBITER = "pairs that were checked with an arbiter in them";
    static final String RETIRED_TWINS = "ousted twins that were switched off";

    private static final RecordId FLOOR = SampleRecords.floor(0).id();

    private final Log log;
    private final Scheduler scheduler;
    private final List<HostMachine> machines;
    private final List<Confirmed> confirmed = new ArrayList<>();
    private final List<Confirmed> confirmedInSplit = new ArrayList<>();
    private final List<Entry> onRetiredTwins = new ArrayList<>();
    private final Map<Run, HostMachine> runners = new LinkedHashMap<>();
    private final boolean excusesSplits;
    private long doubleFaultAt = -1;
    private long diskLostAt = -1;
    private boolean hadOverlap;
    private boolean hadWrongClock;

    Judge(Log log, Scheduler scheduler, List<HostMachine> machines, boolean excusesSplits) {
        this.excusesSplits = excusesSplits;
        this.log = log;
        this.scheduler = scheduler;
        this.machines = machines;
    }

    boolean hadDoubleFault() {
        return doubleFaultAt >= 0;
    }

    /** After a double fault, a machine that has not heard of its successor or twin can be part of a second group. */
    private boolean isSplit(Quorum quorum) {
        return excusesSplits
                && hadDoubleFault()
                && quorum.standings().entrySet().stream()
                        .map(each -> each.getValue().view().runOf(each.getKey()).orElseThrow())
                        .anyMatch(this::isSuperseded);
    }

    private boolean isSuperseded(Run run) {
        return runners.entrySet().stream()
                .anyMatch(other -> other.getValue().seat == run.seating().seat()
                        && !other.getValue().equals(runners.get(run))
                        && other.getKey().compareTo(run) > 0);
    }

    void onWrongClock() {
        hadWrongClock = true;
    }

    void onDiskLost() {
        diskLostAt = scheduler.now();
    }

    void onLossAccepted() {
        doubleFaultAt = scheduler.now();
    }

    void onRetired(HostMachine twin) {
        log.count(RETIRED_TWINS);
        Stream.concat(confirmed.stream(), confirmedInSplit.stream())
                .map(Confirmed::entry)
                .filter(entry -> has(twin.versions, entry))
                .forEach(onRetiredTwins::add);
    }

    void checkHandedOver(HostMachine holder) {
        for (Entry entry : onRetiredTwins) {
            log.check(
                    Rule.HANDED_OVER,
                    has(holder.versions, entry),
                    holder.machine.name(),
                    "lacks record " + entry.id().revealPrefix() + ", which a twin had");
        }
    }

    /** Before and after each step, and often in between. */
    void audit() {
        for (HostMachine each : machines) {
            if (each.serves()) each.old = each.blank = false;
            each.standing()
                    .filter(it -> it.state() != Standing.State.OUSTED && it.state() != Standing.State.STARTING)
                    .flatMap(it -> it.view().runOf(each.key.address()))
                    .ifPresent(run -> runners.put(run, each));
        }
        for (HostMachine a : machines) {
            for (HostMachine b : machines) {
                if (a.seat == b.seat) continue;
                if (isOld(a) && (isOld(b) || b.blank)) doubleFaultAt = scheduler.now();
                hadOverlap |= !a.serves() && !b.serves();
                if (a.seat < b.seat && a.isHonest() && b.isHonest()) checkPair(a, b);
            }
        }
    }

    void onWritten(List<Entry> entries, long offeredAt, Quorum took) {
        log.count("writes that ended " + took.assurance());
        audit();
        if (!took.assurance().isAtLeast(Assurance.CONFIRMED)) return;
        boolean honest = honestOf(took).assurance().isAtLeast(Assurance.CONFIRMED);
        List<Confirmed> all = isSplit(took) ? confirmedInSplit : confirmed;
        for (Entry entry : entries) all.add(new Confirmed(entry, offeredAt, scheduler.now(), honest));
    }

    void onRead(String who, long startedAt, Map<RecordId, Long> versions, Quorum quorum) {
        audit();
        log.count("reads that ended " + quorum.assurance());
        if (!quorum.assurance().isAtLeast(Assurance.CONFIRMED) || isSplit(quorum)) return;
        boolean isAll = quorum.assurance() == Assurance.ALL;
        if (!hadOverlap
                && !hasSpareMachines()
                && (isAll || honestOf(quorum).equals(quorum))
                && machines.stream().allMatch(HostMachine::isHonest)) {
            log.check(Rule.NO_FALSE_BREAK, quorum.lastBreak().isEmpty(), who, "is told of a break");
        }
        for (Confirmed each : confirmed) {
            // With a liar's receipt there may be one copy, which only a read of all three is sure to meet.
            boolean isOwed = each.honest || (isAll && diskLostAt < each.offeredAt && !hasSpareMachines());
            if (each.at < startedAt && isOwed) check(Rule.COMPLETE, who, each, has(versions, each.entry), quorum);
        }
        for (Confirmed each : confirmedInSplit) {
            if (each.at >= startedAt) continue;

            log.count(tellsOfBreakSince(each, quorum) ? SPLIT_TOLD : SPLIT_UNTOLD);
            if (!has(versions, each.entry)) log.count(SPLIT_LACKED);
        }
    }

    static boolean has(Map<RecordId, Long> versions, Entry entry) {
        boolean isBelowFloor =
                entry.floor().isEmpty() && entry.id().revealPrefix() <= versions.getOrDefault(FLOOR, -1L);
        return isBelowFloor || versions.getOrDefault(entry.id(), Holding.ABSENT) >= entry.version();
    }

    private void checkPair(HostMachine a, HostMachine b) {
        var standings = new LinkedHashMap<Address, Standing>();
        for (HostMachine each : List.of(a, b))
            each.servingClients().ifPresent(it -> standings.put(each.key.address(), it));
        var quorum = new Quorum(standings, Map.of());
        if (!quorum.assurance().isAtLeast(Assurance.CONFIRMED) || isSplit(quorum)) return;
        if (!a.serves() || !b.serves()) log.count(WITH_ARBITER);
        for (Confirmed each : confirmed) {
            if (each.honest)
                check(
                        Rule.QUORUM,
                        a.machine.name() + " with " + b.machine.name(),
                        each,
                        has(a.versions, each.entry) || has(b.versions, each.entry),
                        quorum);
        }
    }

    private void check(Rule rule, String who, Confirmed each, boolean has, Quorum quorum) {
        if (has || doubleFaultAt < each.offeredAt) {
            log.check(
                    rule,
                    has,
                    who,
                    "lacks record " + each.entry.id().revealPrefix() + " in version " + each.entry.version());
            return;
        }
        log.check(
                Rule.WARNED,
                tellsOfBreakSince(each, quorum),
                who,
                "lacks record " + each.entry.id().revealPrefix() + ", and knows of no break since");
    }

    private boolean tellsOfBreakSince(Confirmed each, Quorum quorum) {
        long earliest = hadWrongClock
                ? 1
                : SimMachine.trueTime(scheduler)
                        - Duration.ofNanos(scheduler.now() - each.offeredAt).toMillis()
                        - 1;
        return quorum.lastBreak().orElse(0) >= earliest;
    }

    private Quorum honestOf(Quorum quorum) {
        return quorum.without(host -> machines.stream()
                        .anyMatch(it -> !it.isHonest() && it.key.address().equals(host))
                ? Optional.of(Refusal.of(Refusal.Reason.FORGED))
                : Optional.empty());
    }

    /** Of two machines with one key, either may begin a run that the other's disk is old to. A liar can forget a replacement. */
    private boolean isOld(HostMachine machine) {
        boolean hasTwin = machines.stream()
                .anyMatch(other -> other != machine && other.key.address().equals(machine.key.address()));
        return machine.old || hasTwin || (!machine.isHonest() && hasSpareMachines());
    }

    private boolean hasSpareMachines() {
        return machines.stream().map(machine -> machine.seat).distinct().count() < machines.size();
    }
}
