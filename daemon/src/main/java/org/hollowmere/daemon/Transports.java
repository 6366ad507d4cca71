package org.hollowmere.daemon;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.daemon.config.Role;
import org.hollowmere.daemon.config.Settings;
import org.hollowmere.node.Transport;
import org.hollowmere.node.UdpSocket;
import org.hollowmere.node.bridge.BridgeTransport;
import org.hollowmere.node.bridge.Bridges;
import org.hollowmere.text.Problem;
import org.slf4j.LoggerFactory;

/** Opens a router's UDP port, or connects it to its bridges. */
final class Transports {
    private Transports() {}

    /** {@code knowsIpv6} is whether any router that it could join through has such an address. */
    static Transport open(Settings settings, Role role, boolean knowsIpv6, Crypto crypto) throws Problem {
        Path bridgeFile = settings.bridge();
        if (bridgeFile != null) {
            assert !role.listed();
            Bridges bridges = Bridges.read(bridgeFile);
            return role.personal()
                    ? BridgeTransport.open(bridges, knowsIpv6)
                    : BridgeTransport.open(bridges, knowsIpv6, SecretPort.secret(settings.data(), crypto));
        }
        InetAddress address = settings.listen().getAddress();
        int port = settings.listen().getPort();
        if (!role.listed() && (role.hidden() || address.isAnyLocalAddress()) && port == Settings.DEFAULT_PORT)
            port = role.personal() ? 0 : SecretPort.of(settings.data(), crypto);
        try {
            UdpSocket socket = role.listed() || !address.equals(InetAddress.ofLiteral("0.0.0.0"))
                    ? UdpSocket.bind(new InetSocketAddress(address, port))
                    : UdpSocket.bindForClient(port, knowsIpv6);
            if (role.listed() && !settings.testnet())
                socket.smallBufferAdvice().ifPresent(LoggerFactory.getLogger("router")::warn);
            return socket;
        } catch (IOException e) {
            throw Problem.cannot(
                    "listen on UDP port " + port + " of " + settings.listen().getHostString(),
                    e,
                    "Stop whatever uses that port, or choose another address or port with --listen.");
        }
    }
}
