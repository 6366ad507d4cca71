package org.hollowmere.daemon;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.daemon.bytes.LocalPorts;
import org.hollowmere.daemon.config.AppSettings;
import org.hollowmere.daemon.config.Settings;
import org.hollowmere.fuzz.Input;
import org.hollowmere.fuzz.Target;
import org.hollowmere.text.Problem;

/** A real daemon, alone in its network, and an application that writes anything to its socket and hangs up. */
public final class ApiTarget implements Target {
    private final Path data = Files.createTempDirectory("hollowmere-fuzz");
    private final ByteBuffer replies = ByteBuffer.allocateDirect(1 << 16);
    private final Daemon daemon;

    public ApiTarget() throws IOException, Problem {
        var listen = new InetSocketAddress(LocalPorts.LOOPBACK, 0);
        daemon = Daemon.start(new Settings(
                data,
                listen,
                null,
                true,
                false,
                true,
                true,
                FloodfillPolicy.ALWAYS,
                8_000,
                32,
                4,
                0,
                1,
                AppSettings.NONE));
    }

    @Override
    public int inputsPerInstance() {
        return 20_000;
    }

    @Override
    public void run(Input in) throws Exception {
        try (var channel =
                SocketChannel.open(UnixDomainSocketAddress.of(daemon.directory().apiSocket()))) {
            channel.write(ByteBuffer.wrap(in.rest()));
            channel.shutdownOutput();
            while (channel.read(replies.clear()) >= 0) {}
        }
        // A bug ends the router's thread, and this then throws with that bug as its cause.
        daemon.loop().submit(daemon.loop()::counters).get();
    }

    @Override
    public void close() throws IOException {
        daemon.close();
        try (var files = Files.walk(data)) {
            for (Path file : files.sorted(Comparator.reverseOrder()).toList()) Files.deleteIfExists(file);
        }
    }
}
