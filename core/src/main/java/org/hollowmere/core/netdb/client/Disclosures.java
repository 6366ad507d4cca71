package org.hollowmere.core.netdb.client;

import org.hollowmere.core.link.Contact;

/**
 * What floodfills have of a router that hides its IP address. None may have that address and a key of its destinations, or
 * of those that they call, at the same time. The defaults are those of a router whose address is public.
 */
public interface Disclosures {
    enum Public implements Disclosures {
        ADDRESS
    }

    /** Whether its records may have the router's IP address now. It is then shown no key. */
    default boolean hasAddress(Contact floodfill) {
        return false;
    }

    /** Whether it has seen the router start, and so is asked for a record only if others fail. */
    default boolean hasSeenStart(Contact floodfill) {
        return false;
    }

    /** Whether the router leaves the floodfills that are no far ends free to hold its backups. */
    default boolean sparesHolders() {
        return false;
    }

    default void onGivenRecord(Contact floodfill) {}
}
