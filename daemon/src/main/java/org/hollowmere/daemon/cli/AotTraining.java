package org.hollowmere.daemon.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.StringJoiner;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.daemon.Daemon;
import org.hollowmere.daemon.config.Settings;
import org.hollowmere.daemon.jvm.OptimisingCompiler;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.hollowmere.daemon.testnet.Testnet;
import org.hollowmere.node.UdpSocket;
import org.hollowmere.node.bridge.BridgeCard;
import org.hollowmere.node.bridge.BridgeLimits;
import org.hollowmere.node.bridge.BridgeServer;
import org.hollowmere.node.bridge.BridgeTransport;
import org.hollowmere.node.bridge.Bridges;
import org.hollowmere.text.Problem;
import org.hollowmere.text.UserLocale;

/**
 * The training run for the JVM's start-up cache. It does once, on loopback and in one process, what routers and
 * commands usually do. The JVM caches the classes that it loads, so later processes start faster. The
 * argument is a scratch directory.
 */
public final class AotTraining {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final int UP_KBIT = 100_000;

    private AotTraining() {}

    public static void main(String[] arguments) {
        UserLocale.confine();
        OptimisingCompiler.holdBack();
        try {
            train(Testnet.plan(Path.of(arguments[0]), Testnet.MIN_ROUTERS));
        } catch (IOException | Problem e) {
            System.err.println("The training run for the start-up cache stopped early: " + e.getMessage());
        } finally {
            System.exit(0); // Whatever was loaded so far is worth keeping.
        }
    }

    private static void train(Testnet network) throws IOException, Problem {
        Path bootstrap = network.directory().resolve("bootstrap");
        for (LocalRouter router : network.routers()) {
            Daemon.start(Settings.testnet(router.data(), router.address(), bootstrap, router.floodfill(), UP_KBIT));
        }
        String data = network.routers().getFirst().data().toString();
        Path config = Files.writeString(network.directory().resolve("config"), "up-kbit = 1\nrelay = true\n");
        Main.commandLine("router").parseArgs("router", "--data", data, "--listen", "127.0.0.1:1", "--config=" + config);
        Main.run("card", "--data", data, "--listen", "127.0.0.1:1");
        Main.run("status", "--data", data);

        Path far = network.routers().getLast().data();
        try (Client sender = Client.connect(Path.of(data));
                Client receiver = Client.connect(far);
                Client reader = Client.connect(far)) {
            var opened = receiver.request("open", "name", "receiver");
            String mailbox = reader.openOneCopyMailbox("reader");
            sender.openThrowaway();
            exchange(sender, Client.await(opened).text("address"), receiver);
            exchange(sender, mailbox, reader);
            Main.run("ping", "--data", data, mailbox);
        }
        trainBridge();
    }

    private static void exchange(Client sender, String address, Client receiver) throws IOException {
        for (int length : List.of(100, 20_000)) {
            Client.await(sender.send(address, address, new byte[length]));
            for (Event event = receiver.poll(TIMEOUT); event != null; event = receiver.poll(TIMEOUT)) {
                if (!(event instanceof Event.Message message)) continue;
                Client.await(receiver.ack(message));
                break;
            }
        }
    }

    /** The bridge speaks no TLS, so the first card fails, having loaded most of that. */
    private static void trainBridge() throws IOException, Problem {
        var crypto = new SodiumCrypto();
        byte[] secret = Seed.generate(new SecureRandom()).reveal();
        var loopback = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
        try (var bridge = new BridgeServer(loopback, null, secret, Internet.TESTNET, BridgeLimits.of(UP_KBIT))) {
            var cards = new StringJoiner("\n");
            for (String scheme : List.of("https://", "http://")) {
                String site = scheme + Converters.text(bridge.address());
                cards.add(
                        BridgeCard.of(crypto.agreementPublic(secret), site, List.of(UdpSocket.endpointOf(loopback)), "")
                                .revealText(crypto));
            }
            BridgeTransport.open(Bridges.parse(cards.toString(), "the training run"), false)
                    .close();
        } catch (Malformed e) {
            throw new IOException(e);
        }
    }
}
