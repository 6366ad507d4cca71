package org.hollowmere.daemon.share;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Optional;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.node.store.LockFile;
import org.hollowmere.node.store.PrivateFiles;
import org.hollowmere.text.Problem;

/** What one end of a share keeps until it is done. Only its user can read it, and only one program has it open. */
final class WorkFolder implements Closeable {
    private static final String LOCK = "lock";

    private final Path folder;
    private final Closeable lock;

    private WorkFolder(Path folder, Closeable lock) {
        this.folder = folder;
        this.lock = lock;
    }

    static WorkFolder open(Path folder) throws IOException, Problem {
        if (Files.isSymbolicLink(folder)) throw new IOException(folder + " is a link");
        PrivateFiles.createDirectories(folder);
        return new WorkFolder(
                folder,
                LockFile.tryLock(folder.resolve(LOCK))
                        .orElseThrow(
                                () -> new Problem("The same command is running already.", "Wait for it, or stop it.")));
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

    void deleteAll() throws IOException {
        PrivateFiles.deleteTree(folder);
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }
}
