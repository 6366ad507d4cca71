package org.hollowmere.mail.hosts;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.mail.box.FactFormat;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.box.Turns;
import org.hollowmere.mail.facts.Fact;
import org.hollowmere.mail.facts.FactStore;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.hosts.MailFormat.RecordType;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.Found;
import org.hollowmere.store.client.Quorum;
import org.hollowmere.store.client.Receipts;
import org.hollowmere.store.group.View;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.protocol.Standing;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Listed;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.record.Selection;
import org.hollowmere.store.record.Tag;

/** A mailbox's facts and its ballot at its hosts, for one run. It does what {@link FactStore} says of them. */
final class HostedFacts {
    static final long ACKS_BEHIND_SECONDS = Duration.ofDays(8).toSeconds();

    /** A reader begins by listing all facts, so these share records. Each version adds to the last. */
    private static final Set<Section> EXTENSIBLE = Set.of(Section.ACKS, Section.DONE);

    private static final int SHARED_BYTES = 1 << 10;

    /** A record is extended for so long. It is dated at the end of that, so no floor passes one of its facts early. */
    private static final long SHARED_SECONDS = 3600;

    /** Of a run's random number, below the ballot in a claim's version. */
    private static final int CLAIM_BITS = 24;

    final LabelCompaction labels;

    private final HostedRecords records;
    private final HostCalls hosts;
    private final Runnable onMoveEnded;
    private final Recent known = new Recent();
    private final Selection selection;
    private final LogReader log;
    private final HostedUpgrade upgrade;
    private final long writer = Platform.current().random().nextLong();
    private final AtomicLong count = new AtomicLong();
    private final AtomicLong restoredAt = new AtomicLong();
    private final AtomicLong upgradeBegan = new AtomicLong();
    private final AtomicLong listedBallot = new AtomicLong();

    /** How many labels were erased between their listing and their fetching. */
    private final AtomicLong vanishedLabels = new AtomicLong();

    private final Turns starting = new Turns();
    private final Turns taking = new Turns();

    /** The facts of each move that is not known to have ended. The hosts' quota bounds them. */
    private final Map<Position, List<Fact>> hidden = new HashMap<>();

    /** The last confirmed record of such a section, unless a write has taken it. */
    private final Map<Section, Item> extensible = new ConcurrentHashMap<>();

    private final Set<Position> marks = ConcurrentHashMap.newKeySet();

    /** The moves whose facts have all been given. */
    private volatile Set<Position> endedMoves = Set.of();

    private volatile boolean hasStarted;

    /** Whether all three hosts' old records are facts. Until then a listing of all three may lack a skip. */
    private volatile boolean isUpgraded;

    HostedFacts(HostedRecords records, Runnable onMoveEnded, HostedUpgrade upgrade) {
        this.upgrade = upgrade;
        this.records = records;
        this.onMoveEnded = onMoveEnded;
        hosts = records.hosts;
        labels = new LabelCompaction(records);
        selection = Selection.of(
                List.of(RecordType.SEALED.ordinal(), RecordType.FLOOR.ordinal()),
                Stream.concat(FactFormat.SECTIONS.stream(), Stream.of(Section.MARKS))
                        .map(records.sealer::box)
                        .toList());
        // Hosts are not asked for the labels' tombstones, but may give one for a label that they have listed.
        Selection withErasedLabels = Selection.of(
                Stream.concat(selection.kinds().stream(), Stream.of(RecordType.TOMBSTONE.ordinal()))
                        .toList(),
                Stream.concat(selection.boxes().stream(), Stream.of(records.sealer.boxOfTombstones(Section.LABELS)))
                        .toList());
        log = new LogReader(hosts, withErasedLabels, HostCalls.NO_CREDENTIAL, this::isNews);
    }

    /** Those in which another router's work would show: its acks, and its moves. */
    List<Tag> telltaleBoxes() {
        return List.of(records.sealer.box(Section.ACKS), records.sealer.box(Section.MARKS));
    }

    /** Whether this run has neither listed nor written that record. */
    boolean isNews(Listed fact) {
        return !known.has(fact.id(), fact.version());
    }

    /** Whether readers must not be given the letter there yet. */
    boolean hides(Position letter) {
        return letter.isMoved() && !endedMoves.contains(letter.withNumber(0));
    }

    /** When a file that may have been a copy last moved here, or 0. */
    long restoredAt() {
        return restoredAt.get();
    }

    long listedBallot() {
        return listedBallot.get();
    }

    /** Returns whether it has heard all that any host has. */
    boolean listAll(boolean ofAll, FactStore.Sink sink) throws StorageFailure {
        boolean wasUpgraded = isUpgraded;
        Quorum heard = list(ofAll, sink);
        if (wasUpgraded) return hasEverySeat(heard);
        if (!ofAll || heard.assurance() != Assurance.ALL) return false;
        try (var _ = starting.take()) {
            if (!isUpgraded) upgrade(false, sink);
        }
        return isUpgraded && listAll(true, sink);
    }

    /**
     * Of a confirmed listing. The third host need not have caught up, since it could copy only what the others have listed. It may be
     * waiting for the room that a sweep frees. It must have its seat by every host's word.
     */
    private static boolean hasEverySeat(Quorum heard) {
        View newest = heard.standings().values().stream()
                .map(Standing::view)
                .reduce(View::merge)
                .orElseThrow();
        return newest.runs().stream().allMatch(run -> {
            Standing holder = heard.standings().get(run.host());
            return holder != null && holder.view().runs().contains(run);
        });
    }

    /** Returns the hosts that it has heard to the end. */
    private Quorum list(boolean ofAll, FactStore.Sink sink) throws StorageFailure {
        if (!hasStarted) {
            try (var _ = starting.take()) {
                if (!hasStarted) {
                    Quorum heard = start(sink);
                    hasStarted = true;
                    if (!ofAll) return heard;
                }
            }
        }
        return read(ofAll, sink);
    }

    /** A host that lists before it has the ballot may yet take a lower one's picks, so its listing does not count. */
    long prepare(long ballot, FactStore.Sink sink) throws StorageFailure {
        List<Entry> bid = List.of(
                claim(MailFormat.RISING_CLAIM, ballot, writer),
                claim(MailFormat.FALLING_CLAIM, ballot, ~writer),
                ballotRecord(ballot));
        for (boolean ofAll = false; ; ofAll = true) {
            Receipts receipts = ofAll ? hosts.writeToAll(bid) : hosts.write(bid);
            long highest = highestBallot(ballot, receipts, bid, bid.size());
            Set<Address> promised = receipts.took(bid).standings().keySet();
            Quorum both = list(ofAll, sink)
                    .without(host ->
                            Optional.of(Refusal.of(Refusal.Reason.UNREACHABLE)).filter(_ -> !promised.contains(host)));
            if (highest > ballot || both.assurance().isAtLeast(Assurance.CONFIRMED)) return highest;
            if (ofAll) throw HostCalls.failure(both.whyNot().reason());
        }
    }

    long write(List<Fact> facts) throws StorageFailure {
        long now = hosts.networkTime() / 1000;
        long ballot = 0;
        var items = new ArrayList<Item>();
        for (Fact fact : facts) {
            if (fact instanceof Fact.Pick pick) ballot = Math.max(ballot, pick.ballot());
            items.add(extended(toItem(fact, now), now));
        }
        List<Entry> entries = items.stream().map(records.sealer::seal).toList();
        long highest = ballot;
        if (ballot > 0) {
            for (List<Entry> some : HostedRecords.batches(entries))
                highest = Math.max(highest, writeUnder(ballot, some));
        } else {
            Set<RecordId> erased = records.put(entries);
            // Another router has deleted the mailbox, and so the record that was to be extended.
            if (items.stream().anyMatch(it -> isExtension(it) && erased.contains(records.sealer.id(it.name()))))
                records.put(facts.stream().map(it -> seal(it, now)).toList());
            if (!erased.isEmpty()) return 0;
        }
        entries.forEach(it -> known.add(it.id(), it.version()));
        onWritten(facts);
        for (Item item : items)
            if (EXTENSIBLE.contains(item.name().section()))
                extensible.put(item.name().section(), item);
        return highest;
    }

    /** They are on two hosts. */
    void onWritten(List<? extends Fact> facts) {
        for (Fact fact : facts)
            if (fact instanceof Fact.Label label)
                labels.onStored(toItem(label, 0).name(), label);
    }

    Entry seal(Fact fact, long seconds) {
        return records.sealer.seal(toItem(fact, seconds));
    }

    private Item toItem(Fact fact, long now) {
        return FactFormat.toItem(fact, () -> new Position(now + SHARED_SECONDS, writer, count.incrementAndGet()));
    }

    private static boolean isExtension(Item item) {
        return EXTENSIBLE.contains(item.name().section()) && item.version() > 0;
    }

    /** A write that fails does not give the record back, so no later one carries its facts, or has its version. */
    private Item extended(Item fact, long now) {
        Item last = extensible.remove(fact.name().section());
        boolean fits = last != null
                && now <= last.name().position().began()
                && last.body().length + fact.body().length <= SHARED_BYTES;
        return last != null && fits ? FactFormat.join(last, fact) : fact;
    }

    private Quorum start(FactStore.Sink sink) throws StorageFailure {
        Quorum heard = read(false, sink);
        isUpgraded = marks.contains(Marks.UPGRADED.position());
        if (isUpgraded || marks.contains(Marks.UPGRADED_AT_TWO.position())) return heard;
        upgrade(true, sink);
        return read(false, sink);
    }

    private void upgrade(boolean isFirst, FactStore.Sink sink) throws StorageFailure {
        OptionalLong began =
                upgradeBegan.get() == 0 ? OptionalLong.empty() : OptionalLong.of(Marks.countdownTo(upgradeBegan.get()));
        isUpgraded = marks.contains(Marks.UPGRADED.position())
                || upgrade.run(isFirst, began, () -> records.has(Marks.UPGRADED), sink);
    }

    /**
     * A move's facts were confirmed before its mark was written, so a listing that begins after the mark was met has them all. So it is
     * with a joined record, and the tombstones of its labels.
     */
    private Quorum read(boolean ofAll, FactStore.Sink sink) throws StorageFailure {
        while (true) {
            Set<Position> moves = moves();
            long vanished = vanishedLabels.get();
            Quorum heard = log.read(
                            host -> hasStarted || log.hasRead(host) ? selection : selection.inlined(),
                            ofAll,
                            page -> take(page.found(), sink))
                    .orElseThrow();
            if (!moves.equals(moves()) || vanished != vanishedLabels.get()) continue;
            if (!endedMoves.containsAll(moves)) {
                endedMoves = moves;
                onMoveEnded.run();
            }
            return heard;
        }
    }

    private Set<Position> moves() {
        return marks.stream().filter(Position::isMoved).collect(Collectors.toSet());
    }

    private boolean take(List<Found> page, FactStore.Sink sink) throws StorageFailure {
        try (var _ = taking.take()) {
            for (Found found : page) {
                Entry entry = found.entry();
                if (known.has(entry.id(), entry.version())) continue;
                if (entry.kind() == RecordType.SEALED.ordinal()) take(records.open(entry), sink);
                else if (entry.floor().isPresent()
                        && entry.version() > 0
                        && MailFormat.sectionOf(entry) == Section.ACKS)
                    sink.take(new Fact.Floor(entry.version() + ACKS_BEHIND_SECONDS));
                else if (entry.isTombstone()) vanishedLabels.incrementAndGet();
                known.add(entry.id(), entry.version());
            }
        }
        return true;
    }

    private void take(Item item, FactStore.Sink sink) throws StorageFailure {
        Position at = item.name().position();
        if (item.name().section() == Section.MARKS) {
            if (item.name().equals(Marks.RESTORED)) restoredAt.accumulateAndGet(item.version(), Math::max);
            if (item.name().equals(Marks.UPGRADE_BEGAN)) upgradeBegan.accumulateAndGet(item.version(), Math::max);
            if (item.name().equals(MailFormat.BALLOT)) listedBallot.accumulateAndGet(item.version(), Math::max);
            for (Fact fact : hidden.getOrDefault(at, List.of())) sink.take(fact);
            hidden.remove(at);
            marks.add(at);
            return;
        }
        if (FactFormat.isOfJoinedLabels(item)) {
            labels.onJoinedRecord();
            for (Fact.Label label : FactFormat.joinedLabels(item)) sink.take(label);
            return;
        }
        Position move = at.withNumber(0);
        boolean isHidden = at.isMoved() && !marks.contains(move);
        // The mark comes last in a log, and a move's facts should not all wait in memory for that.
        if (isHidden && !hidden.containsKey(move) && records.has(Marks.endOfMove(move))) marks.add(move);
        Fact fact = FactFormat.of(item);
        if (isHidden && !marks.contains(move)) {
            hidden.computeIfAbsent(move, _ -> new ArrayList<>()).add(fact);
            return;
        }
        sink.take(fact);
        if (fact instanceof Fact.Label label) labels.onStored(item.name(), label);
    }

    private long writeUnder(long ballot, List<Entry> facts) throws StorageFailure {
        var entries = new ArrayList<>(facts);
        entries.add(ballotRecord(ballot));
        return highestBallot(ballot, hosts.write(entries), entries, 1);
    }

    private Entry ballotRecord(long ballot) {
        return records.sealer.seal(new Item(MailFormat.BALLOT, ballot, new byte[0]));
    }

    private Entry claim(Name name, long ballot, long rank) {
        Entry claim = records.sealer.seal(
                new Item(name, ballot << CLAIM_BITS | rank >>> (Long.SIZE - CLAIM_BITS), new byte[0]));
        known.add(claim.id(), claim.version());
        return claim;
    }

    /**
     * A host that says that it has a higher version must show it, or the third host is asked.
     *
     * @param contested so many records at the end must not be outranked. The last is the ballot, and any others are claims.
     */
    private long highestBallot(long ballot, Receipts receipts, List<Entry> written, int contested)
            throws StorageFailure {
        hosts.confirm(receipts.took(written));
        if (withoutHigher(receipts, written, contested).assurance().isAtLeast(Assurance.CONFIRMED)) return ballot;
        for (int i = written.size() - 1; i >= written.size() - contested; i--) {
            long own = written.get(i).version();
            if (receipts.where(i, it -> it.version() > own).standings().isEmpty()) continue;

            long shown =
                    hosts.getHighest(written.get(i).id()).map(Entry::version).orElse(own);
            if (shown > own) return i == written.size() - 1 ? shown : ballot + 1;
        }
        hosts.confirm(withoutHigher(hosts.writeToAll(written), written, contested));
        return ballot;
    }

    private static Quorum withoutHigher(Receipts receipts, List<Entry> written, int contested) {
        Quorum hosts = receipts.took(written);
        for (int i = written.size() - contested; i < written.size(); i++) {
            long own = written.get(i).version();
            hosts = new Receipts(hosts, receipts.holdings()).where(i, it -> it.version() == own);
        }
        return hosts;
    }
}
