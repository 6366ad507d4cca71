package org.hollowmere.embed;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.hollowmere.client.Client;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.daemon.Daemon;
import org.hollowmere.daemon.config.AppSettings;
import org.hollowmere.daemon.config.NetworkSettings;
import org.hollowmere.daemon.config.Settings;
import org.hollowmere.node.BootstrapFile;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.text.BadSettings;
import org.hollowmere.text.Problem;
import org.jspecify.annotations.Nullable;

/**
 * The router of {@code hollowmere router}, inside this process. It never relays, and leaves the JVM's collector, logger
 * and exit to the application.
 *
 * {@snippet :
 * try (var router = EmbeddedRouter.builder(data, cards).start(); Client client = router.connect()) {
 *     IO.println(client.open("shop"));
 * }
 * }
 */
public final class EmbeddedRouter implements AutoCloseable {
    private final Daemon daemon;
    private final AtomicBoolean closed = new AtomicBoolean();

    private EmbeddedRouter(Daemon daemon) {
        this.daemon = daemon;
    }

    /**
     * Begins with the choices that have no default.
     *
     * @param data where it keeps its keys and mail, as with {@code --data}
     * @param bootstrap a network file, as with {@code --network}, or contact cards, as with {@code --bootstrap}
     */
    public static Builder builder(Path data, Path bootstrap) {
        return new Builder(data, bootstrap);
    }

    /** Each connection has one destination. Opening it waits until the router has joined the network. */
    public Client connect() throws IOException {
        return Client.connect(daemon.directory().root());
    }

    /** Completes when the router has stopped; exceptionally after an internal error. Then close it, and start another. */
    public CompletableFuture<Void> stopped() {
        return daemon.loop().stopped().copy();
    }

    /** Ends its connections and threads, and frees the data directory. An interrupt does not end the wait for that. */
    @Override
    public void close() {
        if (!closed.getAndSet(true)) daemon.close();
    }

    /** The choices that an application has. */
    public static final class Builder {
        private static final int MIN_MEMORY_MIB = 64;
        private static final int DEFAULT_MEMORY_MIB = 448;

        private final Path data;
        private final Path bootstrap;
        private final long heapMib = Runtime.getRuntime().maxMemory() >> 20;
        private long memoryMib = Math.min(DEFAULT_MEMORY_MIB, heapMib / 2);
        private @Nullable Path bridges;
        private boolean personal;
        private boolean testnet;

        private Builder(Path data, Path bootstrap) {
            this.data = data;
            this.bootstrap = bootstrap;
        }

        /**
         * The most heap that the router fills, however it is flooded. A quiet one takes far less. Each published address
         * needs about 100 MiB. The default is 448 MiB, or half of a smaller heap.
         */
        public Builder memoryMib(int budget) {
            memoryMib = budget;
            return this;
        }

        /** As with {@code --bridge}. */
        public Builder bridges(Path cards) {
            bridges = cards;
            return this;
        }

        /** As with {@code --client}. */
        public Builder client() {
            personal = true;
            return this;
        }

        /** Allows private addresses, for a network on one machine. That gives no anonymity. */
        public Builder testnet() {
            testnet = true;
            return this;
        }

        /** Returns at once, and joins the network in the background. */
        public EmbeddedRouter start() throws Problem {
            if (memoryMib < MIN_MEMORY_MIB || memoryMib > heapMib) {
                throw new BadSettings(
                        "A router cannot have " + memoryMib + " MiB of this JVM's " + heapMib + " MiB.",
                        "Give it at least " + MIN_MEMORY_MIB + " MiB with memoryMib, and the JVM more with -Xmx.");
            }
            if (new DataDirectory(data).hasRouterIdentity()) {
                throw new BadSettings(
                        data + " is a relay's data directory, and an embedded router never relays.",
                        "Choose another directory.");
            }
            BundledSodium.load(data);
            return new EmbeddedRouter(Daemon.startAsGuest(settings(), memoryMib << 20));
        }

        private Settings settings() {
            boolean isNetworkFile = BootstrapFile.isNetworkFile(bootstrap);
            return new Settings(
                    data,
                    new InetSocketAddress("0.0.0.0", Settings.DEFAULT_PORT),
                    isNetworkFile ? null : bootstrap,
                    testnet,
                    personal || testnet, // Or it would relay.
                    false,
                    false,
                    FloodfillPolicy.NEVER,
                    RouterConfig.NO_LIMIT,
                    RouterConfig.DEFAULT_MAX_TUNNELS,
                    RouterConfig.DEFAULT_MAX_GUARDS,
                    RouterConfig.DEFAULT_MAX_ADDRESSES,
                    Settings.DEFAULT_MAIL_QUOTA_MIB,
                    AppSettings.NONE,
                    bridges,
                    null,
                    RouterConfig.NO_SLEEP,
                    new NetworkSettings(isNetworkFile ? bootstrap : null, null, false));
        }
    }
}
