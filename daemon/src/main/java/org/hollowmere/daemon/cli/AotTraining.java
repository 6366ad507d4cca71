package org.hollowmere.daemon.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.daemon.Daemon;
import org.hollowmere.daemon.config.Settings;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.hollowmere.daemon.testnet.Testnet;
import org.hollowmere.node.problem.Problem;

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
        Main.commandLine("router").parseArgs("router", "--data", data, "--listen", "127.0.0.1:1", "--up-kbit", "1");
        Main.run("card", "--data", data, "--listen", "127.0.0.1:1");
        Main.run("status", "--data", data);

        try (Client receiver = Client.connect(network.routers().getLast().data());
                Client sender = Client.connect(Path.of(data))) {
            String address = receiver.openMailbox("receiver");
            sender.openThrowaway();
            Client.await(sender.send("stream", address, new byte[20_000]));
            for (Event event = receiver.poll(TIMEOUT); event != null; event = receiver.poll(TIMEOUT)) {
                if (!(event instanceof Event.Message message)) continue;
                Client.await(receiver.ack(message.stream(), message.seq()));
                break;
            }
            Main.run("ping", "--data", data, address);
        }
    }
}
