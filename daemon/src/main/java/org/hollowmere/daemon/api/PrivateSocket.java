package org.hollowmere.daemon.api;

import java.io.IOException;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import org.hollowmere.client.SocketPath;
import org.hollowmere.node.store.PrivateFiles;

/** Unix sockets to which only this user can connect. */
public final class PrivateSocket {
    private PrivateSocket() {}

    /** A new socket gets the umask's permissions, so it is bound in a private directory and then moved into place. */
    public static void bind(ServerSocketChannel listener, Path socket, int backlog) throws IOException {
        Path privateDirectory = socket.resolveSibling(".api");
        Path draft = privateDirectory.resolve("s");
        Files.deleteIfExists(draft);
        // The directory is kept, so that a later start works on a full disk.
        PrivateFiles.createDirectories(privateDirectory);
        Files.setPosixFilePermissions(privateDirectory, PosixFilePermissions.fromString("rwx------"));
        SocketPath.use(draft, address -> listener.bind(address, backlog));
        Files.setPosixFilePermissions(draft, PosixFilePermissions.fromString("rw-------"));
        Files.move(draft, socket, StandardCopyOption.ATOMIC_MOVE);
    }
}
