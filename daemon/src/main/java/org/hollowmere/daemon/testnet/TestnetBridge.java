package org.hollowmere.daemon.testnet;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.daemon.web.WebPage;
import org.hollowmere.node.bridge.BridgeCard;
import org.hollowmere.node.bridge.Bridges;
import org.hollowmere.node.network.NetworkFiles;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.text.Problem;

/** A bridge for a {@link Testnet}, with no site in front of it. Its card is DIR/bridge, and its files are in DIR/bridge-data. */
public record TestnetBridge(Testnet network) {
    private static final Duration START_TIMEOUT = Duration.ofSeconds(60);

    /** Returns once it listens. If that fails, the whole network is stopped. */
    public void up() throws Problem {
        InetAddress host = network.routers().getFirst().address().getAddress();
        try {
            var address = new InetSocketAddress(host, freePort(host));
            String listen = LocalRouter.text(host, address.getPort());
            var crypto = new SodiumCrypto();
            byte[] key = crypto.agreementPublic(
                    new DataDirectory(process().data()).bridgeKey().reveal());
            var card = BridgeCard.of(key, "http://" + listen, List.of(Endpoint.of(host.getAddress(), 0)), "");
            process().find().ifPresent(ProcessHandle::destroy); // One that outlived its network.
            process().start("bridge", List.of("--listen", listen));
            if (!Testnet.within(START_TIMEOUT, () -> isListening(address)))
                throw new IOException("see " + process().log());
            Files.writeString(cardFile(), card.revealText(crypto) + "\n");
        } catch (IOException | Malformed e) {
            network.down();
            throw new Problem(
                    "Cannot start the bridge: " + e.getMessage() + ".", "Try again, or choose another --dir.");
        }
    }

    /** Writes the source's page for this network, and returns its file. If that fails, the network stays up. */
    public Path writePage() throws Problem {
        var pinned = Optional.of(NetworkFiles.read(network.directory().resolve(TestnetKeeper.FILE)));
        Path file = network.directory().resolve("hollowmere.html");
        WebPage.of(List.of(), pinned, Bridges.read(cardFile()), true).writeTo(file);
        return file;
    }

    private Path cardFile() {
        return network.directory().resolve("bridge");
    }

    LocalProcess process() {
        return new LocalProcess(network.directory().resolve("bridge-data"));
    }

    private static int freePort(InetAddress host) throws IOException {
        try (var socket = new ServerSocket(0, 1, host)) {
            return socket.getLocalPort();
        }
    }

    private static boolean isListening(InetSocketAddress address) {
        try (var _ = new Socket(address.getAddress(), address.getPort())) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
