package org.hollowmere.node;

import java.io.IOException;
import java.util.concurrent.Executor;
import org.hollowmere.core.crypto.CryptoWorkers;

/** What a router's loop takes from the place where it runs: a JVM, or a browser's tab. */
public interface Machine {
    /** The page's build binds this to its own. */
    static Machine linked() {
        return new JvmMachine();
    }

    Poller openPoller() throws IOException;

    CryptoWorkers cryptoWorkers(Executor routerThread);

    /** The memory that a router may plan with. */
    long heapBytes();

    /** As {@link System#nanoTime}, less any time for which the machine slept, where it can tell. */
    long awakeNanos();

    boolean hasUdp();

    /** As {@link UdpSocket#bindForClient}, on any port. */
    Transport udpForClient(boolean knowsIpv6) throws IOException;
}
