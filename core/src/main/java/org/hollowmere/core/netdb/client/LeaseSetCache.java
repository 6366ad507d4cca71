package org.hollowmere.core.netdb.client;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.garlic.SiteInvitation;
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

    /** A lease set holds the secret of the invitation that decrypted it, so it serves no request with another. */
    record Key(Address site, List<SiteInvitation> invitations) {}

    private record Known(FreshnessSignature freshness, LeaseSet leaseSet, SlotSet others, long heardAt) {
        int slot() {
            return freshness.slot().number();
        }
    }

    private final Environment env;

    /** The slot that was heard of last comes first. */
    private final ExpiringMap<Key, List<Known>> byKey;

    LeaseSetCache(Environment env) {
        this.env = env;
        byKey = new ExpiringMap<>(env.timers(), FreshnessSignature.GOOD_FOR_MILLIS, MAX_ADDRESSES);
    }

    /** Keeps a verified lease set, unless its slot has a newer one. Returns the one kept, or null if this one is unusable. */
    @Nullable
    LeaseSet put(Key key, FreshnessSignature freshness, LeaseSet leaseSet, SlotSet others) {
        var newest = new Known(freshness, leaseSet, others, env.now());
        if (!isUsable(newest)) return null;
        var next = new ArrayList<Known>(1);
        for (Known old : usable(key)) {
            if (old.slot() != newest.slot()) {
                next.add(old);
            } else if (!freshness.isNewerThan(old.freshness)) {
                Known kept = old.freshness.isNewerThan(freshness) ? old : newest;
                newest = new Known(kept.freshness, kept.leaseSet, others.with(old.others), kept.heardAt);
            }
        }
        next.addFirst(newest);
        byKey.put(key, next);
        return newest.leaseSet;
    }

    /** A lease set of one of those slots. */
    @Nullable
    LeaseSet get(Key key, SlotSet wanted) {
        return first(key, known -> wanted.has(known.slot()));
    }

    /** The same, if it is recent enough to save a lookup. */
    @Nullable
    LeaseSet reusable(Key key, SlotSet wanted) {
        return first(
                key,
                known -> wanted.has(known.slot())
                        && !(known.leaseSet.isBusy() && env.now() - known.heardAt > BUSY_REUSE_MILLIS));
    }

    /** Without its expired leases, and with every other slot that is known of. */
    private @Nullable LeaseSet first(Key key, Predicate<Known> suits) {
        LeaseSet first = null;
        SlotSet slots = SlotSet.NONE;
        for (Known known : usable(key)) {
            if (first == null && suits.test(known)) first = known.leaseSet;
            slots = slots.with(SlotSet.of(known.slot())).with(known.others);
        }
        if (first == null) return null;
        List<Lease> live = first.leases().stream().filter(this::isLive).toList();
        SlotSet others = slots.without(SlotSet.of(first.slot().number()));
        return first.with(live, others);
    }

    private List<Known> usable(Key key) {
        List<Known> all = byKey.get(key);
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
