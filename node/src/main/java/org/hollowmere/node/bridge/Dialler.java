package org.hollowmere.node.bridge;

import java.io.IOException;

/** Opens WebSockets to bridges. It sets no time limits: the caller does. */
@FunctionalInterface
public interface Dialler {
    /** {@code hello} goes with the request to upgrade. The listener is not called before this returns. */
    Connection dial(Route route, byte[] hello, Connection.Listener listener) throws IOException;
}
