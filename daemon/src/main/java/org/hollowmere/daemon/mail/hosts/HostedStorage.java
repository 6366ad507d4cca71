package org.hollowmere.daemon.mail.hosts;

import static org.hollowmere.daemon.mail.hosts.MailFormat.KEPT;
import static org.hollowmere.daemon.mail.hosts.MailFormat.VOID;

import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.stream.Receipt;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.daemon.mail.box.Continuity;
import org.hollowmere.daemon.mail.box.Position;
import org.hollowmere.daemon.mail.box.Storage;
import org.hollowmere.daemon.mail.box.StorageFailure;
import org.hollowmere.daemon.mail.box.StorageFailure.Kind;
import org.hollowmere.daemon.mail.hosts.MailFormat.RecordType;
import org.hollowmere.node.Deadline;
import org.hollowmere.store.client.Assurance;
import org.hollowmere.store.client.Found;
import org.hollowmere.store.client.GroupClient;
import org.hollowmere.store.client.Patience;
import org.hollowmere.store.client.Quorum;
import org.hollowmere.store.client.Receipts;
import org.hollowmere.store.client.Slice;
import org.hollowmere.store.group.View;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.rpc.RpcTransport;

/** A mailbox's records, sealed, on a group of hosts. Nothing counts until two hosts that serve have said so. */
public final class HostedStorage implements Storage {
    /** With the time that a router takes to start, a closed group is known within the 45 s of promise 4. */
    private static final int RETRIES_OF_PATIENCE = 25;

    private static final int SHORT_BYTES = 32 << 10;
    private static final byte[] NO_CREDENTIAL = {};
    private static final List<Section> SECTIONS = List.of(Section.KEYS, Section.NOTES, Section.PARCELS);

    @FunctionalInterface
    private interface Call<T> {
        T make(Patience patience) throws InterruptedIOException;
    }

    /** Hosts answer a stream's requests in order, so short writes, long ones and reads each have their own. */
    private final AtomicLong newestEpoch = new AtomicLong();

    private final GroupClient shortWrites;

    private final GroupClient longWrites;
    private final GroupClient reads;
    private final Map<Section, SectionCache> caches = new EnumMap<>(Section.class);
    private final Runnable hangUp;
    private final MailFormat.Sealer sealer;
    private final Consumer<Token> onAnswered;
    private final Duration patience;
    private volatile Token token;
    private volatile long unbrokenSince;
    private volatile boolean isClosed;
    private boolean hasAnswered;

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
        var format = new MailFormat(token.group());
        shortWrites = new GroupClient(network, format, token.view(), List.of());
        longWrites = new GroupClient(network, format, token.view(), List.of());
        reads = new GroupClient(network, format, token.view(), List.of());
        for (Section section : SECTIONS) caches.put(section, new SectionCache(cacheRoom));
        this.hangUp = hangUp;
        this.token = token;
        this.onAnswered = onAnswered;
        sealer = new MailFormat.Sealer(keys, token);
        patience = network.timeouts().retry().multipliedBy(RETRIES_OF_PATIENCE);
    }

    /** What that storage's unread mail would count against a token's quota. */
    public static long roomNeededFor(Storage other) throws StorageFailure {
        long[] bytes = {0};
        other.forEachPage(
                Section.PARCELS,
                items -> items.forEach(item ->
                        bytes[0] += item.body().length + Crypto.TAG + MailFormat.HEADER_BYTES + MailFormat.ROW_BYTES));
        return bytes[0];
    }

    /**
     * It can be repeated, and what has since been erased stays so. If the hosts have a floor from another machine, older
     * records go just above it.
     */
    public void copyFrom(Storage other) throws StorageFailure {
        for (Section section : SECTIONS) {
            Slice slice = call(
                    wait -> reads.scan(
                            sealer.box(section == Section.KEYS ? section : Section.PARCELS),
                            Optional.empty(),
                            NO_CREDENTIAL,
                            wait),
                    patience.multipliedBy(2));
            confirm(slice.quorum());
            long floor = slice.floor().map(found -> found.entry().version()).orElse(0L);
            other.forEachPage(section, items -> {
                items.forEach(item -> noteEpoch(above(floor, item)));
                for (List<Entry> some : batches(items.stream()
                        .map(item -> sealer.seal(above(floor, item)))
                        .toList())) {
                    confirm(call(wait -> longWrites.write(some, NO_CREDENTIAL, wait), patience.multipliedBy(4))
                            .took(some));
                }
            });
        }
        forgetWhatIsKnown();
    }

    @Override
    public long newestEpoch() {
        return newestEpoch.get();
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
    public Continuity continuity() {
        return Continuity.ofHosts(unbrokenSince);
    }

    @Override
    public long quotaBytes() {
        return token.quotaBytes();
    }

    @Override
    public void probe() throws StorageFailure {
        confirm(call(shortWrites::greet, patience));
    }

    @Override
    public void prefetch() {
        for (Section section : SECTIONS) {
            Platform.current().start(() -> {
                try {
                    var _ = list(section, Position.START);
                } catch (StorageFailure _) {
                    // Whoever needs it asks again.
                }
            });
        }
    }

    @Override
    public void forgetWhatIsKnown() {
        caches.values().forEach(SectionCache::clear);
    }

    /** It takes all its time, since the line may only be slow. A {@link #probe} tells whether the hosts are there. */
    @Override
    public void append(List<Item> items, Deadline deadline, long networkTime) throws StorageFailure {
        long left = Math.min(deadline.millisLeft(), 60_000);
        long startedAt = Platform.current().nanoTime();
        try {
            putWhole(items.stream().map(sealer::seal).toList(), Bytes.of(networkTime + left), Duration.ofMillis(left));
        } catch (StorageFailure e) {
            throw e.kind() == Kind.UNAVAILABLE && Futures.hasPassed(Duration.ofMillis(left), startedAt)
                    ? StorageFailure.late()
                    : e;
        }
        remember(items);
    }

    @Override
    public void write(List<Item> items) throws StorageFailure {
        put(items.stream().map(sealer::seal).toList());
        remember(items);
    }

    @Override
    public void erase(List<Name> names) throws StorageFailure {
        put(names.stream().map(name -> unsealed(RecordType.TOMBSTONE, name)).toList());
        for (Name name : names) cache(name.section()).onErased(name.position());
    }

    /** A parcel gets no tombstone, which would outrank another run's keeping it. A floor erases the void in the end. */
    @Override
    public void retract(List<Name> names) throws StorageFailure {
        put(names.stream()
                .map(name -> name.section() == Section.PARCELS
                        ? sealer.seal(new Item(name, VOID, new byte[0]))
                        : unsealed(RecordType.TOMBSTONE, name))
                .toList());
        for (Name name : names) cache(name.section()).onErased(name.position());
    }

    @Override
    public boolean keep(Position parcel) throws StorageFailure {
        List<Item> items =
                list(Section.PARCELS, parcel.withCount(parcel.count() - 1)).items();
        if (items.isEmpty() || !items.getFirst().name().position().equals(parcel)) return false;
        if (items.getFirst().version() == KEPT) return true;
        var kept = new Item(items.getFirst().name(), KEPT, items.getFirst().body());
        List<Entry> entries = List.of(sealer.seal(kept));
        Receipts receipts =
                call(wait -> writerOf(entries).write(entries, NO_CREDENTIAL, wait), patience.multipliedBy(2));
        confirm(receipts.took(entries));
        if (!receipts.deleted(0).standings().isEmpty()) return false;
        cache(Section.PARCELS).onReplaced(kept);
        return true;
    }

    @Override
    public Page list(Section section, Position after) throws StorageFailure {
        try {
            Page page = cache(section).list(after, from -> fetch(section, from));
            page.items().forEach(this::noteEpoch);
            return page;
        } finally {
            if (isClosed) forgetWhatIsKnown();
        }
    }

    private static Item above(long floor, Item item) {
        Position at = item.name().position();
        var moved = new Position(Math.max(floor, at.began()), at.writer(), at.count());
        return new Item(new Name(item.name().section(), moved), item.version(), item.body());
    }

    private void noteEpoch(Item item) {
        if (item.name().section() == Section.PARCELS)
            newestEpoch.accumulateAndGet(item.name().position().began(), Math::max);
    }

    private void remember(List<Item> items) {
        for (Item item : items) cache(item.name().section()).onWritten(item);
        if (isClosed) forgetWhatIsKnown();
    }

    private SectionCache cache(Section section) {
        return Objects.requireNonNull(caches.get(section));
    }

    private GroupClient writerOf(List<Entry> entries) {
        return entries.stream().mapToInt(entry -> entry.bytes().length).sum() > SHORT_BYTES ? longWrites : shortWrites;
    }

    private Page fetch(Section section, Position after) throws StorageFailure {
        Optional<RecordId> from = Optional.of(sealer.id(new Name(section, after)));
        var items = new ArrayList<Item>();
        while (items.isEmpty() && from.isPresent()) {
            Optional<RecordId> start = from;
            Slice slice =
                    call(wait -> reads.scan(sealer.box(section), start, NO_CREDENTIAL, wait), patience.multipliedBy(2));
            confirm(slice.quorum());
            Set<RecordId> erased = repair(slice);
            for (Found found : slice.found()) {
                boolean isVoid = section == Section.PARCELS && found.entry().version() == VOID;
                if (!isVoid && !erased.contains(found.entry().id())) items.add(open(section, found.entry()));
            }
            from = slice.next();
        }
        return new Page(items, from.isPresent());
    }

    /** A floor stops below the oldest record that is left, so it erases only tombstones, and what an old disk brings back. */
    @Override
    public void compact(long networkTime) throws StorageFailure {
        long ofParcels = floorBelow(Section.PARCELS, networkTime);
        long ofKeys = floorBelow(Section.KEYS, networkTime);
        for (RecordType type : List.of(RecordType.FLOOR, RecordType.FLOOR_OF_TOMBSTONES)) {
            put(SECTIONS.stream()
                    .map(section -> unsealed(
                            type, new Name(section, new Position(section == Section.KEYS ? ofKeys : ofParcels, 0, 0))))
                    .toList());
        }
    }

    @Override
    public void close() {
        isClosed = true;
        forgetWhatIsKnown();
        List.of(shortWrites, longWrites, reads).forEach(GroupClient::close);
        hangUp.run();
    }

    private long floorBelow(Section section, long networkTime) throws StorageFailure {
        List<Item> oldest = fetch(section, Position.START).items();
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
        long listings = slice.quorum().standings().size()
                + slice.quorum().failures().values().stream()
                        .filter(why -> why.reason() == Refusal.Reason.CATCHING_UP)
                        .count();
        var erased = new HashSet<RecordId>();
        for (List<Entry> some : batches(slice.found().stream()
                .filter(it -> it.holders() < listings)
                .map(Found::entry)
                .toList())) {
            Receipts receipts = call(wait -> reads.write(some, NO_CREDENTIAL, wait), patience.multipliedBy(2));
            confirm(receipts.answered());
            for (int i = 0; i < some.size(); i++) {
                RecordId id = some.get(i).id();
                int claims = receipts.deleted(i).standings().size();
                if (claims == 0 || receipts.whole(i).standings().size() > 1) continue; // No ack of it was confirmed.
                if (claims == 1 && !hasTombstone(id)) throw failure(Refusal.Reason.UNREACHABLE);
                erased.add(id);
            }
        }
        return erased;
    }

    private boolean hasTombstone(RecordId id) throws StorageFailure {
        return call(wait -> reads.get(id, Patience.all(wait.limit())), patience)
                .filter(Entry::isTombstone)
                .isPresent();
    }

    private void put(List<Entry> entries) throws StorageFailure {
        confirm(call(wait -> writerOf(entries).write(entries, NO_CREDENTIAL, wait), patience)
                .took(entries));
    }

    /** A host that calls new mail deleted, as one does below a floor, has not stored it. */
    private void putWhole(List<Entry> entries, byte[] credential, Duration limit) throws StorageFailure {
        Receipts receipts = call(wait -> writerOf(entries).write(entries, credential, wait), limit);
        if (receipts.holdings().values().stream().flatMap(List::stream).anyMatch(Holding::isDeleted)) {
            receipts = call(_ -> writerOf(entries).write(entries, credential, Patience.all(limit)), limit);
        }
        var held = receipts.holdings();
        try {
            confirm(receipts.took(entries)
                    .without(host -> held.getOrDefault(host, List.of()).stream()
                            .filter(Holding::isDeleted)
                            .findAny()
                            .map(_ -> Refusal.of(Refusal.Reason.NOT_ALLOWED))));
        } catch (StorageFailure e) {
            // A flood at a full mailbox must not leave a tombstone for each message.
            boolean isRefused = held.size() > 1
                    && held.values().stream().flatMap(List::stream).allMatch(Holding::isAbsent);
            throw isRefused && e.kind() != Kind.UNAVAILABLE ? e.withNothingWritten() : e;
        }
    }

    private synchronized void confirm(Quorum quorum) throws StorageFailure {
        List<GroupClient> clients = List.of(shortWrites, longWrites, reads);
        View view = clients.stream().map(GroupClient::view).reduce(token.view(), View::merge);
        clients.forEach(client -> client.learn(view));
        if (!quorum.assurance().isAtLeast(Assurance.CONFIRMED))
            throw failure(quorum.whyNot().reason());
        unbrokenSince = quorum.lastBreak().orElse(0);
        Token newer = token.knowing(view);
        if (hasAnswered && token.covers(newer)) return;
        token = newer;
        hasAnswered = true;
        if (!isClosed) onAnswered.accept(newer);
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

    private static <T> T call(Call<T> call, Duration limit) throws StorageFailure {
        try {
            return call.make(new Patience(Assurance.CONFIRMED, Assurance.CONFIRMED, limit));
        } catch (InterruptedIOException _) {
            throw failure(Refusal.Reason.UNREACHABLE);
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

    private static StorageFailure failure(Refusal.Reason reason) {
        String tell =
                "Nothing that was confirmed is lost. Tell their operator, who can run `hollowmere mail-hosts status`.";
        return switch (reason) {
            case QUOTA ->
                new StorageFailure(
                        Kind.OVER_QUOTA,
                        "The token's quota is used up.",
                        "Read the mail, or ask for a token with a larger quota.");
            case DISK_FULL, FAILING ->
                new StorageFailure(Kind.DISK_FULL, "The mail hosts are full, or cannot write.", tell);
            case WRONG_DATE -> StorageFailure.late();
            case OTHER_VERSION ->
                new StorageFailure(Kind.UNAVAILABLE, "The mail hosts run another version of Hollowmere.", tell);
            case CATCHING_UP ->
                new StorageFailure(
                        Kind.UNAVAILABLE,
                        "Fewer than two mail hosts serve: one is catching up and needs both others, or the group has not been founded.",
                        tell);
            case UNREACHABLE, OUSTED ->
                new StorageFailure(
                        Kind.UNAVAILABLE,
                        "Fewer than two mail hosts answer.",
                        tell + " If they have all been replaced, ask for a new token.");
            case NOT_ALLOWED, PRICE, INVALID, NOT_HELD, FORGED ->
                new StorageFailure(
                        Kind.UNAVAILABLE, "The mail hosts refuse this mailbox's records, or give wrong answers.", tell);
        };
    }
}
