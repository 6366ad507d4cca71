package org.hollowmere.daemon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.core.link.PacketSink;
import org.hollowmere.daemon.config.Settings;
import org.hollowmere.daemon.fixture.Events;
import org.hollowmere.daemon.fixture.Probe;
import org.hollowmere.daemon.fixture.RealNetwork;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.daemon.testnet.LocalRouter;
import org.hollowmere.node.Harness;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.text.Problem;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A router process whose core throws once, in the middle of a turn. */
@Timeout(300)
class FailStopIT {
    private static final int VICTIM = 12;
    private static final String TRIGGER = "throw";
    private static final String BUG = "a bug that this test plants";

    @RegisterExtension
    static final RealNetwork NETWORK = new RealNetwork(14);

    @Test
    void itExitsItsApplicationsAreDisconnectedAndItsMailboxRestartsIntact() throws Exception {
        LocalRouter victim = NETWORK.testnet().routers().get(VICTIM);
        NETWORK.kill(VICTIM);
        try (Run faulty = startFaulty(victim);
                Client source = NETWORK.connect(13)) {
            Run.await("the faulty router", victim::isReady);
            source.openThrowaway();
            String address;
            try (Client reader = NETWORK.connect(VICTIM)) {
                address = reader.openOneCopyMailbox("box");
                var _ = source.send("before", address, Probe.make(0, 100));
                Events.next(source, Event.Delivered.class);

                Files.createFile(victim.data().resolve(TRIGGER));
                Run.Result result = faulty.finish();
                assertThat(result.exitCode()).isOne();
                assertThat(result.err()).contains("Internal error", BUG);
                assertThatIOException().isThrownBy(reader::status);
            }

            NETWORK.restart(VICTIM);
            try (Client reader = NETWORK.connect(VICTIM)) {
                reader.openMailbox("box");
                assertThat(nextNumber(reader)).isZero();
                sendUntilDelivered(source, address);
                assertThat(nextNumber(reader)).isOne();
            }
        }
    }

    /** A stream to the earlier process may fail, or take 60 s to fail; the key makes another try safe. */
    private static void sendUntilDelivered(Client source, String address) throws IOException {
        for (int attempt = 0; ; attempt++) {
            var _ = source.send("after " + attempt, address, Probe.make(1, 100), "second");
            for (Event event; (event = source.poll(Duration.ofSeconds(3))) != null; ) {
                if (event instanceof Event.Delivered) return;
            }
        }
    }

    private static long nextNumber(Client reader) throws IOException {
        return Probe.verify(Events.next(reader, Event.Message.class).data());
    }

    private static Run startFaulty(LocalRouter router) throws IOException {
        return Run.program(
                Path.of(System.getProperty("java.home"), "bin", "java"),
                "--enable-native-access=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                FaultyRouter.class.getName(),
                router.data(),
                router.address().getHostString(),
                router.address().getPort());
    }

    /** The daemon, with a packet sender that throws an exception into the core once the trigger file exists. */
    static final class FaultyRouter {
        private FaultyRouter() {}

        public static void main(String[] arguments) throws Problem {
            Path data = Path.of(arguments[0]);
            var listen = new InetSocketAddress(arguments[1], Integer.parseInt(arguments[2]));
            Harness harness = new Harness() {
                @Override
                public PacketSink outgoing(PacketSink socket, RouterLoop loop) {
                    return (to, packet, length) -> {
                        if (data.resolve(TRIGGER).toFile().delete()) throw new IllegalStateException(BUG);
                        socket.send(to, packet, length);
                    };
                }
            };
            Daemon.start(Settings.testnet(data, listen, data.resolveSibling("bootstrap"), false, 8_000), harness)
                    .runUntilSignalled();
        }
    }
}
