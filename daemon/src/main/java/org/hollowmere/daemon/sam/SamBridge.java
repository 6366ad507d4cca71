package org.hollowmere.daemon.sam;

import java.io.IOException;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.daemon.bytes.ByteDestinations;
import org.hollowmere.daemon.bytes.LocalPorts;

/** SAM 3.0 to 3.3, for applications written for I2P: what all of its connections share. */
public final class SamBridge {
    final LocalPorts ports;
    final ByteDestinations byteDestinations;
    final Crypto crypto;
    final SamSessions sessions;
    final Names names;
    final DatagramPort udp;

    SamBridge(int port, LocalPorts ports, ByteDestinations byteDestinations, Crypto crypto) {
        this.ports = ports;
        this.byteDestinations = byteDestinations;
        this.crypto = crypto;
        sessions = new SamSessions(byteDestinations, crypto, ports.reactor());
        names = new Names(byteDestinations, ports.reactor());
        udp = new DatagramPort(port - 1, ports, sessions);
    }

    /** Datagrams are taken on the UDP port just below, as I2P's 7655 is below its 7656. */
    public static void start(int port, LocalPorts ports, ByteDestinations byteDestinations, Crypto crypto)
            throws IOException {
        var bridge = new SamBridge(port, ports, byteDestinations, crypto);
        var stranger = new SamError("this bridge belongs to another user; see the router's --allow-user");
        ports.listen(
                port,
                SamConnection.line("HELLO REPLY " + stranger.fields()),
                socket -> socket.handOver(new SamConnection(socket, bridge)));
    }
}
