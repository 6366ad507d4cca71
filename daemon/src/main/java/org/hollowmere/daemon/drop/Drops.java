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
    private final Map<String, CompletableFuture<Void>> closing = new ConcurrentHashMap<>();
    private volatile boolean closed;

    public Drops(DataDirectory directory, long quotaBytes) {
        this.directory = directory;
        this.quotaBytes = quotaBytes;
    }

    /** Once the application socket is open. */
    public void restore() throws Problem {
        for (Drop drop : Drop.all(directory)) {
            if (Files.notExists(drop.closedMarker())) {
                var _ = open(drop.name());
            }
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

    /** Takes the drop offline until it is opened again. Its keys and submissions stay. */
    public CompletableFuture<Void> close(String name) {
        if (!addresses.containsKey(name)) {
            return CompletableFuture.failedFuture(new Problem("No drop of that name is open.", "Nothing was changed."));
        }
        return closing.computeIfAbsent(name, _ -> new CompletableFuture<>());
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
                if (closeIfAsked(drop)) break;
                address = new CompletableFuture<>();
                addresses.put(name, address);
            }
        } catch (Problem | IOException | InterruptedException e) {
            if (!first.completeExceptionally(e)) {
                LoggerFactory.getLogger("drop").warn("A drop is shut: {}", e.getMessage());
            }
        } finally {
            addresses.remove(name);
            CompletableFuture<Void> asked = closing.remove(name);
            if (asked != null) asked.complete(null);
        }
    }

    /** A drop whose mailbox still holds something stays open, and the request fails. */
    private boolean closeIfAsked(Drop drop) {
        CompletableFuture<Void> asked = closing.get(drop.name());
        if (asked == null) return false;
        try (Client router = Client.connect(directory.root())) {
            Client.await(router.request("delete_mailbox", "name", drop.name()));
            PrivateFiles.replace(drop.closedMarker(), new byte[0]);
            return true;
        } catch (IOException e) {
            closing.remove(drop.name());
            asked.completeExceptionally(e);
            return false;
        }
    }

    /** The folder comes before the mailbox, so a mailbox without one belongs to some other application. */
    private Drop make(String name) throws Problem, IOException {
        Drop drop = Drop.named(name, directory);
        if ((!drop.exists() || Files.exists(drop.closedMarker())) && Files.exists(directory.mailFile(name))) {
            throw new Problem("That name is another application's mailbox.", "Choose another name.");
        }
        PrivateFiles.createDirectories(drop.folder());
        if (Files.exists(drop.closedMarker())) PrivateFiles.delete(drop.closedMarker());
        return drop;
    }

    private void serve(Drop drop, CompletableFuture<String> address) {
        try (Client mailbox = Client.connect(directory.root())) {
            address.complete(mailbox.openMailbox(drop.name()));
            new Clerk(mailbox, new Counter(drop, quotaBytes, InstantSource.system()))
                    .work(() -> closing.containsKey(drop.name()));
        } catch (IOException e) {
            address.completeExceptionally(e);
        }
    }
}
