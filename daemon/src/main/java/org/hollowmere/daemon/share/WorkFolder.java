package org.hollowmere.daemon.share;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.newsroom.rpc.ClientRouter;
import org.hollowmere.node.store.LockFile;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.text.Problem;

/** What one end of a share keeps until it is done. Only its user can read it, and only one program has it open. */
final class WorkFolder implements Closeable {
    private static final String LOCK = "lock";
    private static final String PEERS = "peers";
    private static final Duration SAVE_PEERS_EVERY = Duration.ofSeconds(5);
    private static final int DELETE_TRIES = 5;
    private static final Duration DELETE_PAUSE = Duration.ofMillis(100);

    private final Path folder;
    private final Closeable lock;
    private boolean isClosed;

    private WorkFolder(Path folder, Closeable lock) {
        this.folder = folder;
        this.lock = lock;
    }

    static WorkFolder open(Path folder) throws IOException, Problem {
        return tryOpen(folder)
                .orElseThrow(() -> new Problem("The same command is running already.", "Wait for it, or stop it."));
    }

    /** Empty if another program has it open. */
    static Optional<WorkFolder> tryOpen(Path folder) throws IOException {
        if (Files.isSymbolicLink(folder)) throw new IOException(folder + " is a link");
        PrivateFiles.createDirectories(folder);
        return LockFile.tryLock(folder.resolve(LOCK)).map(lock -> new WorkFolder(folder, lock));
    }

    Path resolve(String name) {
        return folder.resolve(name);
    }

    Optional<byte[]> read(String name) throws IOException {
        return Files.exists(resolve(name), LinkOption.NOFOLLOW_LINKS)
                ? Optional.of(Files.readAllBytes(resolve(name)))
                : Optional.empty();
    }

    /** It is on the disk when this returns. */
    void write(String name, byte[] content) throws IOException {
        PrivateFiles.replace(resolve(name), content);
    }

    /** Random bytes, which are the same at every run. */
    byte[] secret(String name, int length) throws IOException {
        Optional<byte[]> kept = read(name).filter(bytes -> bytes.length == length);
        if (kept.isPresent()) return kept.get();
        byte[] secret = Bytes.random(new SecureRandom(), length);
        write(name, secret);
        return secret;
    }

    /** Durably. */
    void delete(String name) throws IOException {
        if (Files.exists(resolve(name))) PrivateFiles.delete(resolve(name));
    }

    byte[] savedPeers() throws IOException {
        return read(PEERS).orElse(new byte[0]);
    }

    /** With the same guards at the next run, another end that makes this one restart draws no new ones. */
    void keepPeersOf(ClientRouter router) throws IOException, Problem {
        write(PEERS, router.savedPeers());
        Thread.startVirtualThread(() -> {
            try {
                do Thread.sleep(SAVE_PEERS_EVERY);
                while (savePeers(router.savedPeers()));
            } catch (Problem | InterruptedException _) {
                // The router has stopped.
            }
        });
    }

    /**
     * Closes it, since FUSE and NFS keep a deleted file under another name while it is open, and for a moment after. What cannot
     * be deleted stays, and changes no outcome.
     */
    synchronized void closeAndDelete() {
        for (int tries = 0; tries < DELETE_TRIES; tries++) {
            try {
                close();
                PrivateFiles.deleteTree(folder);
                return;
            } catch (IOException _) {
                LockSupport.parkNanos(DELETE_PAUSE.toNanos());
            }
        }
    }

    @Override
    public synchronized void close() throws IOException {
        isClosed = true;
        lock.close();
    }

    /** False once it is closed. */
    private synchronized boolean savePeers(byte[] peers) {
        try {
            if (!isClosed && !Arrays.equals(peers, savedPeers())) write(PEERS, peers);
        } catch (IOException _) {
            // The last that were saved stay.
        }
        return !isClosed;
    }
}
