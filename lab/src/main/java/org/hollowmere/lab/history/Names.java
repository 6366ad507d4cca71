package org.hollowmere.lab.history;

import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.wire.Endpoint;

/** Maps addresses and identities to the history's numbers. An unknown one is {@link HistoryWriter#NOBODY}. */
public interface Names {
    int router(Endpoint endpoint);

    /** Of an address with slots, the first. */
    int destination(Address address);

    default int destinationIn(Address address, Slot slot) {
        return destination(address);
    }

    default int destinationOn(Address address, int router) {
        return destination(address);
    }
}
