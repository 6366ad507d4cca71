package org.hollowmere.daemon.drop;

import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.hollowmere.client.Client;
import org.hollowmere.daemon.problem.Problem;
import org.hollowmere.daemon.store.DataDirectory;
import org.hollowmere.daemon.store.PrivateFiles;
import org.slf4j.LoggerFactory;

/** Keeps a {@link Clerk} at each of a router's drops, on a thread of its own. Any thread may use it. */
public final class Drops implements AutoCloseable {
    private static final Duration PAUSE = Duration.ofSeconds(2);

    private final DataDirectory directory;
    private final long quotaBytes;
    // As many as the ceiling on tunnels allows mailboxes. Each holds the outcome of its latest try at opening.
    private final Map<String, CompletableFuture<String>> addresses = new ConcurrentHashMap<>();
    private volatile boolean closed;

    public Drops(DataDirectory directory, long quotaBytes) {
        this.directory = directory;
        this.quotaBytes = quotaBytes;
    }

    /** Once the application socket is open. */
    public void restore() throws Problem {
        for (Drop drop : Drop.all(directory)) {
            var _ = open(drop.name());
        }
    }

    /** Makes the drop if need be, and yields its address once it can be found. */
    public CompletableFuture<String> open(String name) {
        return addresses.computeIfAbsent(name, _ -> {
            var address = new CompletableFuture<String>();
            Thread.ofPlatform().name("drop").daemon().start(() -> staff(name, address));
            return address;
        });
    }

    @Override
    public void close() {
        closed = true;
    }

    private void staff(String name, CompletableFuture<String> first) {
        try {
            Drop drop = make(name);
            for (var address = first; !closed; Thread.sleep(PAUSE)) {
                serve(drop, address);
                if (Files.notExists(directory.mailFile(name))) {
                    Files.delete(drop.folder()); // The name was refused, so this was never a drop.
                    break;
                }
                address = new CompletableFuture<>();
                addresses.put(name, address);
            }
        } catch (Problem | IOException | InterruptedException e) {
            if (!first.completeExceptionally(e)) {
                LoggerFactory.getLogger("drop").warn("A drop is shut: {}", e.getMessage());
            }
        } finally {
            addresses.remove(name);
        }
    }

    /** The folder comes before the mailbox, so a mailbox without one belongs to some other application. */
    private Drop make(String name) throws Problem, IOException {
        Drop drop = Drop.named(name, directory);
        if (!drop.exists() && Files.exists(directory.mailFile(name))) {
            throw new Problem("That name is another application's mailbox.", "Choose another name.");
        }
        PrivateFiles.createDirectories(drop.folder());
        return drop;
    }

    private void serve(Drop drop, CompletableFuture<String> address) {
        try (Client mailbox = Client.connect(directory.root())) {
            address.complete(mailbox.openMailbox(drop.name()));
            new Clerk(mailbox, new Counter(drop, quotaBytes, InstantSource.system())).work();
        } catch (IOException e) {
            address.completeExceptionally(e);
        }
    }
}
