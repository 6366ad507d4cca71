package org.hollowmere.node;

import java.io.IOException;
import java.util.concurrent.Executor;
import org.hollowmere.core.crypto.CryptoWorkers;

/** A process of its own, with sockets and threads. */
final class JvmMachine implements Machine {
    @Override
    public Poller openPoller() throws IOException {
        return new SelectorPoller();
    }

    @Override
    public CryptoWorkers cryptoWorkers(Executor routerThread) {
        return new CryptoThreads(routerThread);
    }

    @Override
    public long heapBytes() {
        return Runtime.getRuntime().maxMemory();
    }

    @Override
    public long awakeNanos() {
        return System.nanoTime();
    }

    @Override
    public boolean hasUdp() {
        return true;
    }

    @Override
    public Transport udpForClient(boolean knowsIpv6) throws IOException {
        return UdpSocket.bindForClient(0, knowsIpv6);
    }
}
