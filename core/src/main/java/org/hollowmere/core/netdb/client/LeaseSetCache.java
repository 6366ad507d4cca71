package org.hollowmere.core.netdb.client;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.garlic.SlotSet;
import org.hollowmere.core.netdb.record.FreshnessSignature;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.tunnel.cell.Lease;
import org.jspecify.annotations.Nullable;

/**
 * The lease sets that one destination has looked up: the newest of each slot of each address. Every result, cached or not,
 * is taken from here, and its freshness is checked at that moment.
 */
final class LeaseSetCache {
    private static final int MAX_ADDRESSES = 256;

    /**
     * The cache lifetime for a busy destination. Its share changes every second, and limits load only if senders follow
     * it.
     */
    private static final long BUSY_REUSE_MILLIS = 3_000;

    private record Known(FreshnessSignature freshness, LeaseSet leaseSet, SlotSet others, long heardAt) {
        int slot() {
            return freshness.slot().number();
        }
    }

    private final Environment env;

    /** The slot that was heard of last comes first. */
    private final ExpiringMap<Address, List<Known>> byAddress;

    LeaseSetCache(Environment env) {
        this.env = env;
        byAddress = new ExpiringMap<>(env.timers(), FreshnessSignature.GOOD_FOR_MILLIS, MAX_ADDRESSES);
    }

    /** Keeps a verified lease set, unless its slot has a newer one. Returns the one kept, or null if this one is unusable. */
    @Nullable
    LeaseSet put(Address address, FreshnessSignature freshness, LeaseSet leaseSet, SlotSet others) {
        var newest = new Known(freshness, leaseSet, others, env.now());
        if (!isUsable(newest)) return null;
        var next = new ArrayList<Known>(1);
        for (Known old : usable(address)) {
            if (old.slot() != newest.slot()) {
                next.add(old);
            } else if (!freshness.isNewerThan(old.freshness)) {
                Known kept = old.freshness.isNewerThan(freshness) ? old : newest;
                newest = new Known(kept.freshness, kept.leaseSet, others.with(old.others), kept.heardAt);
            }
        }
        next.addFirst(newest);
        byAddress.put(address, next);
        return newest.leaseSet;
    }

    void forget(Address address) {
        byAddress.remove(address);
    }

    /** A lease set of one of those slots. */
    @Nullable
    LeaseSet get(Address address, SlotSet wanted) {
        return first(address, known -> wanted.has(known.slot()));
    }

    /** The same, if it is recent enough to save a lookup. */
    @Nullable
    LeaseSet reusable(Address address, SlotSet wanted) {
        return first(
                address,
                known -> wanted.has(known.slot())
                        && !(known.leaseSet.isBusy() && env.now() - known.heardAt > BUSY_REUSE_MILLIS));
    }

    /** Without its expired leases, and with every other slot that is known of. */
    private @Nullable LeaseSet first(Address address, Predicate<Known> suits) {
        LeaseSet first = null;
        SlotSet slots = SlotSet.NONE;
        for (Known known : usable(address)) {
            if (first == null && suits.test(known)) first = known.leaseSet;
            slots = slots.with(SlotSet.of(known.slot())).with(known.others);
        }
        if (first == null) return null;
        List<Lease> live = first.leases().stream().filter(this::isLive).toList();
        SlotSet others = slots.without(SlotSet.of(first.slot().number()));
        return first.with(live, others);
    }

    private List<Known> usable(Address address) {
        List<Known> all = byAddress.get(address);
        return all == null ? List.of() : all.stream().filter(this::isUsable).toList();
    }

    private boolean isUsable(Known known) {
        return env.time().isSynchronised()
                && known.freshness.isFresh(env.time().latest())
                && known.leaseSet.leases().stream().anyMatch(this::isLive);
    }

    private boolean isLive(Lease lease) {
        return lease.isLive(env.time());
    }
}
