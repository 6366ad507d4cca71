package org.hollowmere.mail.box;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.mail.facts.Key;
import org.jspecify.annotations.Nullable;

/**
 * Keys outlive their messages, and no reader can delete them. So they have a quota of their own, of the same size, and then a
 * {@link KeyReserve}. Any thread may use it.
 */
final class KeyQuota {
    private static final int CHARGE_PER_KEY = 64;
    private static final int LEAST_CHARGE_PER_RECORD = 512;
    private static final int QUOTA_PER_RESERVE = 4;
    private static final long HOUR = Duration.ofHours(1).toMillis();

    private final long quotaBytes;

    /** For the keys that are done, by the hour of each record's newest. */
    private final NavigableMap<Long, Long> charges = new TreeMap<>();

    /** The first whose keys this run took while the quota had room. */
    private final Set<Address> knownSenders = new HashSet<>();

    private long newest;
    private long charged;
    private @Nullable Long measuredAt;
    private boolean isLoaded;
    private boolean hasHadRoom;
    private @Nullable KeyReserve reserve;

    KeyQuota(long quotaBytes) {
        this.quotaBytes = quotaBytes;
    }

    /** The new keys of one record. */
    synchronized void onDone(List<Key> keys) {
        if (keys.isEmpty()) return;
        long time = keys.stream().mapToLong(Key::sentAt).max().orElseThrow();
        charges.merge(time / HOUR, Math.max(LEAST_CHARGE_PER_RECORD, (long) keys.size() * CHARGE_PER_KEY), Long::sum);
        newest = Math.max(newest, time);
    }

    /** It has been told of all that earlier runs wrote. */
    synchronized void onLoaded() {
        if (!isLoaded) measuredAt = null;
        isLoaded = true;
    }

    /** Takes room for a new key, if there is any. */
    synchronized boolean admit(Address sender, long networkTime) {
        if (measuredAt == null || Math.abs(networkTime - measuredAt) > HOUR) {
            charged = charges.tailMap((networkTime - Key.LIFE_MILLIS) / HOUR).values().stream()
                    .mapToLong(it -> it)
                    .sum();
            measuredAt = networkTime;
        }
        if (charged < quotaBytes) {
            hasHadRoom |= isLoaded;
            KeyReserve.remember(sender, knownSenders);
        } else if (!reserve(networkTime).take(sender, knownSenders.contains(sender), networkTime)) {
            return false;
        }
        charged += CHARGE_PER_KEY;
        return true;
    }

    /** So that restarts do not refill it, the newest key of an earlier run counts as having emptied it. */
    private KeyReserve reserve(long networkTime) {
        if (reserve != null) return reserve;
        long size = quotaBytes / CHARGE_PER_KEY / QUOTA_PER_RESERVE;
        reserve = new KeyReserve(size, Key.LIFE_MILLIS, hasHadRoom ? networkTime : newest);
        if (!hasHadRoom) reserve.empty();
        return reserve;
    }
}
