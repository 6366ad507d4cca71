package org.hollowmere.newsroom.host;

import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.newsroom.format.Changes;
import org.hollowmere.newsroom.format.Credential;
import org.hollowmere.newsroom.format.HostKey;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.JournalistId;
import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.format.MailboxTag;
import org.hollowmere.newsroom.format.NewsroomId;
import org.hollowmere.newsroom.format.Permit;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.newsroom.protocol.Cursor;
import org.hollowmere.newsroom.protocol.Deletion;
import org.hollowmere.newsroom.protocol.Freshness;
import org.hollowmere.newsroom.protocol.Lineage;
import org.hollowmere.newsroom.protocol.Request;
import org.hollowmere.newsroom.protocol.Response;
import org.hollowmere.store.platform.Futures;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.platform.Signal;
import org.hollowmere.store.platform.Task;
import org.hollowmere.store.platform.Today;
import org.hollowmere.store.rpc.RpcTransport;
import org.hollowmere.store.rpc.Timeouts;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One of a newsroom's hosts: it answers requests, copies from the others, and erases what has expired. */
public final class NewsroomHost implements RpcTransport.Service, Closeable {
    private static final Logger LOG = LoggerFactory.getLogger("host");
    private static final String DAMAGE =
            "The newsroom host's disk has damaged some mail. It is copied again, if another host has it.";

    /** A desk has a new address each time that it starts. */
    private static final int MAX_DESKS = 256;

    private final HostKey key;
    private final Address address;
    private final NewsroomId newsroom;
    private final HostStore store;
    private final StoragePolicy storage;
    private final Scrubber scrubber;
    private final RemovalNotices removalNotices;
    private final Forwarder forwarder;
    private final boolean startedAlone;
    private final Map<Address, Replicator> peers = new ConcurrentHashMap<>();
    private final SequencedMap<Address, JournalistId> desks = new LinkedHashMap<>();
    private final OperatorWarnings warnings;
    private final Signal upkeepDue = new Signal();
    private final AtomicLong lastDigest = new AtomicLong();
    private volatile @Nullable RpcTransport network;
    private volatile List<Task> tasks = List.of();
    private volatile long startedAt;

    /**
     * Of the present run. A run ends when the host stops, finds damage, or shares its key with another machine, since its
     * disk may then lack what was signed for.
     */
    private volatile LineageKeeper lineages;

    private volatile long runBeganAt;
    private volatile Optional<HostStatus> status = Optional.empty();

    /** Once set it stays: a host that joins the roster later knows nothing that this one should have known. */
    private volatile boolean noLongerStale;

    private volatile Freshness lastFreshness = Freshness.STALE;

    /** Whether another machine has this host's key online. */
    private volatile boolean duplicated;

    /** That has changed during this run. The router's thread cannot end the run, since it must not wait for a lock. */
    private volatile boolean runMustEnd;

    /** Takes over the store. */
    public NewsroomHost(HostKey key, HostStore store, long quotaBytes) throws IOException {
        this.key = key;
        this.store = store;
        address = key.address();
        newsroom = key.roster().newsroom();
        storage = new StoragePolicy(store, key, quotaBytes, this::lineages, this::onChange);
        lineages = new LineageKeeper(key, this::roster);
        store.handovers().reversed().forEach(lineages::restore);
        forwarder = new Forwarder(storage, upkeepDue::raise);
        warnings = new OperatorWarnings(address, storage, forwarder);
        scrubber = new Scrubber(store, this::onProgress);
        startedAlone = roster().hosts().equals(List.of(address)) && storage.isRosterPublished();
        removalNotices = new RemovalNotices(() -> storage.directory().roster());
    }

    /** Once the host's destination is ready. Until then it answers that it is catching up. */
    public void start(RpcTransport network) {
        startedAt = runBeganAt = Platform.current().nanoTime();
        if (store.hasFoundDamage()) LOG.warn(DAMAGE);
        store.onDamage(() -> {
            LOG.warn(DAMAGE);
            beginNewRun(network);
        });
        followRoster(network);
        this.network = network;
        // The replicators have begun, and until now a roster that they brought was not followed.
        followRoster(network);
        tasks = List.of(
                Platform.current().start(() -> runUpkeep(network)),
                Platform.current().start(() -> scrubber.run(network.timeouts())),
                Platform.current().start(() -> forwarder.run(network)));
    }

    /** What the operator should put right. */
    public List<String> warnings() {
        return warnings.current(lastFreshness);
    }

    /** As of the last minute or so. Empty until the host has started and knows the date. */
    public Optional<HostStatus> status() {
        return status;
    }

    @Override
    public boolean isMember(Address caller) {
        synchronized (desks) {
            JournalistId desk = desks.get(caller);
            return desk == null
                    ? peers.containsKey(caller)
                    : storage.directory().roster().journalist(desk).isPresent();
        }
    }

    @Override
    public void onDuplicated(boolean duplicated) {
        runMustEnd = true;
        this.duplicated = duplicated;
        upkeepDue.raise();
    }

    @Override
    public byte[] answer(Address caller, byte[] request) {
        // Programs of version 2 take any answer that they cannot read for an impostor's.
        if (request.length > 0 && request[0] == 2)
            return new byte[] {2, 2, (byte) Response.Refusal.NOT_ALLOWED.ordinal()};
        RpcTransport started = network;
        if (started == null) return refused(Response.Refusal.CATCHING_UP).toBytes();
        try {
            return answer(caller, Request.parse(request, newsroom), started).toBytes();
        } catch (Malformed _) {
            return refused(Response.Refusal.BAD_REQUEST).toBytes();
        } catch (IOException e) {
            warnings.onStorageFailure(e);
            return refused(Response.Refusal.STORAGE_FAILED).toBytes();
        }
    }

    @Override
    public void close() throws IOException {
        store.onDamage(() -> {});
        tasks.forEach(Task::interrupt);
        removalNotices.close();
        peers.values().forEach(Replicator::close);
        store.close();
    }

    private Response answer(Address caller, Request request, RpcTransport network) throws IOException, Malformed {
        Today today = network.today();
        // Before anything is read, so that the answer is at least as fresh as it says.
        Freshness freshness;
        Lineage lineage;
        Replicator peer;
        synchronized (peers) {
            freshness = freshness();
            lineage = isFenced() ? lineages.current().withoutHistory() : lineages.current();
            peer = peers.get(caller);
        }
        long cursorRun = cursorRun(lineage, freshness);
        boolean reads = request instanceof Request.GetDirectory
                || request instanceof Request.GetTombstones
                || request instanceof Request.ListBoxes
                || request instanceof Request.ListLetters;
        // The roster in an added host's key may never be published, and has no signature to show.
        boolean isUnvouched = !storage.isRosterPublished() && roster().number() > 1;
        if (reads && (isUnvouched || (peer == null && isCatchingUp(network))))
            return refused(Response.Refusal.CATCHING_UP);
        boolean signs = request instanceof Request.Put
                || request instanceof Request.PutChunk
                || request instanceof Request.GetProgress;
        if (signs && isFenced()) return refused(Response.Refusal.CATCHING_UP);
        // A stale host's roster may still name someone who has left, and who can open a provisional letter.
        boolean showsProvisional = freshness != Freshness.STALE;
        return switch (request) {
            case Request.GetDirectory(int firstWeek, int weeks) -> {
                KeyDirectory directory = storage.directory().weeks(firstWeek, weeks);
                // If a host has left this roster meanwhile, catching up has started again.
                followRoster(network);
                yield new Response.Published(
                        Collections.min(List.of(freshness, freshness())), lineage.run(), directory);
            }
            case Request.PutDirectory(KeyDirectory directory) -> {
                storage.merge(directory, today);
                storage.saveDirectory();
                yield unlessFenced(new Response.Done());
            }
            case Request.Put(long proof, Item item) -> {
                Response response = storage.put(item, proof, false, today);
                if (response.equals(refused(Response.Refusal.FULL))) upkeepDue.raise();
                yield response;
            }
            case Request.PutChunk(ItemId item, int index, byte[] chunk) ->
                storage.putChunk(item, index, chunk, false, today);
            case Request.Get(ItemId item) -> orAbsent(item, store.get(item));
            case Request.GetChunk(ItemId item, int index) ->
                orAbsent(item, store.chunk(item, index).map(Response.Chunk::new));
            case Request.GetProgress(ItemId item) -> storage.progress(item);
            case Request.Delete(Deletion deletion) -> unlessFenced(storage.delete(deletion, false, today));
            case Request.GetTombstones(List<ItemId> items) -> {
                var tombstones = new ArrayList<Tombstone>();
                for (ItemId item : items) store.tombstone(item).ifPresent(tombstones::add);
                yield new Response.Tombstones(freshness, tombstones);
            }
            case Request.ListBoxes(Cursor after, List<MailboxTag> boxes) ->
                listing(after, freshness, lineage, store.changesIn(boxes, positionOf(after, cursorRun)), false);
            case Request.ListLetters(Cursor after, Credential credential) ->
                admitDesk(caller, credential)
                        ? listing(
                                after,
                                freshness,
                                lineage,
                                store.letterChanges(positionOf(after, cursorRun), showsProvisional),
                                true)
                        : refused(Response.Refusal.NOT_ALLOWED);
            case Request.Acknowledge(Cursor upTo, Credential credential, List<ItemId> except) -> {
                if (!admitDesk(caller, credential)) yield refused(Response.Refusal.NOT_ALLOWED);
                markFetched(positionOf(upTo, cursorRun), showsProvisional, except);
                yield new Response.Done();
            }
            case Request.ListAll(Cursor after) -> {
                if (peer == null) yield refused(Response.Refusal.NOT_ALLOWED);
                peer.onReadByPeer();
                yield listing(after, freshness, lineage, store.allChanges(positionOf(after, cursorRun)), true);
            }
            case Request.CatchUp(Permit permit) -> catchUp(permit);
            case Request.GetCopied() -> new Response.Copied(copiedPeers());
            case Request.Changed() -> {
                if (peer == null) yield refused(Response.Refusal.NOT_ALLOWED);
                peer.onPeerChanged();
                yield new Response.Done();
            }
        };
    }

    private Response catchUp(Permit permit) {
        Roster.Terms roster = roster();
        if (permit.number() > roster.number()) {
            scrubber.checkBefore(permit.number());
            peers.values().forEach(Replicator::catchUpAgain);
        } else if (permit.number() == roster.number() && roster.hosts().equals(List.of(address))) {
            // Only the administrator has this permit, and sends it only if there is no later roster.
            synchronized (peers) {
                noLongerStale = true;
            }
        } else return refused(Response.Refusal.NOT_ALLOWED);
        onProgress();
        return new Response.Done();
    }

    private void markFetched(long upTo, boolean withProvisional, List<ItemId> except) {
        try {
            store.markFetched(upTo, withProvisional, except);
        } catch (IOException _) {
            // At worst the operator is told of mail once too often.
        }
    }

    private HostStatus describe(Today today) throws IOException {
        return new HostStatus(
                freshness() == Freshness.CAUGHT_UP,
                storage.usage().percent(),
                roster().expires() - today.network(),
                warnings().size(),
                store.firstUnfetchedExpiry().stream()
                        .map(day -> day - today.network())
                        .findFirst());
    }

    /** False unless the credential is that of a journalist in the roster. */
    private boolean admitDesk(Address caller, Credential credential) throws Malformed {
        credential.verify(caller, address);
        if (storage.directory().roster().journalist(credential.journalist()).isEmpty()) return false;
        synchronized (desks) {
            desks.putLast(caller, credential.journalist());
            if (desks.size() > MAX_DESKS) desks.pollFirstEntry();
        }
        return true;
    }

    /**
     * Two machines with one key have different mail, and either may be switched off next. So neither signs for more, nor
     * claims to have what its address has signed for. Both still copy, and can be read.
     */
    private boolean isFenced() {
        return duplicated || runMustEnd;
    }

    /** A removal or a deletion takes effect here at once, but the other machine may never hear of it. */
    private Response unlessFenced(Response response) {
        return response instanceof Response.Done && isFenced() ? refused(Response.Refusal.CATCHING_UP) : response;
    }

    private Freshness freshness() {
        synchronized (peers) {
            // A disk that names no other host may be older than one, and so may the key of a host with an empty disk.
            if (peers.isEmpty() && !noLongerStale) return Freshness.STALE;
            Collection<Replicator> others = peers.values();
            noLongerStale |= others.stream().anyMatch(Replicator::hasCopiedCurrentLog)
                    || others.stream().allMatch(Replicator::hasCopiedLog);
            if (!noLongerStale) return Freshness.STALE;
            boolean hasAll =
                    !isFenced() && scrubber.hasChecked() && others.stream().allMatch(Replicator::isCaughtUp);
            return hasAll ? Freshness.CAUGHT_UP : Freshness.COPYING;
        }
    }

    /** Such a host calls once a minute, and is given time to, or a spare folder would be published unawares. */
    private boolean awaitsForgottenPeers(Timeouts timeouts) {
        return startedAlone
                && !noLongerStale
                && peers.isEmpty()
                && !Futures.hasPassed(timeouts.response().multipliedBy(3).dividedBy(2), startedAt);
    }

    private List<Address> copiedPeers() {
        synchronized (peers) {
            if (isFenced() || !scrubber.hasChecked()) return List.of();
            return peers.entrySet().stream()
                    .filter(peer -> peer.getValue().isCaughtUp())
                    .map(Map.Entry::getKey)
                    .toList();
        }
    }

    /** The operator is told at once, and so are the other hosts, which may be waiting for one that is not stale. */
    private void onProgress() {
        synchronized (peers) {
            Freshness now = freshness();
            if (now == lastFreshness) return;
            lastFreshness = now;
        }
        upkeepDue.raise();
        peers.values().forEach(Replicator::onOwnChange);
    }

    /** Readers are asked to wait for the first try at copying, which usually spares them a warning. */
    private boolean isCatchingUp(RpcTransport network) {
        if (awaitsForgottenPeers(network.timeouts())) return true;
        return !peers.values().stream().allMatch(Replicator::hasTried)
                && !Futures.hasPassed(network.timeouts().straggler().multipliedBy(2), startedAt);
    }

    /** What a stale host lists is incomplete, so its cursors lapse when it is no longer stale. */
    private static long cursorRun(Lineage lineage, Freshness freshness) {
        return freshness == Freshness.STALE ? ~lineage.run() : lineage.run();
    }

    /** A cursor from another run reads the log from its beginning, since the disk may be older. */
    private static long positionOf(Cursor cursor, long cursorRun) {
        return cursor.run() == cursorRun ? cursor.position() : 0;
    }

    private Response listing(
            Cursor after, Freshness freshness, Lineage lineage, List<HostStore.Change> changes, boolean forNewsroom)
            throws IOException {
        var entries = new ArrayList<Response.Listing.Entry>();
        var deletions = new ArrayList<Deletion>();
        for (HostStore.Change change : changes) {
            if (change.deletion() != null) deletions.add(change.deletion());
            else entries.add(new Response.Listing.Entry(change.item(), change.chunks()));
        }
        long cursorRun = cursorRun(lineage, freshness);
        return new Response.Listing(
                new Cursor(
                        cursorRun,
                        changes.isEmpty()
                                ? positionOf(after, cursorRun)
                                : changes.getLast().position()),
                changes.size() == Response.Listing.PAGE,
                freshness,
                lineage,
                forNewsroom ? storage.usage().percent() : 0,
                forNewsroom ? storage.directoryDigest() : 0,
                entries,
                deletions);
    }

    private Response orAbsent(ItemId item, Optional<? extends Response> found) throws IOException {
        return found.isPresent() ? found.get() : storage.absent(item);
    }

    private static Response refused(Response.Refusal why) {
        return new Response.Refused(why);
    }

    private void onChange() {
        RpcTransport started = network;
        if (started != null) followRoster(started);
        // Some warnings are about the roster, such as that this host has left it.
        long digest = storage.directoryDigest();
        if (lastDigest.getAndSet(digest) != digest) upkeepDue.raise();
        forwarder.onChange();
        onProgress();
        peers.values().forEach(Replicator::onOwnChange);
    }

    private LineageKeeper lineages() {
        return lineages;
    }

    private Roster.Terms roster() {
        return storage.directory().roster().terms();
    }

    /** As after a restart, it copies from the start of every log, and neither it nor a peer can vouch for the last run. */
    private void beginNewRun(RpcTransport network) {
        synchronized (peers) {
            runMustEnd = false;
            lineages = new LineageKeeper(key, this::roster);
            runBeganAt = Platform.current().nanoTime();
            // Not the roster's: a host that has just left it is yet to be followed.
            List<Address> hosts =
                    Stream.concat(Stream.of(address), peers.keySet().stream()).toList();
            peers.values().forEach(Replicator::close);
            for (Address peer : roster().hosts()) {
                if (peers.containsKey(peer)) peers.put(peer, replicate(peer, hosts, network));
            }
        }
        onProgress();
    }

    private Replicator replicate(Address peer, List<Address> hosts, RpcTransport network) {
        var replicator = new Replicator(network, storage, peer, this::onProgress, lineages.new Peer(peer, hosts));
        replicator.start();
        return replicator;
    }

    private void followRoster(RpcTransport network) {
        synchronized (peers) {
            Roster.Terms roster = roster();
            List<Address> hosts = roster.hosts();
            for (Address peer : hosts) {
                boolean isNew = noLongerStale && !peer.equals(address) && !peers.containsKey(peer);
                if (isNew && wasAddedDuringThisRun(peer, roster, network)) lineages.onAddedDuringThisRun(peer);
            }
            // What a removed host had may now have a single copy, so catching up with the others starts again.
            if (!hosts.containsAll(peers.keySet())) {
                peers.values().forEach(Replicator::close);
                peers.keySet().stream().filter(peer -> !hosts.contains(peer)).forEach(lineages::onRemoved);
                peers.clear();
            }
            for (Address peer : hosts) {
                if (!peer.equals(address) && !peers.containsKey(peer)) peers.put(peer, replicate(peer, hosts, network));
            }
        }
        // Every host knows the first ones, and learns of its removal when one of those refuses it.
        if (storage.isRosterPublished() && key.roster().terms().number() > 1) removalNotices.follow(network);
    }

    /** That a peer is new to this run is not enough: an old disk may have forgotten it, and the others never have heard. */
    private boolean wasAddedDuringThisRun(Address peer, Roster.Terms roster, RpcTransport network) {
        try {
            long now = Math.max(network.now(), Platform.current().wallClock());
            long began = now - Futures.since(runBeganAt).toMillis();
            return roster.changes()
                    .of(Changes.Kind.HOST_ADDED)
                    .anyMatch(added -> added.subject().equals(peer) && began < added.at() && added.at() <= now);
        } catch (IOException _) {
            return false;
        }
    }

    private void runUpkeep(RpcTransport network) {
        Timeouts timeouts = network.timeouts();
        try {
            for (int sweptOn = 0; ; Platform.current().sleep(timeouts.retry())) {
                try {
                    if (runMustEnd) beginNewRun(network);
                    onProgress();
                    Today today = network.today();
                    if (today.earliest() != sweptOn && sweep(today)) sweptOn = today.earliest();
                    warnings.update(today, freshness(), !isCatchingUp(network), duplicated, peers.values());
                    status = Optional.of(describe(today));
                } catch (IOException e) {
                    LOG.warn("Cannot check the newsroom host: {}", e.getMessage());
                }
                upkeepDue.await(noLongerStale ? timeouts.response() : timeouts.straggler());
            }
        } catch (InterruptedException _) {
            // The host is stopping.
        }
    }

    /** A full disk must not keep the operator from being told that it is full. */
    private boolean sweep(Today today) {
        try {
            store.expire(today.earliest());
            return true;
        } catch (IOException e) {
            warnings.onSweepFailure(e);
            return false;
        }
    }
}
