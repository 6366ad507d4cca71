package org.hollowmere.newsroom.journalist;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.hollowmere.core.wire.Id;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.hollowmere.newsroom.format.Item;
import org.hollowmere.newsroom.format.ItemId;
import org.hollowmere.store.sql.Database;
import org.hollowmere.store.wire.Encoding;

/** Each item that a desk has dealt with, until the hosts can no longer have it. A host cannot replay it, even after it is deleted. */
final class SeenItems {
    enum State {
        OPENED,
        /** It is junk, or is only for colleagues. */
        UNOPENED,
        /** The hosts have been told that they need not keep it past its date. */
        RELEASED,
        /** The hosts have its tombstone. */
        DELETED,
        /** The desk has forgotten whether it opened, or an earlier version did not say. */
        NOT_RECORDED
    }

    /** @param roster the {@link Roster#revision} that did not vouch for it, or {@link #FINAL} */
    record Seen(int expires, int roster, State state) {
        static Seen of(Item.Header header, State state) {
            return new Seen(header.expires(), FINAL, state);
        }

        static Seen read(WireReader in) throws Malformed {
            return new Seen(
                    Encoding.number(in),
                    Encoding.number(in),
                    in.remaining() == 0 ? State.NOT_RECORDED : in.oneOf(State.values()));
        }

        Seen as(State changed) {
            return new Seen(expires, roster, changed);
        }
    }

    /** Raise it whenever a desk learns to read letters that it could not. What it passed over is then tried once more. */
    static final int READER_VERSION = 1;

    private static final int FINAL = Integer.MAX_VALUE;

    /** No item has this id. What is stored under it is the latest expiry of those that have been forgotten. */
    private static final ItemId FORGOTTEN = new ItemId(new byte[Id.SIZE]);

    private final Vault vault;
    private final Map<ItemId, Seen> items = new ConcurrentHashMap<>();
    private final Set<ItemId> unopenedByEarlierReader = ConcurrentHashMap.newKeySet();
    private volatile int forgottenUpTo;

    SeenItems(Vault vault) throws IOException {
        this.vault = vault;
        vault.forEach(Vault.Kind.SEEN, record -> {
            ItemId id = ItemId.read(record);
            items.put(id, Seen.read(record));
            if (isIn(State.UNOPENED, id) && readerVersion(record) < READER_VERSION) unopenedByEarlierReader.add(id);
        });
        Seen forgotten = items.remove(FORGOTTEN);
        forgottenUpTo = forgotten == null ? -1 : forgotten.expires;
    }

    /** From the end of a record. The first readers stored none. */
    static int readerVersion(WireReader record) throws Malformed {
        return record.remaining() == 0 ? 0 : record.u8();
    }

    boolean isUnopenedByEarlierReader(ItemId item) {
        return unopenedByEarlierReader.contains(item);
    }

    Map<ItemId, Seen> all() {
        return Collections.unmodifiableMap(items);
    }

    boolean has(ItemId item) {
        return items.containsKey(item);
    }

    boolean isIn(State state, ItemId item) {
        Seen seen = items.get(item);
        return seen != null && seen.state == state;
    }

    /** Whether an item of this expiry may have been dealt with, although {@link #has} no longer says so. */
    boolean mayHaveForgotten(int expires) {
        return expires <= forgottenUpTo;
    }

    /** The letters that this desk could not open, and that the hosts may still have. */
    List<ItemId> unopened() {
        return where(seen -> seen.state == State.UNOPENED);
    }

    /** Whether one of them has yet to expire. */
    boolean hasUnopened() {
        return items.values().stream()
                .anyMatch(seen -> seen.state == State.UNOPENED && !mayHaveForgotten(seen.expires));
    }

    void put(Map<ItemId, Seen> changed) throws IOException {
        if (!changed.isEmpty()) put(changed, () -> {});
    }

    /** In one transaction with what else the items change. */
    void put(Map<ItemId, Seen> changed, Database.Changes alongside) throws IOException {
        vault.transaction(() -> {
            for (Map.Entry<ItemId, Seen> each : changed.entrySet()) save(each.getKey(), each.getValue());
            alongside.make();
        });
        items.putAll(changed);
        unopenedByEarlierReader.removeAll(changed.keySet());
    }

    /** Until the desk is locked, so that the hosts' copies can take the place of damaged letters. */
    void overlook(Predicate<ItemId> damaged) {
        items.keySet().removeIf(damaged);
    }

    /** So that they are taken as if they were new. */
    void forget(List<ItemId> ids) throws IOException {
        if (ids.isEmpty()) return;
        vault.transaction(() -> {
            for (ItemId id : ids) {
                vault.delete(Vault.Kind.SEEN, id);
                vault.delete(Vault.Kind.DEFERRED, id);
            }
        });
        ids.forEach(items::remove);
    }

    /** Forgets the replies that were passed over under another roster, since this one may vouch for them. */
    void forgetDeferred(int roster) throws IOException {
        forget(where(seen -> seen.roster != FINAL
                && seen.roster != roster
                && seen.state != State.DELETED
                && !mayHaveForgotten(seen.expires)));
    }

    /** Call this only if the desk has every letter that expired before {@code day}. One that has yet to be released is kept. */
    void forgetExpired(int day, int dayForUnopened) throws IOException {
        Predicate<Seen> isDue = seen -> switch (seen.state) {
            case OPENED -> false;
            case RELEASED, DELETED -> seen.expires < day;
            case UNOPENED, NOT_RECORDED -> seen.expires < dayForUnopened;
        };
        int latest = items.values().stream()
                .filter(isDue)
                .mapToInt(Seen::expires)
                .max()
                .orElse(-1);
        if (latest > forgottenUpTo) {
            save(FORGOTTEN, new Seen(latest, FINAL, State.OPENED));
            forgottenUpTo = latest;
        }
        forget(where(seen -> isDue.test(seen) && mayHaveForgotten(seen.expires)));
    }

    private List<ItemId> where(Predicate<Seen> test) {
        return items.entrySet().stream()
                .filter(each -> test.test(each.getValue()))
                .map(Map.Entry::getKey)
                .toList();
    }

    private void save(ItemId id, Seen seen) throws IOException {
        vault.put(
                Vault.Kind.SEEN,
                id,
                out -> out.bytes(id.reveal())
                        .u32(seen.expires)
                        .u32(seen.roster)
                        .u8(seen.state.ordinal())
                        .u8(READER_VERSION));
    }
}
