package org.hollowmere.store.platform;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.hollowmere.node.store.PrivateFiles;
import org.slf4j.LoggerFactory;

/** {@link BootMemory} in a locked file of one page, on one of Linux's file systems in memory. */
public final class TmpfsMemory implements BootMemory {
    /** It is not a channel, which an interrupt would close. */
    private final RandomAccessFile file;

    private TmpfsMemory(RandomAccessFile file) {
        this.file = file;
    }

    /** A host's. */
    public static BootMemory open(String name) {
        return open(runtimeFolder(), name);
    }

    /** As {@link Platform#bootMemory}. */
    static BootMemory openUnseen(String folder, String name) {
        try {
            requireInMemory(runtimeFolder());
            Path own = runtimeFolder().resolve(folder);
            if (Files.notExists(own)) PrivateFiles.createDirectories(own);
            if (!Files.isDirectory(own, NOFOLLOW_LINKS) || !isOwn(own))
                throw new IOException("another user has made its folder there");

            return new TmpfsMemory(lock(createOwn(own, name)));
        } catch (IOException e) {
            LoggerFactory.getLogger("store").debug("Cannot use {}: {}", runtimeFolder(), e.getMessage());
            return NONE;
        }
    }

    /** It is {@link #NONE} if the folder is not in memory, another user owns that name, or another process has it open. */
    static BootMemory open(Path folder, String name) {
        try {
            requireInMemory(folder);
            return new TmpfsMemory(lock(createOwn(folder, name)));
        } catch (IOException e) {
            LoggerFactory.getLogger("store")
                    .info(
                            "After a restart this host will wait for both others, since it cannot use {}: {}",
                            folder,
                            e.getMessage());
            return NONE;
        }
    }

    @Override
    public byte[] read() throws IOException {
        if (file.length() < Short.BYTES) return new byte[0];

        file.seek(0);
        var bytes = new byte[(int) Math.min(file.readUnsignedShort(), file.length() - Short.BYTES)];
        file.readFully(bytes);
        return bytes;
    }

    @Override
    public void write(byte[] bytes) throws IOException {
        assert bytes.length <= MAX_BYTES;
        file.seek(0);
        file.write(ByteBuffer.allocate(Short.BYTES + bytes.length)
                .putShort((short) bytes.length)
                .put(bytes)
                .array());
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    /** The one that systemd gives a service, or else {@code /dev/shm}. */
    private static Path runtimeFolder() {
        return Path.of(Objects.requireNonNullElse(System.getenv("RUNTIME_DIRECTORY"), "/dev/shm"));
    }

    private static void requireInMemory(Path folder) throws IOException {
        if (!Files.getFileStore(folder).type().equals("tmpfs")) throw new IOException("it is not in memory");
    }

    private static boolean isOwn(Path path) throws IOException {
        return Files.getOwner(path, NOFOLLOW_LINKS).equals(Files.getOwner(Path.of("/proc/self")));
    }

    private static Path createOwn(Path folder, String name) throws IOException {
        Path path = folder.resolve(name);
        try {
            return Files.createFile(path, PrivateFiles.OWNER_ONLY);
        } catch (FileAlreadyExistsException _) {
            if (Files.isRegularFile(path, NOFOLLOW_LINKS) && isOwn(path)) return path;

            throw new IOException("another user has made its file there");
        }
    }

    /** The page is taken now, so that no later write can find the file system full. */
    private static RandomAccessFile lock(Path path) throws IOException {
        var file = new RandomAccessFile(path.toFile(), "rw");
        try {
            if (file.getChannel().tryLock() == null) throw new IOException("another router runs with the same key");
            if (file.length() == 0) file.write(new byte[Short.BYTES + MAX_BYTES]);
            return file;
        } catch (IOException e) {
            file.close();
            throw e;
        } catch (OverlappingFileLockException e) {
            file.close();
            throw new IOException("this process has it open", e);
        }
    }
}
