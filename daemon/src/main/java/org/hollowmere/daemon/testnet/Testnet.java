package org.hollowmere.daemon.testnet;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import org.hollowmere.client.Client;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.node.UdpSocket;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.text.Problem;

/** A private network of router processes on this machine. The first few are its floodfills. */
public record Testnet(Path directory, List<LocalRouter> routers) {
    /** Enough to agree on the time, and for tunnels that have no relay in common. */
    public static final int MIN_ROUTERS = 10;

    private static final int MAX_ROUTERS = 2000;
    private static final String ADDRESSES = "addresses";
    private static final Duration POLL = Duration.ofMillis(100);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(8);

    /** Gives each router its port and identity, keeping those of an earlier network in the same place. Starts none. */
    public static Testnet plan(Path directory, int size) throws Problem {
        return plan(directory, size, Loopback.ofItsOwn());
    }

    public static Testnet plan(Path directory, int size, InetAddress host) throws Problem {
        if (size < MIN_ROUTERS || size > MAX_ROUTERS) {
            throw new Problem("A testnet has " + MIN_ROUTERS + " to " + MAX_ROUTERS + " routers.", "Change --routers.");
        }
        var addresses = new LinkedHashSet<String>();
        if (Files.exists(directory.resolve(ADDRESSES))) {
            Testnet earlier = open(directory);
            if (earlier.running() > 0) {
                throw new Problem(
                        "A testnet is running in " + directory + " already.",
                        "Stop it with `hollowmere testnet down --dir " + directory + "`, or choose another --dir.");
            }
            earlier.routers.stream().limit(size).forEach(router -> addresses.add(router.listen()));
        }
        try {
            while (addresses.size() < size) addresses.add(LocalRouter.text(host, Loopback.freePort(host)));
            Files.createDirectories(directory);
            Files.write(directory.resolve(ADDRESSES), addresses);
            Testnet network = open(directory);
            List<RouterInfo> cards = network.floodfillCards();
            Files.write(
                    directory.resolve("bootstrap"),
                    cards.stream().map(RouterInfo::revealText).toList());
            new TestnetKeeper(network.directory).sign(cards);
            return network;
        } catch (IOException e) {
            throw Problem.cannot("set up a testnet in " + directory, e, "Choose another --dir.");
        }
    }

    public static Testnet open(Path directory) throws Problem {
        try {
            Path root = directory.toRealPath();
            List<String> lines = Files.readAllLines(root.resolve(ADDRESSES));
            int floodfills = Math.max(Math.clamp(lines.size() / 4, 4, 5), Math.ceilDiv(lines.size(), 12));
            var routers = new ArrayList<LocalRouter>();
            for (int k = 0; k < lines.size(); k++) {
                routers.add(new LocalRouter(k, root.resolve(Integer.toString(k)), parse(lines.get(k)), k < floodfills));
            }
            return new Testnet(root, List.copyOf(routers));
        } catch (IOException | IllegalArgumentException _) {
            throw new Problem(
                    "There is no testnet in " + directory + ".",
                    "Start one with `hollowmere testnet up`, or check --dir.");
        }
    }

    /** Starts every router, and returns once a message has crossed the network. If that fails, none is left running. */
    public void up(List<String> routerOptions, IntConsumer onReadyCount) throws Problem {
        up(_ -> routerOptions, onReadyCount);
    }

    public void up(Function<LocalRouter, List<String>> routerOptions, IntConsumer onReadyCount) throws Problem {
        try {
            for (LocalRouter router : routers) router.start(routerOptions.apply(router));
            for (LocalRouter router : routers) {
                awaitReady(router);
                onReadyCount.accept(router.index() + 1);
            }
            prove();
        } catch (Problem e) {
            down();
            throw e;
        }
    }

    public void awaitReady(LocalRouter router) throws Problem {
        var timeout = Duration.ofSeconds(60 + routers.size());
        // A process has no command line for an instant while it execs, so one look does not show that it has died.
        BooleanSupplier died =
                () -> !within(POLL.multipliedBy(10), () -> router.process().isPresent());
        if (within(timeout, () -> router.isReady() || died.getAsBoolean()) && !died.getAsBoolean()) return;
        throw new Problem(
                "Router " + router.index() + " did not join the network.", "Its log says why: " + router.log());
    }

    public long running() {
        return routers.stream().filter(router -> router.process().isPresent()).count();
    }

    /** Asks every router, and the bridge, to stop, and kills those that do not. */
    public void down() {
        if (!signalUntilGone(ProcessHandle::destroy)) signalUntilGone(ProcessHandle::destroyForcibly);
    }

    /** Signals repeatedly, since a router that has only just been started may be missed the first time. */
    private boolean signalUntilGone(Consumer<ProcessHandle> signal) {
        return within(STOP_TIMEOUT, () -> {
            routers.forEach(router -> router.process().ifPresent(signal));
            Optional<ProcessHandle> bridge = new TestnetBridge(this).process().find();
            bridge.ifPresent(signal);
            return running() == 0 && bridge.isEmpty();
        });
    }

    private void prove() throws Problem {
        try (Client receiver = Client.connect(routers.getLast().data());
                Client sender = Client.connect(routers.get(routers.size() - 2).data())) {
            String address = Client.await(receiver.request("open")).text("address");
            Client.await(sender.request("ping", "address", address));
        } catch (IOException e) {
            throw Problem.cannot("deliver a message on the new network", e, "The logs are in " + directory + "/*/log.");
        }
    }

    private List<RouterInfo> floodfillCards() throws Problem {
        var crypto = new SodiumCrypto();
        var cards = new ArrayList<RouterInfo>();
        for (LocalRouter router : routers) {
            var identity = new DataDirectory(router.data()).routerIdentity();
            if (!router.floodfill()) continue;
            cards.add(RouterInfo.introduction(identity, UdpSocket.endpointOf(router.address()), crypto));
        }
        return cards;
    }

    private static InetSocketAddress parse(String line) {
        int colon = line.lastIndexOf(':');
        if (colon < 0) throw new IllegalArgumentException("no port");
        return new InetSocketAddress(
                InetAddress.ofLiteral(line.substring(0, colon)), Integer.parseInt(line.substring(colon + 1)));
    }

    static boolean within(Duration timeout, BooleanSupplier condition) {
        for (long start = System.nanoTime(); !condition.getAsBoolean(); LockSupport.parkNanos(POLL.toNanos())) {
            if (System.nanoTime() - start > timeout.toNanos()) return false;
        }
        return true;
    }
}
