package org.hollowmere.core.stream.schedule;

import java.util.Comparator;
import org.hollowmere.core.crypto.Address;

/**
 * Names whoever is at the far end of a stream. An address outlives its router's runs, and may have several routers. What is stuck on
 * its way to one that has died must hold up nothing for the others.
 *
 * <p>It is comparable, so that a hash table stays fast although peers choose its keys.
 */
public record PeerKey(Address address, Kind kind, long number) implements Comparable<PeerKey> {
    private static final Comparator<PeerKey> ORDER =
            Comparator.comparing(PeerKey::address).thenComparing(PeerKey::kind).thenComparingLong(PeerKey::number);

    public enum Kind {
        ADDRESS,
        SLOT,
        INCARNATION
    }

    /** For a stream that we open. Its lookups find a restart, which ends all streams to the earlier run. */
    public static PeerKey of(Address address) {
        return new PeerKey(address, Kind.ADDRESS, 0);
    }

    public static PeerKey ofSlot(Address address, int slot) {
        return new PeerKey(address, Kind.SLOT, slot);
    }

    /** For a stream that the peer has opened. Nothing tells us of its restart. */
    public static PeerKey ofIncarnation(Address address, long incarnation) {
        return new PeerKey(address, Kind.INCARNATION, incarnation);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof PeerKey key && number == key.number && kind == key.kind && address.equals(key.address);
    }

    /** An enum's own hash differs from run to run. */
    @Override
    public int hashCode() {
        return address.hashCode() + Long.hashCode(number);
    }

    @Override
    public int compareTo(PeerKey other) {
        return ORDER.compare(this, other);
    }
}
