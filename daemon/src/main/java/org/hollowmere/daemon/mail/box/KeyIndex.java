package org.hollowmere.daemon.mail.box;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.daemon.mail.box.Storage.Item;
import org.hollowmere.daemon.mail.box.Storage.Name;
import org.hollowmere.daemon.mail.box.Storage.Page;
import org.hollowmere.daemon.mail.box.Storage.Section;
import org.jspecify.annotations.Nullable;

/**
 * The keys that a mailbox has seen. A key is stored in its message until that is erased, and only then in a record of keys.
 * So no disk, however old or torn, has a key that stands for a message which was never read.
 *
 * <p>Keys outlive their messages, and no reader can delete them. So they have a quota of their own, of the same size, and
 * then a {@link KeyReserve}.
 */
final class KeyIndex {
    static final String KEYS = "CREATE TABLE keys (digest BLOB PRIMARY KEY, stored_at, parcel, seq) WITHOUT ROWID";
    static final String PINS = "CREATE TABLE pins (digest BLOB PRIMARY KEY, stored_at, parcel, seq) WITHOUT ROWID";
    static final String RECORDS = "CREATE TABLE key_records (position BLOB PRIMARY KEY, newest, charge) WITHOUT ROWID";

    private static final int CHARGE_PER_KEY = 64;
    private static final int LEAST_CHARGE_PER_RECORD = 512;
    private static final int QUOTA_PER_RESERVE = 4;
    private static final long MEASURE_EVERY_MILLIS = Duration.ofHours(1).toMillis();

    private record Known(
            long storedAt, boolean isThatLetter, @Nullable Position parcel) {}

    private final Storage storage;
    private final Scratch scratch;
    private final OwnRecords own;
    /** Pins have a writer of their own, since another thread writes keys meanwhile. */
    private final OwnRecords pinWriter = new OwnRecords(() -> Import.EPOCH + 1);
    /** For each writer, the last of its records that has been loaded. It writes them one after the other. */
    private final Map<Long, Position> loaded = new HashMap<>();

    private volatile boolean hasPins;
    private long charged;
    private @Nullable Long measuredAt;
    private boolean isLoaded;
    private boolean hasHadRoom;
    private @Nullable KeyReserve reserve;

    KeyIndex(Storage storage, Scratch scratch, OwnRecords own) {
        this.own = own;
        this.storage = storage;
        this.scratch = scratch;
    }

    /** Fetches the records that it has not seen. For one thread at a time. */
    void load() throws StorageFailure, Malformed {
        for (Position after = Position.START; ; ) {
            Page page = storage.list(Section.KEYS, after);
            for (Item item : page.items()) {
                Position position = item.name().position();
                after = loaded.merge(
                        position.writer(), position, (last, _) -> last.count() >= position.count() ? last : position);
                if (after != position) continue;
                if (item.version() == KeyPin.RECORD_VERSION) addPins(position, KeyPin.parse(item.body()));
                else add(position, MessageKey.parse(item.body()));
            }
            if (!page.more()) break;
        }
        synchronized (this) {
            if (!isLoaded) measuredAt = null;
            isLoaded = true;
        }
    }

    /** Of a record that has been fetched or written. */
    synchronized void add(Position record, List<MessageKey> keys) throws StorageFailure {
        for (MessageKey key : keys) {
            scratch.update(
                    "INSERT INTO keys VALUES (?1, ?2, NULL, NULL) ON CONFLICT DO UPDATE SET stored_at = ?2, parcel = NULL WHERE stored_at <= ?2",
                    key.digest(),
                    key.storedAt());
        }
        long newest = keys.stream().mapToLong(MessageKey::storedAt).max().orElse(0);
        long charge = Math.max(LEAST_CHARGE_PER_RECORD, (long) keys.size() * CHARGE_PER_KEY);
        scratch.update("REPLACE INTO key_records VALUES (?, ?, ?)", record, newest, charge);
    }

    boolean has(KeyPin pin) throws StorageFailure {
        String sql = "SELECT count(*) FROM pins WHERE digest = ? AND parcel = ? AND seq = ?";
        return hasPins && scratch.number(sql, pin.key().digest(), pin.parcel(), pin.seq()) > 0;
    }

    boolean isPinned(Position parcel) throws StorageFailure {
        return scratch.number("SELECT count(*) FROM pins WHERE parcel = ?", parcel) > 0;
    }

    void write(List<KeyPin> pins, long networkTime) throws StorageFailure {
        synchronized (pinWriter) {
            for (int from = 0; from < pins.size(); from += KeyPin.MAX_PER_RECORD) {
                List<KeyPin> some = pins.subList(from, Math.min(pins.size(), from + KeyPin.MAX_PER_RECORD));
                var name = new Name(Section.KEYS, pinWriter.next(networkTime));
                storage.write(List.of(new Item(name, KeyPin.RECORD_VERSION, KeyPin.toBytes(some))));
                addPins(name.position(), some);
            }
        }
    }

    /** Whether a message with that key need not be stored. False if that is not known yet. */
    synchronized boolean has(byte[] digest, long networkTime) throws StorageFailure {
        Known known = find(digest, Position.START, 0);
        return known != null && !mayBeTakenBack(known) && networkTime - known.storedAt <= MessageKey.LIFE_MILLIS;
    }

    /** Before {@link #claim}: a letter may be dropped as a repeat only if the one that it repeats stays. It may wait for hosts. */
    void secureOriginalOf(Parcel parcel, Parcel.Letter letter) throws StorageFailure {
        if (hasPins) {
            scratch.update("""
                    REPLACE INTO keys SELECT * FROM pins WHERE digest = ?1 AND abs(stored_at - ?2) <= ?3
                    AND NOT EXISTS (SELECT 1 FROM keys WHERE digest = ?1 AND stored_at >= pins.stored_at - ?3)""", letter.digest(), parcel.storedAt(), MessageKey.LIFE_MILLIS);
        }
        Known known = find(letter.digest(), parcel.position(), letter.seq());
        if (known == null || known.parcel == null || known.parcel.equals(parcel.position()) || !mayBeTakenBack(known))
            return;
        if (storage.keep(known.parcel)) return;
        scratch.update("DELETE FROM pins WHERE digest = ? AND parcel = ?", letter.digest(), known.parcel);
        scratch.update("DELETE FROM keys WHERE digest = ? AND parcel = ?", letter.digest(), known.parcel);
    }

    /** Whether a stored letter is the one that is shown of those with its key. Unless one is pinned, the first that is asked about is. */
    synchronized boolean claim(Parcel parcel, Parcel.Letter letter) throws StorageFailure {
        Known known = find(letter.digest(), parcel.position(), letter.seq());
        if (known != null && Math.abs(parcel.storedAt() - known.storedAt) <= MessageKey.LIFE_MILLIS)
            return known.isThatLetter;
        if (known == null || known.storedAt < parcel.storedAt()) {
            scratch.update(
                    "REPLACE INTO keys VALUES (?, ?, ?, ?)",
                    letter.digest(),
                    parcel.storedAt(),
                    parcel.position(),
                    letter.seq());
        }
        return true;
    }

    /**
     * Of a letter that {@link #claim} has called a repeat. If either is in a drop, a later run may meet the two in the other order,
     * and without this pin each could be erased as a repeat of the other.
     */
    Optional<KeyPin> pinOfOriginal(Parcel parcel, Parcel.Letter repeat) throws StorageFailure {
        for (KeyPin pin : scratch.query(
                "SELECT parcel, stored_at, seq FROM keys WHERE digest = ? AND parcel IS NOT NULL",
                row -> new KeyPin(
                        new MessageKey(repeat.digest(), row.getLong(2)), ParcelIndex.position(row), row.getLong(3)),
                repeat.digest())) {
            boolean mayChangePlaces = !pin.parcel().equals(parcel.position())
                    && (pin.parcel().isInDrop() || parcel.position().isInDrop());
            if (mayChangePlaces && !has(pin)) return Optional.of(pin);
        }
        return Optional.empty();
    }

    /** False if the hosts have refused them. */
    boolean writeUnlessRefused(List<KeyPin> pins) throws StorageFailure {
        return MailStore.unlessRefused(() -> {
            write(pins);
            return true;
        });
    }

    void write(List<KeyPin> pins) throws StorageFailure {
        if (!pins.isEmpty() && storage instanceof LogRecovery.Hosts hosts) write(pins, hosts.surelyPast());
    }

    /** Takes room for a new key, if there is any. */
    synchronized boolean admit(Address sender, long networkTime) throws StorageFailure {
        if (measuredAt == null || Math.abs(networkTime - measuredAt) > MEASURE_EVERY_MILLIS) {
            charged = scratch.number(
                    "SELECT total(charge) FROM key_records WHERE newest >= ?", networkTime - MessageKey.LIFE_MILLIS);
            measuredAt = networkTime;
        }
        if (charged < storage.quotaBytes()) hasHadRoom |= isLoaded;
        else if (!reserve(networkTime).take(sender, networkTime)) return false;
        charged += CHARGE_PER_KEY;
        return true;
    }

    /** Some of the records whose keys cannot keep out any message that was stored from that time on. */
    List<Name> expiredBy(long time) throws StorageFailure {
        return scratch.query(
                "SELECT position FROM key_records WHERE newest < ? LIMIT " + Storage.MAX_RECORDS,
                row -> new Name(Section.KEYS, ParcelIndex.position(row)),
                time - MessageKey.LIFE_MILLIS);
    }

    synchronized void onErased(List<Name> records) throws StorageFailure {
        for (Name name : records) scratch.update("DELETE FROM key_records WHERE position = ?", name.position());
    }

    synchronized void forgetExpiredBy(long time) throws StorageFailure {
        scratch.update("DELETE FROM keys WHERE stored_at < ?", time - MessageKey.LIFE_MILLIS);
        scratch.update("DELETE FROM pins WHERE stored_at < ?", time - MessageKey.LIFE_MILLIS);
    }

    /** Of two pins for one key the later counts: its writer would have followed the earlier, had that been confirmed. */
    private synchronized void addPins(Position record, List<KeyPin> pins) throws StorageFailure {
        long newest = 0;
        for (KeyPin pin : pins) {
            MessageKey key = pin.key();
            scratch.update(
                    "REPLACE INTO pins VALUES (?, ?, ?, ?)", key.digest(), key.storedAt(), pin.parcel(), pin.seq());
            newest = Math.max(newest, key.storedAt());
        }
        scratch.update("REPLACE INTO key_records VALUES (?, ?, 0)", record, newest);
        hasPins = true;
    }

    /** Another run's unread message may have had no receipt. */
    private boolean mayBeTakenBack(Known known) {
        return storage.isRemote() && known.parcel != null && !own.has(known.parcel);
    }

    private @Nullable Known find(byte[] digest, Position parcel, long seq) throws StorageFailure {
        List<Known> found = scratch.query(
                "SELECT parcel, stored_at, parcel IS ? AND seq = ? FROM keys WHERE digest = ?",
                row -> new Known(
                        row.getLong(2), row.getBoolean(3), row.getBytes(1) == null ? null : ParcelIndex.position(row)),
                parcel,
                seq,
                digest);
        return found.isEmpty() ? null : found.getFirst();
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
