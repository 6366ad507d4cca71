package org.hollowmere.daemon.socks;

import java.io.IOException;
import org.hollowmere.daemon.bytes.ByteDestinations;
import org.hollowmere.daemon.bytes.LocalPorts;

/** A SOCKS5 proxy into the network. It has no code that resolves or dials anything else. */
public final class SocksProxy {
    private SocksProxy() {}

    public static void start(int port, LocalPorts ports, ByteDestinations byteDestinations, ShortNames names)
            throws IOException {
        var clientDestinations = new ClientDestinations(byteDestinations, ports.reactor());
        ports.listen(
                port,
                SocksHandshake.refusal(),
                socket -> socket.handOver(new SocksHandshake(socket, clientDestinations, names, ports.reactor())));
        clientDestinations.keepSpare();
    }
}
