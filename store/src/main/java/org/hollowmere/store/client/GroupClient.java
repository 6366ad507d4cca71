package org.hollowmere.store.client;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.store.group.View;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.protocol.Request;
import org.hollowmere.store.protocol.Response;
import org.hollowmere.store.record.Entry;
import org.hollowmere.store.record.Format;
import org.hollowmere.store.record.Holding;
import org.hollowmere.store.record.Listed;
import org.hollowmere.store.record.RecordId;
import org.hollowmere.store.record.Refusal;
import org.hollowmere.store.record.Selection;
import org.hollowmere.store.record.Tag;
import org.hollowmere.store.rpc.RpcTransport;
import org.jspecify.annotations.Nullable;

/**
 * A group's hosts, as one caller knows them. It writes to and reads from all of them, and follows their seatings.
 * Its methods block, and any number of threads may be in them at once. Trouble at hosts is no exception,
 * but part of the result.
 */
public final class GroupClient implements AutoCloseable {
    /** Takes the pages of a read. */
    @FunctionalInterface
    public interface PageReader<E extends Exception> {
        void take(Page page) throws IOException, E;
    }

    private final RpcTransport network;
    private final Format format;
    private final List<Address> firstHosts;
    private final Map<Address, HostChannel> channels = new LinkedHashMap<>();
    private final Set<Address> suspected = ConcurrentHashMap.newKeySet();
    private volatile View view;
    /** The host that was last left behind by the other two. */
    private volatile @Nullable Address slowest;

    private boolean hasAskedFormerHosts;
    private long askedFormerHostsAt;
    private boolean closed;

    /**
     * @param known as {@link #view} last gave it, or empty
     * @param hosts addresses at which to learn the seatings, such as an invitation's
     */
    public GroupClient(RpcTransport network, Format format, View known, List<Address> hosts) {
        this.network = network;
        this.format = format;
        view = known;
        firstHosts =
                Stream.concat(hosts.stream(), known.hosts().stream()).distinct().toList();
    }

    public RpcTransport network() {
        return network;
    }

    /** The newest that it has learnt. Every request gives it to hosts that lack it. */
    public View view() {
        return view;
    }

    /** Such as a seating that was signed offline. */
    public synchronized void learn(View other) {
        view = view.merge(other);
    }

    /** Those that hold seats, or the first addresses until two seats are known. */
    public List<Address> hosts() {
        List<Address> seated = view.hosts();
        return seated.size() > 1
                ? seated
                : Stream.concat(seated.stream(), firstHosts.stream()).distinct().toList();
    }

    /** The host that is asked for records which the others only name. */
    public @Nullable Address donor() {
        return hosts().stream().filter(host -> !isSlowest(host)).findFirst().orElse(null);
    }

    /** Whether a host has not answered since it last failed to. */
    public boolean isSuspected(Address host) {
        return suspected.contains(host);
    }

    /** A stream of its own to one host, for chunks, which other requests must not wait behind. The caller closes it. */
    public HostChannel connect(Address host) {
        return new HostChannel(network, host, this::view, this::learn);
    }

    /**
     * Writes at most {@link Entry#MAX_BATCH} records, of {@link Entry#MAX_BYTES} together, in one request to each host. Each
     * is admitted or refused by itself, in order. It can be repeated. {@link Receipts#took} is what it waits for.
     */
    public Receipts write(List<Entry> entries, byte[] credential, Patience patience) throws InterruptedIOException {
        if (entries.stream().mapToLong(entry -> entry.bytes().length).sum() > Entry.MAX_BYTES)
            throw new IllegalArgumentException("too many bytes for one request");
        var put = new Request.Put(credential, entries.stream().map(Entry::bytes).toList());
        return receipts(put, entries.stream().map(Entry::id).toList(), patience, receipts -> receipts.took(entries));
    }

    /** What each host has under these ids, read in order at one moment. */
    public Receipts check(List<RecordId> ids, Patience patience) throws InterruptedIOException {
        return check(ids, new byte[0], patience);
    }

    public Receipts check(List<RecordId> ids, byte[] credential, Patience patience) throws InterruptedIOException {
        return receipts(new Request.Check(credential, ids), ids, patience, Receipts::answered);
    }

    /** The next records of a box in the order of their ids, from every host, in one round trip. */
    public Slice scan(Tag box, Optional<RecordId> after, byte[] credential, Patience patience)
            throws InterruptedIOException {
        return scan(new Request.Scan(credential, box, after, Entry.MAX_BYTES, true), patience);
    }

    /**
     * If the request is for no bodies, one host is asked for them all the same, and the others only name their records. The
     * slice then ends before the first that this host has not given. If that leaves nothing, all are asked for bodies.
     */
    public Slice scan(Request.Scan request, Patience patience) throws InterruptedIOException {
        Optional<Slice> slice = scanOnce(request, patience);
        return slice.isPresent() ? slice.get() : scan(request.withBodies(), patience);
    }

    /** The same, but empty where that would go on to ask all for bodies. */
    public Optional<Slice> scanOnce(Request.Scan request, Patience patience) throws InterruptedIOException {
        Address donor = donor();
        // All cannot have answered without the donor, so it gets a fixed share of the time.
        var forDonor =
                new Patience(patience.wanted(), Assurance.ALL, patience.limit().dividedBy(4));
        Broadcast.Result<Slice.Part> result = new Broadcast<>(
                        this,
                        host -> host.equals(donor) ? request.withBodies() : request,
                        answer -> Slice.Part.of(answer.as(Response.Listing.class), format, request))
                .run(
                        request.bodies() ? patience : forDonor,
                        it -> request.bodies()
                                        || it.values().containsKey(donor)
                                        || (donor != null && isSuspected(donor))
                                        || it.values().values().stream()
                                                .allMatch(part -> part.lines().isEmpty())
                                ? it.quorum()
                                : new Quorum(Map.of(), Map.of()));
        Optional<Slice> slice =
                Slice.merge(result.values().values(), result.quorum().withoutEmptyDisks());
        boolean isWhole = request.bodies() || result.quorum().assurance().isAtLeast(patience.wanted());
        return slice.filter(_ -> isWhole);
    }

    /** What every host names for that request, in one round trip. */
    public Index index(Request.Scan request, Patience patience) throws InterruptedIOException {
        Broadcast.Result<Slice.Part> result = new Broadcast<>(
                        this, _ -> request, answer -> Slice.Part.of(answer.as(Response.Listing.class), format, request))
                .run(patience, Broadcast.Result::quorum);
        return Index.merge(result.values().values(), result.quorum().withoutEmptyDisks());
    }

    /**
     * Lists each host's log from the cursor, and fetches some of the records that are {@code wanted}, each from one host, in
     * the highest version that any has listed. It is a few megabytes at most.
     */
    public Page read(Selection selection, byte[] credential, Cursor after, Predicate<Listed> wanted, Patience patience)
            throws InterruptedIOException {
        return read(selection, _ -> selection, credential, after, wanted, patience);
    }

    /** The same, where each host is asked for its own part of the selection. */
    public Page read(
            Selection selection,
            Function<Address, Selection> part,
            byte[] credential,
            Cursor after,
            Predicate<Listed> wanted,
            Patience patience)
            throws InterruptedIOException {
        if (selection.kinds().isEmpty()) throw new IllegalArgumentException("a read names its kinds");
        Broadcast.Result<Response.Listing> listings = new Broadcast<>(
                        this,
                        host -> new Request.ListLog(credential, part.apply(host), after.at(host)),
                        answer -> answer.as(Response.Listing.class))
                .run(patience, Broadcast.Result::quorum);
        return new Fetch(this, format, selection, credential, listings, wanted).run(after);
    }

    /**
     * Reads page after page, and returns the last. A host can list known ids for ever, so the read also ends once pages have
     * brought nothing for a while: ten seconds if two hosts have been read to the end, and otherwise a minute.
     */
    public <E extends Exception> Page readToEnd(
            Selection selection,
            byte[] credential,
            Cursor after,
            Predicate<Listed> wanted,
            Patience patience,
            PageReader<E> reader)
            throws IOException, E {
        var seen = new HashMap<RecordId, Long>();
        Predicate<Listed> unseen =
                line -> line.version() > seen.getOrDefault(line.id(), Holding.ABSENT) && wanted.test(line);
        long foundAt = Platform.current().nanoTime();
        for (Cursor at = after; ; ) {
            Page page = read(selection, credential, at, unseen, patience);
            reader.take(page);
            for (Found found : page.found())
                seen.put(found.entry().id(), found.entry().version());
            if (!page.found().isEmpty()) foundAt = Platform.current().nanoTime();
            boolean hasTwo = page.complete().assurance().isAtLeast(Assurance.TWO_HOSTS);
            if (!page.more()
                    || Futures.hasPassed(
                            hasTwo
                                    ? network.timeouts().straggler()
                                    : network.timeouts().response(),
                            foundAt)) return page;
            at = page.next();
        }
    }

    /** The selection has some kinds, and one box. It calls nobody yet, and the caller closes it. */
    public Watch watch(Selection selection, byte[] credential) {
        if (!Request.Watch.canHave(selection))
            throw new IllegalArgumentException("a watch names its kinds, and one box");
        return new Watch(this, format, selection, credential);
    }

    /** A record or its tombstone, from any host that gives it. Use {@link #check} to learn that none has it. */
    public Optional<Entry> get(RecordId id, Patience patience) throws InterruptedIOException {
        return get(id, new byte[0], patience);
    }

    public Optional<Entry> get(RecordId id, byte[] credential, Patience patience) throws InterruptedIOException {
        var request = new Request.Get(credential, List.of(id));
        Broadcast.Result<Optional<Entry>> result = new Broadcast<>(this, _ -> request, answer -> {
                    List<byte[]> records = answer.as(Response.Records.class).each();
                    if (records.isEmpty() || records.getFirst().length == 0) return Optional.<Entry>empty();
                    Entry entry = format.verify(records.getFirst());
                    if (!entry.id().equals(id)) throw new Malformed("it is another record");
                    return Optional.of(entry);
                })
                .run(
                        patience,
                        it -> it.quorum()
                                .without(host ->
                                        requireNonNull(it.values().get(host)).isPresent()
                                                ? Optional.empty()
                                                : Optional.of(Refusal.of(Refusal.Reason.NOT_HELD))));
        return result.values().values().stream()
                .flatMap(Optional::stream)
                .max(Comparator.comparingLong(Entry::version));
    }

    /** Exchanges views, and so also gives hosts a seating that this client has {@link #learn}ed. */
    public Quorum greet(Patience patience) throws InterruptedIOException {
        return ask(new Request.Hello(false), Response.Done.class, patience).quorum();
    }

    @Override
    public void close() {
        List<HostChannel> open;
        synchronized (this) {
            closed = true;
            open = List.copyOf(channels.values());
        }
        open.forEach(HostChannel::close);
    }

    <T extends Response> Broadcast.Result<T> ask(Request request, Class<T> type, Patience patience)
            throws InterruptedIOException {
        return new Broadcast<>(this, _ -> request, answer -> answer.as(type)).run(patience, Broadcast.Result::quorum);
    }

    /** The stream that its other requests to that host share. */
    public synchronized HostChannel channel(Address host) {
        HostChannel channel = channels.computeIfAbsent(host, this::connect);
        if (closed) channel.close();
        return channel;
    }

    void suspect(Address host) {
        suspected.add(host);
    }

    /** That host has been left behind by the other two. It is asked last, and for the least. */
    public void onSlowest(Address host) {
        slowest = host;
    }

    boolean isSlowest(Address host) {
        Address known = slowest;
        return host.equals(known == null ? hosts().getLast() : known);
    }

    void onHeard(Address host) {
        suspected.remove(host);
    }

    /** They are told nothing but the view, since one of them may have been seized. */
    void askFormerHosts() {
        synchronized (this) {
            if (hasAskedFormerHosts && !Futures.hasPassed(network.timeouts().straggler(), askedFormerHostsAt)) return;
            hasAskedFormerHosts = true;
            askedFormerHostsAt = Platform.current().nanoTime();
        }
        for (Address host : firstHosts) {
            if (hosts().contains(host)) continue;
            Platform.current().start(() -> {
                try {
                    var _ = channel(host).ask(new Request.Hello(false), Response.Done.class);
                } catch (IOException _) {
                    // It has been switched off.
                }
            });
        }
    }

    private Receipts receipts(
            Request request, List<RecordId> ids, Patience patience, Function<Receipts, Quorum> success)
            throws InterruptedIOException {
        if (ids.size() > Entry.MAX_BATCH) throw new IllegalArgumentException("too many records for one request");
        Broadcast.Result<List<Holding>> result = new Broadcast<>(this, _ -> request, answer -> {
                    List<Holding> holdings = answer.as(Response.Holdings.class).each();
                    if (!holdings.stream().map(Holding::id).toList().equals(ids))
                        throw new Malformed("it is for other records");
                    return holdings;
                })
                .run(patience, it -> success.apply(new Receipts(it.quorum(), it.values())));
        return new Receipts(result.quorum(), result.values());
    }
}
