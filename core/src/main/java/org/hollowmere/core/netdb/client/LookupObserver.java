package org.hollowmere.core.netdb.client;

import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.link.Contact;

/** Observes one destination's lookups and publications. */
public interface LookupObserver {
    /** A lookup requested at {@code requestedAt}, on the monotonic clock, returned this lease set. */
    default void onResolved(Address address, LeaseSet leaseSet, long requestedAt, boolean cached) {}

    default void onNotFound(Address address, long requestedAt) {}

    /** A new version is being sent to floodfills. It may never be acknowledged. */
    default void onPublishing(LeaseSet leaseSet) {}

    /** Floodfills have acknowledged a store or a renewal. */
    default void onAcknowledged() {}

    /** The destination's own record goes to these floodfills from now on. */
    default void onReplicas(List<Contact> floodfills) {}
}
