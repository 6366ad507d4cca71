package org.hollowmere.lab.bench;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.jar.JarFile;
import org.hollowmere.client.Json;
import org.hollowmere.client.SocketPath;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.text.Problem;
import org.hollowmere.text.UserLocale;

/**
 * The training run for the JVM's start-up cache: a router starts, opens a destination, loads its classes and
 * stops.
 */
public final class BenchAotTraining {
    private BenchAotTraining() {}

    /** Takes the arguments of {@link RouterProcess}. */
    public static void main(String[] args) throws IOException, Problem {
        UserLocale.confine();
        // The router reads its standard input once it is running, and stops at end of file.
        System.setIn(new InputStream() {
            @Override
            public int read(byte[] bytes, int offset, int length) throws IOException {
                return read();
            }

            @Override
            public int read() throws IOException {
                openDestination(new DataDirectory(Path.of(args[2])).apiSocket());
                for (String jar : Launcher.classPath().split(File.pathSeparator, -1)) loadCore(jar);
                return -1;
            }
        });
        RouterProcess.main(args);
    }

    private static void openDestination(Path socket) throws IOException {
        try (SocketChannel channel = SocketPath.use(socket, SocketChannel::open)) {
            channel.write(ByteBuffer.wrap(Json.line(Json.object("id", 1, "op", "open"))));
            channel.write(ByteBuffer.wrap(Json.line(Json.object("id", 2, "op", "status"))));
            channel.read(ByteBuffer.allocate(1));
        }
    }

    /** Loads the core's classes explicitly, since a router without peers never runs most of the protocol. */
    private static void loadCore(String jar) throws IOException {
        if (!jar.endsWith(".jar")) return;
        try (var file = new JarFile(jar)) {
            file.stream()
                    .map(entry -> entry.getName().replace('/', '.'))
                    .filter(name -> name.matches("org\\.hollowmere\\.(core|daemon\\.api)\\..*\\.class"))
                    .forEach(name ->
                            Class.forName(BenchAotTraining.class.getModule(), name.replaceFirst("\\.class$", "")));
        }
    }
}
