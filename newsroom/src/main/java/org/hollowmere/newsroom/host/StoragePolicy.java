package org.hollowmere.newsroom.host;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.flow.RateMeter;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.newsroom.format.HostKey;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.newsroom.format.KeyDirectory;
import org.hollowmere.newsroom.format.ProofOfWork;
import org.hollowmere.newsroom.format.Receipt;
import org.hollowmere.newsroom.format.Roster;
import org.hollowmere.newsroom.format.Tombstone;
import org.hollowmere.newsroom.format.WeeklyPrekey;
import org.hollowmere.newsroom.protocol.Deletion;
import org.hollowmere.newsroom.protocol.Response;
import org.hollowmere.store.platform.Days;
import org.hollowmere.store.platform.Platform;
import org.hollowmere.store.platform.Today;
import org.hollowmere.store.wire.Encoding;

/**
 * Decides what a host takes in, from strangers and from the other hosts, puts it in the {@link HostStore} and signs the
 * receipt. Any thread may use it.
 */
final class StoragePolicy {
    private static final Duration ARRIVALS_SPAN = Duration.ofHours(1);

    private final HostStore store;
    private final HostKey key;
    private final long quota;
    private final Supplier<LineageKeeper> lineages;
    private final Runnable onChange;
    private final Recovery recovery;
    private final RateMeter arrivals = new RateMeter(ARRIVALS_SPAN.toMillis());
    private volatile KeyDirectory directory;
    private volatile boolean rosterPublished;
    private volatile boolean refusedForSpace;
    private boolean directoryUnsaved;

    StoragePolicy(HostStore store, HostKey key, long quota, Supplier<LineageKeeper> lineages, Runnable onChange)
            throws IOException {
        this.store = store;
        this.key = key;
        this.quota = quota;
        this.lineages = lineages;
        this.onChange = onChange;
        directory = new KeyDirectory(key.roster(), List.of());
        Optional<KeyDirectory> published = store.directory().filter(this::hasOurRoster);
        rosterPublished = published.isPresent();
        directory = published.orElse(directory);
        recovery = new Recovery(store, key, rosterPublished);
    }

    HostStore store() {
        return store;
    }

    HostKey key() {
        return key;
    }

    KeyDirectory directory() {
        return directory;
    }

    /** False while the roster is the one in this host's key, and nobody else has shown it. */
    boolean isRosterPublished() {
        return rosterPublished;
    }

    /** Changes with the roster, its forks and the prekeys. */
    long directoryDigest() {
        KeyDirectory now = directory;
        long digest = Bytes.i64(now.roster().signature(), 0);
        for (Roster fork : now.roster().forks()) digest += Bytes.i64(fork.signature(), 0);
        for (WeeklyPrekey prekey : now.prekeys()) digest += Bytes.i64(prekey.signature(), 0);
        return digest;
    }

    Usage usage() throws IOException {
        return store.usage(quota);
    }

    /** Whether anything was refused for lack of space since this was last asked. */
    boolean takeRefusedForSpace() {
        boolean refused = refusedForSpace;
        refusedForSpace = false;
        return refused;
    }

    /**
     * It holds at once, so that a host which cannot write still heeds a removal. The roster in the key may never be
     * published, so it is neither stored nor kept as a fork, but only replaced.
     */
    synchronized void merge(KeyDirectory offered, Today today) {
        if (!rosterPublished && !hasOurRoster(offered)) return;
        int thisWeek = Days.week(today.network() - 1);
        KeyDirectory merged = (rosterPublished ? directory : new KeyDirectory(offered.roster(), List.of()))
                .merge(offered.weeks(thisWeek, KeyDirectory.MAX_WEEKS))
                .weeks(Days.week(today.earliest() - 1), Integer.MAX_VALUE);
        // A clock that stays behind must not make the directory grow until it cannot be read.
        if (merged.prekeys().size() > KeyDirectory.MAX_PREKEYS) merged = merged.weeks(thisWeek, KeyDirectory.MAX_WEEKS);
        if (rosterPublished && Arrays.equals(Encoding.bytesOf(merged::write), Encoding.bytesOf(directory::write)))
            return;
        directory = merged;
        rosterPublished = true;
        directoryUnsaved = true;
        onChange.run();
    }

    /** For the directory that a peer gave when this host asked. */
    synchronized void mergeFrom(Address peer, KeyDirectory theirs, Today today) {
        merge(theirs, today);
        if (recovery.onRosterOf(peer, directory.roster().terms().hosts(), today)) directoryUnsaved |= rosterPublished;
    }

    synchronized void saveDirectory() throws IOException {
        if (!directoryUnsaved) return;
        recovery.beforeRosterIsStored();
        store.saveDirectory(Encoding.bytesOf(directory::write));
        recovery.afterRosterIsStored();
        // Second, or a restart could find a peer's handover, and a roster under which mail is still shared with it.
        store.saveHandovers(() -> lineages.get().handoversToStore());
        directoryUnsaved = false;
    }

    /** What another host has already accepted pays only the base price, and keeps the retention that it was given. */
    Response put(Item item, long proof, boolean fromHost, Today today) throws IOException {
        ItemId id = item.id();
        Optional<HostStore.State> held = store.state(id);
        if (held.filter(state -> fromHost || state.deleted() || state.isWhole()).isPresent()) return progress(id);
        Item.Header header = item.header();
        if (held.isEmpty() && !hasGoodDate(header, fromHost, today))
            return new Response.Refused(Response.Refusal.WRONG_DATE);
        int paid = paid(id, proof, ProofOfWork.baseEffort(item));
        synchronized (this) {
            // It may have come from another host meanwhile, and must not be refused the space that it already has.
            boolean isNew = store.state(id).isEmpty();
            if (isNew && !hasRoom(header.kind(), item.size())) {
                refusedForSpace |= paid > 0;
                return new Response.Refused(Response.Refusal.FULL);
            }
            int price = fromHost ? 1 : price(header.kind());
            if (paid < price) return new Response.Price(price);
            if (isNew) store.add(item, proof, paid, today.latest());
            else store.improveProof(id, proof, paid);
            if (!fromHost && header.kind() != Item.Kind.FILES) arrivals.add(1, millis());
        }
        onChange.run();
        return progress(id);
    }

    /**
     * A chunk needs room, and a stranger's needs the present price, or items that were announced early would fill the host
     * cheaply. Another host's needs none: every stored item has paid the base price, though damage may have hidden that.
     */
    Response putChunk(ItemId id, int index, byte[] chunk, boolean fromHost, Today today) throws IOException {
        Optional<Item> item = store.item(id);
        if (item.isEmpty()) return progress(id);
        if (!item.get().manifest().matches(index, chunk)) return new Response.Refused(Response.Refusal.BAD_REQUEST);
        synchronized (this) {
            HostStore.State state = store.state(id).orElse(null);
            if (state == null || state.deleted() || state.chunks() != index) return progress(id);
            if (!hasRoom(Item.Kind.FILES, chunk.length)) {
                refusedForSpace = true;
                return new Response.Refused(Response.Refusal.FULL);
            }
            int price = price(Item.Kind.FILES);
            if (!fromHost && state.paid() < price) return new Response.Price(price);
            store.addChunk(id, index, chunk, today.latest());
        }
        // It may have taken the place of a damaged one, and the peer may lack those after it.
        for (boolean more = fromHost; more; ) more = store.regainChunk(id);
        onChange.run();
        return progress(id);
    }

    /** The tombstone of an item that is not held is kept too, since the item may be on its way from another host. */
    Response delete(Deletion deletion, boolean fromHost, Today today) throws IOException {
        Tombstone tombstone = deletion.tombstone();
        ItemId id = tombstone.item(directory.roster().newsroom());
        HostStore.State held = store.state(id).orElse(null);
        if (held == null ? today.hasExpired(tombstone.header().expires()) : held.deleted()) return new Response.Done();
        if (held == null) {
            if (today.isInFuture(tombstone.header().day())) return new Response.Refused(Response.Refusal.WRONG_DATE);
            int price = fromHost ? 1 : price(Item.Kind.LETTER);
            if (paid(id, deletion.proof(), ProofOfWork.EFFORT_PER_ITEM) < price) return new Response.Price(price);
        }
        synchronized (this) {
            store.delete(held == null ? deletion : new Deletion(held.proof(), tombstone));
            if (held == null && !fromHost) arrivals.add(1, millis());
        }
        onChange.run();
        return new Response.Done();
    }

    boolean hasRoom(Item.Kind kind, long bytes) throws IOException {
        return usage().of(kind).fits(bytes);
    }

    Response progress(ItemId id) throws IOException {
        // First, so that no run signs for what the one before it lost.
        long during = recovery.isPending()
                ? Response.Progress.RECOVERING
                : lineages.get().current().run();
        HostStore.State state = store.state(id).orElse(null);
        if (state == null || state.deleted()) return absent(id);
        return new Response.Progress(state.chunks(), state.isWhole() ? Receipt.sign(key.seed(), id) : null, during);
    }

    Response absent(ItemId id) throws IOException {
        boolean deleted = store.state(id).filter(HostStore.State::deleted).isPresent();
        return new Response.Refused(deleted ? Response.Refusal.DELETED : Response.Refusal.NOT_HELD);
    }

    /** Or a newer one. */
    private boolean hasOurRoster(KeyDirectory other) {
        return other.roster().terms().number() >= directory.roster().terms().number();
    }

    private boolean hasGoodDate(Item.Header header, boolean fromHost, Today today) {
        if (today.hasExpired(header.expires()) || today.isInFuture(header.day())) return false;
        // One clock that is ahead must not let in items that no reader will take for months.
        if (!fromHost && header.day() - 1 > today.earliest()) return false;
        return fromHost || header.expires() <= directory.roster().latestExpiryOfItem(header.day());
    }

    private synchronized int price(Item.Kind kind) throws IOException {
        int forSpace = usage().of(kind).price();
        return kind == Item.Kind.FILES
                ? forSpace
                : ProofOfWork.priceUnderLoad(forSpace, arrivals.recentTotal(millis()));
    }

    private static int paid(ItemId id, long proof, long baseEffort) {
        return (int) Math.min(ProofOfWork.MAX_PRICE, ProofOfWork.effort(id, proof) / baseEffort);
    }

    private static long millis() {
        return TimeUnit.NANOSECONDS.toMillis(Platform.current().nanoTime());
    }
}
