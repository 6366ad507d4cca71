package org.hollowmere.client;

import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reaches a Unix socket whatever the length of its path, which the kernel limits to about a hundred bytes. */
public final class SocketPath {
    private static final int SAFE_LENGTH = 100;

    @FunctionalInterface
    public interface Use<T> {
        T at(UnixDomainSocketAddress address) throws IOException;
    }

    private SocketPath() {}

    /** Binds or connects, if need be through a short-lived link to the socket's directory. */
    public static <T> T use(Path socket, Use<T> use) throws IOException {
        if (socket.toString().getBytes(StandardCharsets.UTF_8).length <= SAFE_LENGTH) {
            return use.at(UnixDomainSocketAddress.of(socket));
        }
        Path shortcut = Files.createTempDirectory("hollowmere").resolve("data");
        try {
            Files.createSymbolicLink(shortcut, socket.toAbsolutePath().getParent());
            return use.at(UnixDomainSocketAddress.of(shortcut.resolve(socket.getFileName())));
        } finally {
            Files.deleteIfExists(shortcut);
            Files.delete(shortcut.getParent());
        }
    }
}
