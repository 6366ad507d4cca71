package org.hollowmere.core.router;

import org.hollowmere.core.netdb.record.FloodfillPolicy;

/** What a router is for. That decides who may learn its address, and so how it is assembled. */
public sealed interface RouterProfile {
    /** Issues a router info, and relays if it is reachable. */
    record Listed(FloodfillPolicy floodfill) implements RouterProfile {}

    /** Only dials out. It issues no router info, and so is never listed, relays nothing, and answers no requests. */
    enum Unlisted implements RouterProfile {
        /** At a lasting address, to host a service. It keeps peer backups, and has guards in reserve. */
        SERVER,
        /** A person's own. Its driver must give it a new identity at each start, so that its runs cannot be linked. */
        PERSONAL,
        /** Like a personal one, but started by a source or a desk to call a newsroom, so that its start dates that call. */
        ERRAND
    }

    /** Whether it is a person's own, which comes and goes, and must leave no trace of that with others. */
    default boolean isVisitor() {
        return this == Unlisted.PERSONAL || this == Unlisted.ERRAND;
    }
}
