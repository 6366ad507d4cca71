package org.hollowmere.core.netdb.client;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.record.BlindedKey;
import org.hollowmere.core.netdb.record.DailyKeys;
import org.hollowmere.core.netdb.record.FreshnessSignature;
import org.hollowmere.core.netdb.record.LeaseRecord;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.core.tunnel.cell.Lease;
import org.hollowmere.core.tunnel.cell.Nack;
import org.hollowmere.core.wire.Malformed;
import org.jspecify.annotations.Nullable;

/**
 * One destination's lookups. It has its own cache, so that timing cannot link it to other destinations on the router.
 */
public final class LookupClient {
    public enum Failure {
        NOT_FOUND,
        /** No record, but there was one recently, so a renewal may only be late. */
        LAPSED,
        TIMEOUT,
        /** No tunnels, an unsynchronised clock, or too many lookups at once. */
        NOT_READY
    }

    public interface Listener {
        void onFound(LeaseSet leaseSet);

        void onFailed(Failure failure);

        /** Whether the lookup passes those that wait for a congestion window. */
        default boolean isUrgent() {
            return false;
        }
    }

    private static final int MAX_AT_ONCE = 512;

    /**
     * How long a negative result is cached. Two lying cache nodes can hide a restart for this long, so it is well under
     * the 45 s of promise 4.
     */
    private static final long NEGATIVE_CACHE_MILLIS = 30_000;

    /**
     * The cache lifetime for a busy destination. Its share changes every second, and limits load only if senders follow
     * it.
     */
    private static final long BUSY_REUSE_MILLIS = 3_000;

    private record Known(FreshnessSignature freshness, LeaseSet leaseSet, long heardAt) {}

    private record Waiter(long newerThan, boolean mayUseCache, long requestedAt, Listener listener) {}

    private final Environment env;
    private final FloodfillTable table;
    private final TunnelRpcClient tunnelRpc;
    private final LookupObserver observer;
    private final ExpiringMap<Address, Known> cache;
    /** Recent negative results that a quorum of replicas confirmed. */
    private final ExpiringMap<Address, Failure> negativeCache;

    private final Map<Address, Pending> pending = new LinkedHashMap<>();

    public LookupClient(Environment env, FloodfillTable table, TunnelRpcClient tunnelRpc, LookupObserver observer) {
        this.env = env;
        this.table = table;
        this.tunnelRpc = tunnelRpc;
        this.observer = observer;
        this.cache = new ExpiringMap<>(env.timers(), FreshnessSignature.GOOD_FOR_MILLIS, 256);
        this.negativeCache = new ExpiringMap<>(env.timers(), NEGATIVE_CACHE_MILLIS, 64);
    }

    /**
     * Answers once, never from inside this call. The cache is used only for a version above {@code newerThan}, which is
     * negative if the caller has none. When the caller is refreshing a known lease set, a miss at two cache nodes
     * returns LAPSED without asking the replicas.
     */
    public void lookUp(Address address, long newerThan, boolean mayUseCache, Listener listener) {
        var waiter = new Waiter(newerThan, mayUseCache, env.now(), listener);
        env.timers().defer(() -> begin(address, waiter));
    }

    public void onNack(long target, Nack nack) {
        if (nack != Nack.UNREACHABLE && nack != Nack.STALLED) return;
        tunnelRpc.onSilent(target);
        for (Pending lookup : pending.values()) lookup.search.onUnreachable(target);
    }

    public void close() {
        for (Pending lookup : List.copyOf(pending.values())) lookup.onFailed(Failure.NOT_READY);
    }

    private void begin(Address address, Waiter waiter) {
        LeaseSet cached = reusable(cache.get(address));
        Pending lookup = pending.get(address);
        if (cached != null && waiter.mayUseCache && cached.version() > waiter.newerThan) {
            observer.onResolved(address, cached, waiter.requestedAt, true);
            waiter.listener.onFound(cached);
        } else if (lookup != null) {
            lookup.waiters.add(waiter);
        } else if (pending.size() >= MAX_AT_ONCE || !env.time().isSynchronised() || table.size() == 0) {
            env.timers().after(500, () -> waiter.listener.onFailed(Failure.NOT_READY));
        } else {
            try {
                lookup = new Pending(address, waiter);
                pending.put(address, lookup);
                lookup.search.round();
            } catch (Malformed _) {
                waiter.listener.onFailed(Failure.NOT_FOUND); // The address is not a valid key, so nobody can host it.
            }
        }
    }

    private @Nullable LeaseSet reusable(@Nullable Known known) {
        boolean outdated = known != null && known.leaseSet.isBusy() && env.now() - known.heardAt > BUSY_REUSE_MILLIS;
        return outdated ? null : usable(known);
    }

    /**
     * Checks freshness and removes expired leases. Every result, cached or not, passes through here when it is
     * returned.
     */
    private @Nullable LeaseSet usable(@Nullable Known known) {
        NetworkTime time = env.time();
        if (known == null || !time.isSynchronised() || !known.freshness.isFresh(time.latest())) return null;
        LeaseSet all = known.leaseSet;
        List<Lease> live =
                all.leases().stream().filter(lease -> lease.isLive(time)).toList();
        return live.isEmpty()
                ? null
                : new LeaseSet(all.version(), all.incarnation(), all.startedBy(), all.preKey(), live);
    }

    private final class Pending implements Lookup.Listener {
        final List<Waiter> waiters = new ArrayList<>(1);
        final Lookup search;
        private final Address address;
        private final DailyKeys keys;
        private boolean heard;

        Pending(Address address, Waiter first) throws Malformed {
            this.address = address;
            waiters.add(first);
            keys = DailyKeys.of(env.crypto(), address, DailyKeys.day(env.time().now()));
            var key = new BlindedKey(env.crypto().blind(address.reveal(), keys.blindingFactor()));
            search = new Lookup(env, table, tunnelRpc, key, this);
        }

        @Override
        public Lookup.Use onRecord(LeaseRecord record, boolean othersAwaited) {
            Known newest = keep(record);
            if (newest == null) return Lookup.Use.USELESS;
            heard = true;
            boolean isNews = waiters.stream().anyMatch(waiter -> newest.freshness.version() > waiter.newerThan);
            return (isNews || !othersAwaited) && completeWithKnownRecord()
                    ? Lookup.Use.ENOUGH
                    : Lookup.Use.WAIT_FOR_NEWER;
        }

        /** Under long queues every reply may miss its deadline, so a late record is kept for the next lookup. */
        @Override
        public void onLateRecord(LeaseRecord record) {
            if (heard || keep(record) == null) return;
            heard = true;
            Pending next = pending.get(address);
            if (next != null) next.heard = true;
        }

        @Override
        public boolean completeWithKnownRecord() {
            LeaseSet leaseSet = heard ? usable(cache.get(address)) : null;
            if (leaseSet == null) return false;
            pending.remove(address);
            for (Waiter waiter : waiters) {
                observer.onResolved(address, leaseSet, waiter.requestedAt, false);
                waiter.listener.onFound(leaseSet);
            }
            return true;
        }

        /**
         * When a popular destination stops, thousands keep looking it up. They must not all reach its eight replicas.
         */
        @Override
        public boolean failWithoutReplicas() {
            // Any floodfill can be a cache node, so "not found" always takes the replicas' word.
            boolean lapsed = isRefresh() || negativeCache.get(address) == Failure.LAPSED;
            if (lapsed) fail(Failure.LAPSED);
            return lapsed;
        }

        @Override
        public boolean isUrgent() {
            return waiters.stream().anyMatch(waiter -> waiter.listener.isUrgent());
        }

        @Override
        public boolean isFirstContact() {
            return !isRefresh() && !negativeCache.has(address);
        }

        @Override
        public void onFailed(Failure failure) {
            if (failure == Failure.NOT_FOUND || failure == Failure.LAPSED) negativeCache.put(address, failure);
            fail(failure);
        }

        private boolean isRefresh() {
            return waiters.stream().allMatch(waiter -> waiter.newerThan >= 0);
        }

        private void fail(Failure failure) {
            search.stop();
            if (completeWithKnownRecord()) return;
            pending.remove(address);
            for (Waiter waiter : waiters) waiter.listener.onFailed(failure);
        }

        /** Verifies and caches a record. Returns the newest one now known, or null if this one is unusable. */
        private @Nullable Known keep(LeaseRecord record) {
            Known found = read(record);
            if (found == null || usable(found) == null) return null;
            Known cached = cache.get(address);
            Known newest = cached != null && usable(cached) != null && cached.freshness.isNewerThan(found.freshness)
                    ? cached
                    : found;
            cache.put(address, newest);
            negativeCache.remove(address);
            return newest;
        }

        private @Nullable Known read(LeaseRecord record) {
            try {
                return record.isAuthentic(env.crypto())
                        ? new Known(record.freshness(), keys.decrypt(env.crypto(), record), env.now())
                        : null;
            } catch (Malformed _) {
                return null;
            }
        }
    }
}
