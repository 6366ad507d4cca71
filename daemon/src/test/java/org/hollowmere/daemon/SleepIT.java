package org.hollowmere.daemon;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.client.Fields;
import org.hollowmere.daemon.fixture.FreePorts;
import org.hollowmere.daemon.fixture.RealNetwork;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.daemon.testnet.Testnet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class SleepIT {
    @RegisterExtension
    static final RealNetwork NETWORK = new RealNetwork(Testnet.MIN_ROUTERS);

    @Test
    void requestsWaitInSilenceUntilItIsWoken(@TempDir Path data) throws Exception {
        try (Run router = Run.start(
                        "router",
                        "--testnet",
                        "--sleep",
                        "--sleep-seconds=86400",
                        "--data=" + data,
                        "--listen=127.0.0.1:" + FreePorts.next(),
                        "--bootstrap=" + NETWORK.testnet().directory().resolve("bootstrap"));
                Client receiver = NETWORK.connect(0)) {
            String address = receiver.open("desk");
            router.awaitLine("Joined the network");
            try (Client sender = Client.connect(data)) {
                Run.await("sleep", () -> sender.status().text("sleep").equals("asleep"));
                long packets = packetsSent(sender);

                sender.openThrowaway();
                CompletableFuture<Long> accepted = sender.send("letter", address, "Hello".getBytes(UTF_8));
                CompletableFuture<Fields> found = sender.request("lookup", "address", address);
                assertThat(Run.hollowmere("status", "--data", data).succeeded()).contains("0 links open", "asleep");
                assertThat(packetsSent(sender)).isEqualTo(packets);
                assertThat(accepted).isNotDone();
                assertThat(found).isNotDone();

                Run.hollowmere("wake", "--data", data).succeeded();

                Event.Message message = next(receiver, Event.Message.class);
                assertThat(message.data()).asString(UTF_8).isEqualTo("Hello");
                Client.await(receiver.ack(message.stream(), message.seq()));
                assertThat(next(sender, Event.Delivered.class).seq()).isEqualTo(Client.await(accepted));
                assertThat(Client.await(found).objects("leases")).isNotEmpty();
            }
        }
    }

    private static long packetsSent(Client router) throws IOException {
        return router.status().object("counters").number("packets_sent");
    }

    private static <T extends Event> T next(Client client, Class<T> kind) throws IOException {
        while (true) {
            Event event = client.poll(Run.TIMEOUT);
            assertThat(event).isNotNull().isNotInstanceOf(Event.Failed.class);
            if (kind.isInstance(event)) return kind.cast(event);
        }
    }
}
