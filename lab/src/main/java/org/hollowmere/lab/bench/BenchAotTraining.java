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
import org.hollowmere.daemon.cli.AotTraining;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.text.Problem;
import org.hollowmere.text.UserLocale;

/**
 * The training run for the JVM's start-up cache: a benchmark's router starts and opens a destination. Then the
 * network of the shipped cache's training runs, so that a router's start costs here what it costs its users.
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
                try {
                    AotTraining.useNetwork(Path.of(args[2], "network"), (_, _) -> {});
                } catch (Problem e) {
                    throw new IOException(e);
                }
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

    /** Loads the core's classes explicitly, since a calm network never runs some of them. */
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
