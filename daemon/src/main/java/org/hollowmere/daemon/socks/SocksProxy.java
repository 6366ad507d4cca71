package org.hollowmere.daemon.socks;

import java.io.IOException;
import org.hollowmere.daemon.bytes.Hosts;
import org.hollowmere.daemon.bytes.LocalPorts;

/** A SOCKS5 proxy into the network. It has no code that resolves or dials anything else. */
public final class SocksProxy {
    private SocksProxy() {}

    public static void start(int port, LocalPorts ports, Hosts hosts) throws IOException {
        var visitors = new Visitors(hosts, ports.reactor());
        ports.listen(port, socket -> socket.handOver(new Handshake(socket, visitors, ports.reactor())));
        visitors.keepSpare();
    }
}
