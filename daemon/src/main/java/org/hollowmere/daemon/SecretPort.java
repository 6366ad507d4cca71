package org.hollowmere.daemon;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.wire.Bytes;

/**
 * The UDP port of an unlisted server. A machine reports packets to a closed port and not those to an open one, so on a
 * well-known port a scanner would find every such router, and could then watch each for its restart.
 *
 * <p>It is neither random nor saved, since peer backups are offered to the old port of a router that has lost its data.
 * It changes with the machine's network, so that it cannot be followed from one to the next.
 */
final class SecretPort {
    private static final int FIRST = 10_000;
    /** Linux gives those above to outgoing connections. */
    private static final int LAST = 32_767;

    private SecretPort() {}

    static int of(Path data, Crypto crypto) {
        return FIRST + Bytes.u16(secret(data, crypto), 0) % (LAST - FIRST + 1);
    }

    /** What the port follows from, here or at a bridge. */
    static byte[] secret(Path data, Crypto crypto) {
        String secret = String.join(
                "\n",
                machineId(),
                outwardInterface(),
                data.toAbsolutePath().normalize().toString());
        return crypto.hash(secret.getBytes(UTF_8));
    }

    private static String machineId() {
        try {
            return Files.readString(Path.of("/etc/machine-id"));
        } catch (IOException _) {
            return "";
        }
    }

    /** Connecting a UDP socket only chooses a route, and sends nothing. */
    private static String outwardInterface() {
        try (var socket = new DatagramSocket()) {
            socket.connect(new InetSocketAddress(InetAddress.ofLiteral("192.0.2.1"), 9));
            InetAddress local = socket.getLocalAddress();
            NetworkInterface device = NetworkInterface.getByInetAddress(local);
            return local + Arrays.toString(device == null ? null : device.getHardwareAddress());
        } catch (IOException _) {
            return "";
        }
    }
}
