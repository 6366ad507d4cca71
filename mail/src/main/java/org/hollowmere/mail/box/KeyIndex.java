package org.hollowmere.mail.box;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.mail.box.Storage.Item;
import org.hollowmere.mail.box.Storage.Name;
import org.hollowmere.mail.box.Storage.Page;
import org.hollowmere.mail.box.Storage.Section;
import org.hollowmere.mail.facts.Position;
import org.hollowmere.mail.facts.StorageFailure;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a mailbox has seen. A key is stored in its message until that is acknowledged, and only then in a record of
 * keys. So no disk, however old or torn, has a key that stands for a message which was never read. Nothing but such a record
 * lets a repeat be erased.
 *
 * <p>Keys outlive their messages, and no reader can delete them. So they have a quota of their own, of the same size, and
 * then a {@link KeyReserve}.
 */
final class KeyIndex {
    /** A key that is not acknowledged is that of a message which this run has confirmed. */
    static final String KEYS =
            "CREATE TABLE keys (digest BLOB, stored_at, until, acknowledged, parcel, PRIMARY KEY (digest, stored_at)) WITHOUT ROWID";

    static final String RECORDS =
            "CREATE TABLE key_records (position BLOB PRIMARY KEY, newest, until, charge) WITHOUT ROWID";

    /** A record that is written now is of an epoch that began within the hour. The second hour is for slow writes. */
    private static final long OPEN_EPOCH_SECONDS = 2 * OwnRecords.EPOCH_SECONDS;

    private static final int CHARGE_PER_KEY = 64;
    private static final int LEAST_CHARGE_PER_RECORD = 512;
    private static final int QUOTA_PER_RESERVE = 4;
    private static final long MEASURE_EVERY_MILLIS = Duration.ofHours(1).toMillis();

    private static final long RENEW_USE_AFTER_MILLIS = Duration.ofHours(12).toMillis();

    private final Storage storage;
    private final Scratch scratch;
    private final Originals originals;

    /** For each epoch of each writer, the last of its records that has been loaded. It writes them one after the other. */
    private final NavigableMap<Position, Position> loaded = new TreeMap<>();

    private Position loadFrom = Position.START;
    private long charged;
    private @Nullable Long measuredAt;
    private boolean isLoaded;
    private boolean hasHadRoom;
    private @Nullable KeyReserve reserve;

    /** The first whose keys this run took while the quota had room. */
    private final Set<Address> knownSenders = new HashSet<>();

    KeyIndex(Storage storage, Scratch scratch, Originals originals) {
        this.originals = originals;
        this.storage = storage;
        this.scratch = scratch;
    }

    /** Fetches the records that it has not seen. For one thread at a time. */
    void load() throws StorageFailure, Malformed {
        for (Position after = loadFrom; ; ) {
            Page page = storage.list(Section.KEYS, after);
            for (Item item : page.items()) {
                Position position = item.name().position();
                after = loaded.getOrDefault(position.withCount(0), Position.START);
                if (after.compareTo(position) >= 0) continue;
                add(item);
                loaded.put(position.withCount(0), position);
                after = position;
            }
            if (!page.more()) break;
        }
        // An epoch can be in the future, if the time has gone back.
        long now = storage instanceof Election.Hosts hosts ? hosts.surelyPast() / 1000 : Long.MAX_VALUE;
        if (!loaded.isEmpty())
            loadFrom = new Position(Math.max(0, Math.min(now, loaded.lastKey().began()) - OPEN_EPOCH_SECONDS), 0, 0);
        loaded.headMap(loadFrom).clear();
        synchronized (this) {
            if (!isLoaded) measuredAt = null;
            isLoaded = true;
        }
    }

    /** Of a record that has been fetched or written. */
    synchronized void add(Item record) throws StorageFailure, Malformed {
        Position position = record.name().position();
        CopyList copies = CopyList.of(record).orElse(null);
        if (copies != null) {
            add(position, copies);
            return;
        }
        long life = record.version() == MessageKey.DROP_RECORD_VERSION
                ? MessageKey.LIFE_IN_DROP_MILLIS
                : MessageKey.LIFE_MILLIS;
        List<MessageKey> keys = MessageKey.parse(record.body());
        for (MessageKey key : keys) add(key, key.storedAt() + life, true, Position.START);
        long newest = keys.stream().mapToLong(MessageKey::storedAt).max().orElse(0);
        long charge = record.version() == LabelUse.RECORD_VERSION
                ? 0
                : Math.max(LEAST_CHARGE_PER_RECORD, (long) keys.size() * CHARGE_PER_KEY);
        scratch.update("REPLACE INTO key_records VALUES (?, ?, ?, ?)", position, newest, newest + life, charge);
    }

    synchronized void add(Position record, CopyList list) throws StorageFailure {
        for (CopyList.Named it : list.copies()) {
            if (list.kind() == CopyList.PINS) originals.onPinned(it, list.ballot(), record);
            else originals.onDetached(it.copy());
        }
        long until =
                list.copies().stream().mapToLong(it -> it.copy().until()).max().orElse(0);
        scratch.update("REPLACE INTO key_records VALUES (?, 0, ?, 0)", record, until);
    }

    /** Such a message stays until a copy of it is acknowledged, so no more copies are needed. A repeat must not prolong its key. */
    synchronized void onConfirmed(List<KeyPin> copies) throws StorageFailure {
        if (!isLoaded) return;
        for (KeyPin copy : copies)
            if (!has(copy.key().digest(), copy.key().storedAt())) add(copy.key(), copy.until(), false, copy.parcel());
    }

    /** Whether a message with that key need not be stored. False if that is not known yet. */
    boolean has(byte[] digest, long networkTime) throws StorageFailure {
        return scratch.number("SELECT count(*) FROM keys WHERE digest = ? AND until >= ?", digest, networkTime) > 0;
    }

    /** The parcels on whose strength {@link #has} would say so. */
    List<Position> unreadWith(byte[] digest) throws StorageFailure {
        return scratch.query(
                "SELECT parcel FROM keys WHERE digest = ? AND NOT acknowledged", ParcelIndex::position, (Object)
                        digest);
    }

    void forgetUnread(byte[] digest) throws StorageFailure {
        scratch.update("DELETE FROM keys WHERE digest = ? AND NOT acknowledged", (Object) digest);
    }

    boolean isAcknowledged(KeyPin copy) throws StorageFailure {
        String sql = "SELECT count(*) FROM keys WHERE digest = ? AND stored_at <= ? AND until >= ? AND acknowledged";
        return scratch.number(sql, copy.key().digest(), copy.until(), copy.key().storedAt()) > 0;
    }

    /** Whether that repeat of an acknowledged message is the first to have come through the drop, whose keys last longer. */
    boolean isFirstInDrop(KeyPin repeat) throws StorageFailure {
        String sql =
                "SELECT count(*) FROM keys WHERE digest = ? AND until >= ? AND until - stored_at > ? AND acknowledged";
        return repeat.parcel().isInDrop()
                && scratch.number(sql, repeat.key().digest(), repeat.key().storedAt(), MessageKey.LIFE_MILLIS) == 0;
    }

    /** The streams with that label of which mail has lately been erased. */
    List<LabelUse> usesOf(String label) throws StorageFailure {
        return scratch.query(
                "SELECT digest, max(stored_at) FROM keys WHERE digest BETWEEN ? AND ? GROUP BY digest",
                row -> new LabelUse(new MessageKey(row.getBytes(1), row.getLong(2))),
                LabelUse.bound(label, 0),
                LabelUse.bound(label, -1));
    }

    /** Whether that use of the label is on record for the seven days that are promised. */
    boolean hasFreshUse(String label, String stream, long networkTime) throws StorageFailure {
        return has(
                LabelUse.of(label, stream, networkTime).key().digest(),
                networkTime + MessageKey.LIFE_MILLIS - RENEW_USE_AFTER_MILLIS);
    }

    /** The pinned copies up to that {@code seq} that are neither acknowledged nor detached. They need not be stored any more. */
    List<CopyList.Named> awaitingAck(Originals.By by, String name, long seq) throws StorageFailure {
        var awaiting = new ArrayList<CopyList.Named>();
        for (CopyList.Named it : originals.named(by, name, seq)) {
            if (isAcknowledged(it.copy()) || originals.isDetached(it.copy())) originals.forget(it);
            else awaiting.add(it);
        }
        return awaiting;
    }

    /** Whether a record has taken so long, as in a suspend, that other runs may no longer look for it. It must then be written anew. */
    static boolean isOverlooked(Position record, long networkTime) {
        return networkTime / 1000 - record.began() > OPEN_EPOCH_SECONDS - 60;
    }

    /** Takes room for a new key, if there is any. */
    synchronized boolean admit(Address sender, long networkTime) throws StorageFailure {
        if (measuredAt == null || Math.abs(networkTime - measuredAt) > MEASURE_EVERY_MILLIS) {
            charged = scratch.number(
                    "SELECT total(charge) FROM key_records WHERE newest >= ?", networkTime - MessageKey.LIFE_MILLIS);
            measuredAt = networkTime;
        }
        if (charged < storage.quotaBytes()) {
            hasHadRoom |= isLoaded;
            KeyReserve.remember(sender, knownSenders);
        } else if (!reserve(networkTime).take(sender, knownSenders.contains(sender), networkTime)) {
            return false;
        }
        charged += CHARGE_PER_KEY;
        return true;
    }

    /** Some of the records whose keys cannot keep out any message that was stored from that time on. */
    List<Name> expiredBy(long time) throws StorageFailure {
        return scratch.query(
                "SELECT position FROM key_records WHERE until < ? LIMIT " + Storage.MAX_RECORDS,
                row -> new Name(Section.KEYS, ParcelIndex.position(row)),
                time);
    }

    synchronized void onErased(List<Name> records) throws StorageFailure {
        for (Name name : records) scratch.update("DELETE FROM key_records WHERE position = ?", name.position());
    }

    synchronized void forgetExpiredBy(long time) throws StorageFailure {
        scratch.update("DELETE FROM keys WHERE until < ?", time);
        originals.forgetExpiredBy(time);
    }

    private void add(MessageKey key, long until, boolean isAcknowledged, Position parcel) throws StorageFailure {
        scratch.update(
                "INSERT INTO keys VALUES (?1, ?2, ?3, ?4, ?5) ON CONFLICT DO UPDATE SET until = max(until, ?3), acknowledged = max(acknowledged, ?4)",
                key.digest(),
                key.storedAt(),
                until,
                isAcknowledged,
                parcel);
    }

    /** So that restarts do not refill it, the newest key of an earlier run counts as having emptied it. */
    private KeyReserve reserve(long networkTime) throws StorageFailure {
        if (reserve != null) return reserve;
        long size = storage.quotaBytes() / CHARGE_PER_KEY / QUOTA_PER_RESERVE;
        long fullAt = hasHadRoom ? networkTime : scratch.number("SELECT max(newest) FROM key_records WHERE charge > 0");
        reserve = new KeyReserve(size, MessageKey.LIFE_MILLIS, fullAt);
        if (!hasHadRoom) reserve.empty();
        return reserve;
    }
}
