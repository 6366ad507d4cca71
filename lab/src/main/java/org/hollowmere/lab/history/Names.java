package org.hollowmere.lab.history;

import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Endpoint;

/** The history's numbers for what routers know by other names. A stranger is {@link HistoryWriter#NOBODY}. */
public interface Names {
    int router(Endpoint endpoint);

    int destination(Address address);
}
