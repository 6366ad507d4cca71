package org.hollowmere.core.stream;

import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.garlic.SiteInvitation;
import org.hollowmere.core.garlic.SlotSet;
import org.jspecify.annotations.Nullable;

/** Finds lease sets. */
public interface Resolver {
    /**
     * As {@code newerThan}: the caller has no version, and floodfills must be asked. After a pause that no clock of
     * this machine shows, a cached lease set only seems fresh, and nobody else can tell.
     */
    long UNCACHED = Long.MIN_VALUE;

    /**
     * Answers exactly once, within about ten seconds (twice that if it joins a lookup that ends as NOT_FOUND, and later while it
     * {@linkplain Answer#isPatient is patient}), and never from inside this call. The lease set is fresh at the
     * moment of the answer and no longer, and has at least one lease. A cached one is used only if its version is above
     * {@code newerThan}; otherwise floodfills are asked, and their answer may be the same version again.
     */
    void resolve(Address address, long newerThan, Answer answer);

    interface Answer {
        void onFound(LeaseSet leaseSet);

        /** The lease set is of one of these slots if that can be had, and otherwise of any. */
        default SlotSet wanted() {
            return SlotSet.ALL;
        }

        /** Whether the application keeps asking for this peer, so that promise 4 waits for the answer. */
        default boolean isUrgent() {
            return false;
        }

        /** Whether it will soon give up, and so needs the word of all replicas. */
        default boolean givesUpEarly() {
            return false;
        }

        /** Whether it would rather keep its place among many lookups than be answered in ten seconds. */
        default boolean isPatient() {
            return false;
        }

        /** The only one to use, if the request came with one. */
        default @Nullable SiteInvitation invitation() {
            return null;
        }

        /** No reason is conclusive. {@link RecordWait} says when to give up, and with which. */
        void onFailed(Reason reason);
    }
}
