package org.hollowmere.mail.hosts;

import static org.hollowmere.mail.hosts.MailFormat.KEPT;
import static org.hollowmere.mail.hosts.MailFormat.VOID;

import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.stream.Receipt;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.mail.box.Background;
import org.hollowmere.mail.box.Continuity;
import org.hollowmere.mail.box.Election;
import org.hollowmere.mail.box.LogRecovery;
import org.hollowmere.mail.box.Move;
import org.hollowmere.mail.box.Storage;
import org.hollowmere.mail.box.Turns;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.hollowmere.mail.facts.StorageFailure.Kind;
import org.hollowmere.mail.hosts.MailFormat.RecordType;
import org.hollowmere.node.Deadline;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.Found;
import org.hollowmere.store.client.Index;
import org.hollowmere.store.client.Quorum;
import org.hollowmere.store.client.Receipts;
import org.hollowmere.store.client.Slice;
import org.hollowmere.store.group.Seating;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.rpc.RpcTransport;
import org.jspecify.annotations.Nullable;

/** A mailbox's records, sealed, on a group of hosts. Nothing counts until two hosts that serve have said so. */
public final class HostedStorage implements Move.Hosts, LogRecovery.Hosts, Election.Hosts {
    private static final List<Section> SECTIONS = List.of(Section.NOTES, Section.KEYS, Section.PARCELS, Section.OWN);

    /** Its version is when a restored file last moved here. It comes with the notes, and no floor reaches it. */
    private static final Name RESTORED = new Name(Section.NOTES, new Position(0xffff_ffffL, 0, 1));

    @FunctionalInterface
    private interface Scanner {
        Slice scan(Optional<RecordId> after) throws StorageFailure;
    }

    private final HostCalls hosts;
    private final HostedDrop drop;
    private final Map<Section, SectionCache> caches = new EnumMap<>(Section.class);
    private final Runnable hangUp;
    private final MailFormat.Sealer sealer;
    private final long quotaBytes;
    private final AtomicLong newestEpoch = new AtomicLong();
    private final AtomicLong restoredAt = new AtomicLong();
    private final AtomicLong beforeListing = new AtomicLong();

    /** The hosts that have answered for each page of keys since a ballot was last written. */
    private final Set<Set<Address>> listersOfKeys = ConcurrentHashMap.newKeySet();

    private final Turns findingEpoch = new Turns();
    private volatile boolean hasFoundNewestEpoch;
    private volatile @Nullable Item closing;
    private volatile long closingFetchedAt;

    /** Mail of twice this length was refused while a host was silent, and so had to be made void. */
    private volatile long doubtfulBytes = Long.MAX_VALUE;

    /**
     * It calls nobody yet.
     *
     * @param cacheRoom the bytes of memory that it may take, which it shares with others
     * @param onAnswered is told before anything is first confirmed, and again whenever a host has been replaced
     */
    public HostedStorage(
            RpcTransport network,
            Runnable hangUp,
            Seed keys,
            Token token,
            AtomicLong cacheRoom,
            Consumer<Token> onAnswered) {
        hosts = new HostCalls(network, token, onAnswered);
        drop = new HostedDrop(hosts, network.address(), keys, token);
        for (Section section : Section.values()) caches.put(section, new SectionCache(cacheRoom));
        this.hangUp = hangUp;
        sealer = new MailFormat.Sealer(keys, token);
        quotaBytes = token.quotaBytes();
    }

    @Override
    public void requireRoomFor(long parcels, long bytes) throws StorageFailure {
        long charge = bytes + parcels * (MailFormat.SEALING_BYTES + MailFormat.HEADER_BYTES + MailFormat.ROW_BYTES);
        if (charge > quotaBytes) throw HostCalls.failure(Refusal.Reason.QUOTA);
        var name = new Name(
                Section.MOVED, new Position(1, Platform.current().random().nextLong(), 1));
        put(List.of(sealer.seal(new Item(name, charge, new byte[0]))));
    }

    /** As {@link Move#copy}. */
    public void copyFrom(Storage other) throws StorageFailure {
        try {
            Move.copy(other, this);
        } finally {
            forgetWhatIsKnown();
        }
    }

    @Override
    public long floor(Section section) throws StorageFailure {
        RecordId end = sealer.id(new Name(section, RESTORED.position()));
        return hosts.peek(sealer.box(section), HostCalls.NO_CREDENTIAL, Optional.of(end))
                .floor()
                .map(found -> found.entry().version())
                .orElse(0L);
    }

    @Override
    public long announcedFloor(long raised) throws StorageFailure {
        long announced = floor(Section.OWN);
        if (announced > raised) announceFloor(announced); // One host may be alone in having it.
        return Math.max(announced, raised);
    }

    /** The signed lists have the parcels' floor, and moved mail has none. */
    private void announceFloor(long epoch) throws StorageFailure {
        put(List.of(unsealed(RecordType.FLOOR, new Name(Section.OWN, new Position(epoch, 0, 0)))));
    }

    @Override
    public List<Name> held(List<Name> names) throws StorageFailure {
        var held = new ArrayList<Name>();
        for (int from = 0; from < names.size(); from += MAX_RECORDS) {
            List<Name> some = names.subList(from, Math.min(names.size(), from + MAX_RECORDS));
            Receipts receipts = hosts.check(some.stream().map(sealer::id).toList(), HostCalls.NO_CREDENTIAL, true);
            for (int i = 0; i < some.size(); i++)
                if (!receipts.whole(i).standings().isEmpty()) held.add(some.get(i));
        }
        return held;
    }

    @Override
    public List<Position> notOnTwo(List<Position> parcels) throws StorageFailure {
        var lacking = new ArrayList<Position>();
        for (int from = 0; from < parcels.size(); from += MAX_RECORDS) {
            List<RecordId> ids = idsOf(parcels, from);
            Receipts receipts = hosts.check(ids, HostCalls.NO_CREDENTIAL, false);
            for (int i = 0; i < ids.size(); i++) {
                if (!receipts.where(i, it -> it.version() == 0).assurance().isAtLeast(Assurance.CONFIRMED))
                    lacking.add(parcels.get(from + i));
            }
        }
        return lacking;
    }

    private List<RecordId> idsOf(List<Position> parcels, int from) {
        return parcels.stream()
                .skip(from)
                .limit(MAX_RECORDS)
                .map(it -> sealer.id(new Name(Section.PARCELS, it)))
                .toList();
    }

    @Override
    public List<Position> notErased(List<Position> parcels) throws StorageFailure {
        var left = new ArrayList<Position>();
        for (int from = 0; from < parcels.size(); from += MAX_RECORDS) {
            List<RecordId> ids = idsOf(parcels, from);
            Receipts receipts = hosts.check(ids, HostCalls.NO_CREDENTIAL, false);
            for (int i = 0; i < ids.size(); i++) {
                int claims = receipts.deleted(i).standings().size();
                if (claims == 0 || (claims == 1 && !hosts.showsTombstone(ids.get(i)))) left.add(parcels.get(from + i));
            }
        }
        long floor = left.isEmpty() ? 0 : floor(Section.PARCELS);
        left.removeIf(it -> it.began() < floor);
        return left;
    }

    @Override
    public void markRestored() throws StorageFailure {
        long now = hosts.networkTime();
        put(List.of(sealer.seal(new Item(RESTORED, now, new byte[0]))));
        restoredAt.accumulateAndGet(now, Math::max);
    }

    @Override
    public long surelyPast() throws StorageFailure {
        return hosts.surelyPast();
    }

    @Override
    public long beforeListing() {
        return beforeListing.get();
    }

    @Override
    public Optional<Item> closing() {
        return Optional.ofNullable(closing);
    }

    @Override
    public Optional<Item> recentClosing() throws StorageFailure {
        if (surelyPast() - closingFetchedAt > LogRecovery.EVERY_MILLIS) {
            var _ = fetch(
                    Section.NOTES,
                    RESTORED.position(),
                    from -> hosts.peek(sealer.box(Section.NOTES), HostCalls.NO_CREDENTIAL, from));
        }
        return closing();
    }

    @Override
    public void writeClosing(long upTo, byte[] body) throws StorageFailure {
        put(List.of(sealer.seal(new Item(MailFormat.CLOSING, upTo, body))));
    }

    @Override
    public boolean isKept(Item parcel) {
        return parcel.version() == KEPT;
    }

    @Override
    public LogRecovery.Names nameParcels(Position after) throws StorageFailure {
        return namesIn(hosts.index(sealer.box(Section.PARCELS), sealer.id(new Name(Section.PARCELS, after))));
    }

    private LogRecovery.Names namesIn(Index index) {
        RecordId end = sealer.id(new Name(Section.PARCELS, RESTORED.position()));
        return new LogRecovery.Names(
                index.versions().entrySet().stream()
                        .filter(it -> it.getValue() != VOID && RecordId.ORDER.compare(it.getKey(), end) < 0)
                        .map(it -> MailFormat.positionOf(it.getKey()))
                        .toList(),
                index.next().filter(id -> RecordId.ORDER.compare(id, end) < 0).map(MailFormat::positionOf));
    }

    @Override
    public Page fetchParcels(Position after) throws StorageFailure {
        return fetch(Section.PARCELS, after);
    }

    @Override
    public LogRecovery.Survey survey(Section section, Position after) throws StorageFailure {
        var isOfAll = new AtomicBoolean(true);
        Page page = fetch(section, after, from -> {
            Slice slice = hosts.peekAtAll(sealer.box(section), HostCalls.NO_CREDENTIAL, from);
            if (slice.quorum().assurance() != Assurance.ALL) isOfAll.set(false);
            return slice;
        });
        return new LogRecovery.Survey(page, isOfAll.get());
    }

    /** A host that lists before it has the ballot may yet take a lower one's pins, so its listing does not count. */
    @Override
    public long prepare(long ballot, Reading keys) throws StorageFailure {
        List<Entry> record = List.of(ballotRecord(ballot));
        Receipts receipts = hosts.write(record);
        var promised = new HashSet<Address>();
        for (int tries = 0; tries < Seating.SEATS; tries++) {
            if (tries > 0) receipts = hosts.writeToAll(record);
            hosts.confirm(receipts.took(record));
            long highest = highestBallot(ballot, receipts, record);
            if (highest > ballot) return highest;
            promised.addAll(receipts.took(record).standings().keySet());
            listersOfKeys.clear();
            keys.run();
            if (listersOfKeys.stream()
                    .allMatch(it -> it.stream().filter(promised::contains).count() > 1)) return ballot;
        }
        throw HostCalls.failure(receipts.took(record).whyNot().reason());
    }

    @Override
    public long writeUnder(long ballot, Item record) throws StorageFailure {
        List<Entry> records = List.of(sealer.seal(record), ballotRecord(ballot));
        Receipts receipts = hosts.write(records);
        hosts.confirm(receipts.took(records));
        remember(List.of(record));
        return highestBallot(ballot, receipts, records);
    }

    private Entry ballotRecord(long ballot) {
        return sealer.seal(new Item(MailFormat.BALLOT, ballot, new byte[0]));
    }

    /** The ballot is the last of the records. A host that claims a higher one must show it, or the third host is asked. */
    private long highestBallot(long ballot, Receipts receipts, List<Entry> records) throws StorageFailure {
        if (withoutHigher(ballot, receipts, records).assurance().isAtLeast(Assurance.CONFIRMED)) return ballot;
        long shown =
                hosts.getHighest(records.getLast().id()).map(Entry::version).orElse(ballot);
        if (shown > ballot) return shown;
        hosts.confirm(withoutHigher(ballot, hosts.writeToAll(records), records));
        return ballot;
    }

    private static Quorum withoutHigher(long ballot, Receipts receipts, List<Entry> records) {
        return new Receipts(receipts.took(records), receipts.holdings())
                .where(records.size() - 1, it -> it.version() == ballot);
    }

    @Override
    public long newestEpoch() {
        return newestEpoch.get();
    }

    /** Only an epoch that has not surely passed can matter, so this mostly lists nothing. */
    @Override
    public void findNewestEpoch() throws StorageFailure {
        if (hasFoundNewestEpoch) return;
        try (var _ = findingEpoch.take()) {
            while (!hasFoundNewestEpoch) hasFoundNewestEpoch = !findNewerEpoch();
        }
    }

    /** True if there may be more. A host can invent names, so it must show a parcel that no clock's error explains. */
    private boolean findNewerEpoch() throws StorageFailure {
        long past = surelyPast();
        var from = new Position(Math.max(past / 1000, newestEpoch() + 1), 0, 0);
        LogRecovery.Names names =
                namesIn(hosts.peekAtNames(sealer.box(Section.PARCELS), sealer.id(new Name(Section.PARCELS, from))));
        if (names.positions().isEmpty() && names.next().isEmpty()) return false;
        long named = names.next().orElseGet(names.positions()::getLast).began();
        if (1000 * named <= past + HostedDrop.CLOCK_MILLIS) {
            newestEpoch.accumulateAndGet(named, Math::max);
            return names.next().isPresent();
        }
        Page page = fetch(
                Section.PARCELS,
                from,
                after -> hosts.peek(sealer.box(Section.PARCELS), HostCalls.NO_CREDENTIAL, after));
        page.items().forEach(this::noteEpoch);
        return page.more();
    }

    @Override
    public Optional<HostedDrop> drop() {
        return Optional.of(drop);
    }

    @Override
    public Receipt receipt() {
        return Receipt.STORED;
    }

    @Override
    public boolean isRemote() {
        return true;
    }

    @Override
    public boolean isCongested() {
        return hosts.isCongested();
    }

    @Override
    public Continuity continuity() {
        long restored = restoredAt.get();
        return restored > hosts.unbrokenSince()
                ? new Continuity(restored, true, restored)
                : Continuity.ofHosts(hosts.unbrokenSince());
    }

    @Override
    public long quotaBytes() {
        return quotaBytes;
    }

    @Override
    public void probe() throws StorageFailure {
        hosts.probe();
    }

    /** Whoever needs what fails here asks again. */
    @Override
    public void prefetch() {
        var _ = Background.start(() -> {
            findNewestEpoch();
            return true;
        });
        var _ = Background.start(() -> {
            var _ = list(Section.NOTES, Position.START);
            var _ = Background.start(() -> list(Section.KEYS, Position.START));
            return list(Section.PARCELS, Position.START);
        });
    }

    @Override
    public void forgetWhatIsKnown() {
        caches.values().forEach(SectionCache::clear);
        drop.doubtRegistration();
    }

    @Override
    public void forget(Section section) {
        cache(section).clear();
    }

    @Override
    public Map<Position, StorageFailure> append(List<Item> items, Map<Position, Deadline> deadlines, long networkTime)
            throws StorageFailure {
        return append(items, deadlines, networkTime, _ -> {});
    }

    /** It takes all its time, since the line may only be slow. A {@link #probe} tells whether the hosts are there. */
    @Override
    public Map<Position, StorageFailure> append(
            List<Item> items, Map<Position, Deadline> deadlines, long networkTime, Consumer<Position> onlyOnTwo)
            throws StorageFailure {
        long bytes = items.stream().mapToLong(it -> it.body().length).sum();

        var credential = new WireWriter();
        for (var deadline : deadlines.entrySet())
            MailPolicy.writeDeadline(
                    credential,
                    deadline.getKey(),
                    networkTime + Math.min(deadline.getValue().millisLeft(), 60_000));
        if (bytes >= doubtfulBytes) askForRoom(deadlines.size(), bytes);
        Duration limit = Duration.ofMillis(Math.min(
                deadlines.values().stream().mapToLong(Deadline::millisLeft).reduce(0, Math::max), 60_000));
        List<Entry> entries = items.stream().map(sealer::seal).toList();
        long startedAt = Platform.current().nanoTime();
        Receipts receipts = hosts.write(entries, credential.toBytes(), limit);
        if (receipts.holdings().values().stream().flatMap(List::stream).anyMatch(Holding::isDeleted))
            receipts = hosts.writeToAll(entries, credential.toBytes(), limit);

        var failures = new HashMap<Position, StorageFailure>();
        for (int from = 0, to = 1; to <= items.size(); to++) {
            Name last = items.get(to - 1).name();
            if (last.section() != Section.PARCELS) continue;
            try {
                if (confirmWhole(entries.subList(from, to), receipts.between(from, to)) != Assurance.ALL)
                    onlyOnTwo.accept(last.position());
                remember(items.subList(from, to));
            } catch (StorageFailure e) {
                if (e.isRefusal() && receipts.holdings().size() < Seating.SEATS) doubtfulBytes = bytes / 2;
                boolean isLate = e.kind() == Kind.UNAVAILABLE && Futures.hasPassed(limit, startedAt);
                failures.put(last.position(), isLate ? StorageFailure.late() : e);
            }
            from = to;
        }
        return failures;
    }

    /** So that a flood at a full mailbox leaves only a few voids. */
    private void askForRoom(long parcels, long bytes) throws StorageFailure {
        try {
            requireRoomFor(parcels, bytes);
            doubtfulBytes = Long.MAX_VALUE;
        } catch (StorageFailure e) {
            throw e.withNothingWritten();
        }
    }

    @Override
    public void write(List<Item> items) throws StorageFailure {
        put(items.stream().map(sealer::seal).toList());
        items.forEach(this::noteEpoch);
        remember(items);
    }

    @Override
    public void erase(List<Name> names) throws StorageFailure {
        put(names.stream().map(this::tombstone).toList());
        for (Name name : names) cache(name.section()).onErased(name.position());
    }

    /** A parcel gets no tombstone, which would outrank its being kept. A floor erases the void in the end. */
    @Override
    public void retract(List<Name> names) throws StorageFailure {
        retractWith(names, List.of());
    }

    @Override
    public void retract(List<Name> names, Item record) throws StorageFailure {
        retractWith(names, List.of(record));
    }

    private void retractWith(List<Name> names, List<Item> records) throws StorageFailure {
        var entries = new ArrayList<Entry>();
        for (Name name : names)
            entries.add(
                    name.section() == Section.PARCELS
                            ? sealer.seal(new Item(name, VOID, new byte[0]))
                            : unsealed(RecordType.TOMBSTONE, name));
        records.forEach(it -> entries.add(sealer.seal(it)));
        put(entries);
        remember(records);
        for (Name name : names) cache(name.section()).onErased(name.position());
    }

    @Override
    public boolean holds(Position parcel) throws StorageFailure {
        if (parcel.isInDrop()) return drop.holds(parcel);
        // Another router may have stored it since the cache was filled.
        Page page = fetch(Section.PARCELS, parcel.withCount(parcel.count() - 1));
        return page.items().stream().anyMatch(it -> it.name().position().equals(parcel));
    }

    @Override
    public Page list(Section section, Position after) throws StorageFailure {
        try {
            Page page = cache(section).list(after, from -> fetch(section, from));
            page.items().forEach(this::noteEpoch);
            return page;
        } finally {
            if (hosts.isClosed()) forgetWhatIsKnown();
        }
    }

    private void noteEpoch(Item item) {
        if (item.name().section() == Section.PARCELS)
            newestEpoch.accumulateAndGet(item.name().position().began(), Math::max);
    }

    private void remember(List<Item> items) {
        for (Item item : items) cache(item.name().section()).onWritten(item);
        if (hosts.isClosed()) forgetWhatIsKnown();
    }

    private SectionCache cache(Section section) {
        return Objects.requireNonNull(caches.get(section));
    }

    private Page fetch(Section section, Position after) throws StorageFailure {
        // A reader's `open` waits for the notes, which are mostly few.
        return fetch(
                section,
                after,
                from -> section == Section.NOTES && after.equals(Position.START)
                        ? hosts.peek(sealer.box(section), HostCalls.NO_CREDENTIAL, from)
                        : hosts.scan(sealer.box(section), from));
    }

    private Page fetch(Section section, Position after, Scanner scanner) throws StorageFailure {
        Optional<RecordId> from = Optional.of(sealer.id(new Name(section, after)));
        RecordId restored = sealer.id(RESTORED);
        RecordId ballot = sealer.id(MailFormat.BALLOT);
        RecordId closed = sealer.id(MailFormat.CLOSING);
        if (section == Section.PARCELS && beforeListing.get() == 0) beforeListing.compareAndSet(0, surelyPast());
        var items = new ArrayList<Item>();
        while (items.isEmpty() && from.isPresent()) {
            Slice slice = scanner.scan(from);
            if (section == Section.KEYS)
                listersOfKeys.add(Set.copyOf(slice.quorum().standings().keySet()));
            Set<RecordId> erased = repair(slice);
            for (Found found : slice.found()) {
                if (found.entry().id().equals(ballot)) continue;
                boolean isVoid = section == Section.PARCELS && found.entry().version() == VOID;
                if (found.entry().id().equals(restored))
                    restoredAt.accumulateAndGet(found.entry().version(), Math::max);
                else if (found.entry().id().equals(closed)) closing = open(section, found.entry());
                else if (!isVoid && !erased.contains(found.entry().id())) items.add(open(section, found.entry()));
            }
            from = slice.next();
        }
        if (section == Section.NOTES && from.isEmpty()) closingFetchedAt = surelyPast();
        return new Page(items, from.isPresent());
    }

    /**
     * A floor stops below the oldest record that is left, so it erases only tombstones, and what an old disk brings back. But a move
     * writes old parcels. So, as in Dekker's algorithm, each side writes first and then looks for the other.
     */
    @Override
    public void compact(long networkTime) throws StorageFailure {
        LogRecovery.Survey parcels = survey(Section.PARCELS, Position.START);
        if (!parcels.isOfAll()) return; // The silent host may have the only honest copy of a parcel.
        long ofParcels = floorBelow(parcels.page(), networkTime);
        announceFloor(ofParcels);
        parcels = survey(Section.PARCELS, Position.START);
        if (!parcels.isOfAll() || floorBelow(parcels.page(), networkTime) < ofParcels) return;
        Map<Section, Long> floors = Map.of(
                Section.PARCELS,
                ofParcels,
                Section.OWN,
                ofParcels,
                Section.NOTES,
                drop.oldestOr(1000 * ofParcels) / 1000,
                Section.KEYS,
                floorBelow(fetch(Section.KEYS, Position.START), networkTime));
        for (RecordType type : List.of(RecordType.FLOOR, RecordType.FLOOR_OF_TOMBSTONES)) {
            put(SECTIONS.stream()
                    .map(section ->
                            unsealed(type, new Name(section, new Position(floors.getOrDefault(section, 0L), 0, 0))))
                    .toList());
        }
    }

    @Override
    public void close() {
        hosts.close();
        forgetWhatIsKnown();
        hangUp.run();
    }

    private static long floorBelow(Page first, long networkTime) {
        List<Item> oldest = first.items();
        long seconds = Math.max(0, networkTime / 1000);
        return oldest.isEmpty()
                ? seconds
                : Math.min(seconds, oldest.getFirst().name().position().began());
    }

    /**
     * Writes back the records that some host has not listed, which either lacks them or has their tombstones. Returns those
     * that are erased. One host's word is not taken for that.
     */
    private Set<RecordId> repair(Slice slice) throws StorageFailure {

        var erased = new HashSet<RecordId>();
        for (List<Entry> some : batches(slice.found().stream()
                .filter(it -> !HostCalls.isListedByAll(it, slice))
                .map(Found::entry)
                .toList())) {
            Receipts receipts = hosts.write(some);
            hosts.confirm(receipts.answered());
            // A host that could not write does not say what it holds.
            if (receipts.holdings().values().stream().flatMap(List::stream).anyMatch(Holding::isAbsent))
                receipts = hosts.check(some.stream().map(Entry::id).toList(), HostCalls.NO_CREDENTIAL, false);
            for (int i = 0; i < some.size(); i++) {
                RecordId id = some.get(i).id();
                int claims = receipts.deleted(i).standings().size();
                if (claims == 0 || receipts.whole(i).standings().size() > 1) continue; // No ack of it was confirmed.
                if (claims == 1) hosts.requireTombstone(id);
                erased.add(id);
            }
        }
        return erased;
    }

    private void put(List<Entry> entries) throws StorageFailure {
        for (List<Entry> some : batches(entries))
            hosts.confirm(hosts.write(some).took(some));
    }

    /** A host that calls new mail deleted, as one does below a floor, has not stored it. */
    private Assurance confirmWhole(List<Entry> entries, Receipts receipts) throws StorageFailure {
        var held = receipts.holdings();
        try {
            Quorum signers = receipts.took(entries)
                    .without(host -> held.getOrDefault(host, List.of()).stream()
                            .filter(Holding::isDeleted)
                            .findAny()
                            .map(_ -> Refusal.of(Refusal.Reason.NOT_HELD)));
            hosts.confirm(signers);
            return signers.assurance();
        } catch (StorageFailure e) {
            // A flood at a full mailbox must not leave a tombstone for each message.
            boolean isRefused = held.size() == Seating.SEATS
                    && held.values().stream().flatMap(List::stream).allMatch(Holding::isAbsent);
            throw isRefused && e.kind() != Kind.UNAVAILABLE && e.kind() != Kind.CONGESTED ? e.withNothingWritten() : e;
        }
    }

    private Entry tombstone(Name name) {
        return name.section() == Section.PARCELS && name.position().isInDrop()
                ? drop.acknowledgement(name.position())
                : unsealed(RecordType.TOMBSTONE, name);
    }

    private Entry unsealed(RecordType type, Name name) {
        return sealer.sign(type, name, MailFormat.versionOf(type, name.position()), new byte[0]);
    }

    private Item open(Section section, Entry entry) throws StorageFailure {
        try {
            return sealer.open(section, entry);
        } catch (Malformed e) {
            throw StorageFailure.unreadable(e);
        }
    }

    private static List<List<Entry>> batches(List<Entry> entries) {
        var batches = new ArrayList<List<Entry>>();
        int bytes = 0;
        for (Entry entry : entries) {
            bytes += entry.bytes().length;
            if (batches.isEmpty() || bytes > MAX_BYTES || batches.getLast().size() == MAX_RECORDS) {
                batches.add(new ArrayList<>());
                bytes = entry.bytes().length;
            }
            batches.getLast().add(entry);
        }
        return batches;
    }
}
