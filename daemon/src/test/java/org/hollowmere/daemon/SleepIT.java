package org.hollowmere.daemon;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.client.Refusal;
import org.hollowmere.daemon.fixture.FreePorts;
import org.hollowmere.daemon.fixture.RealNetwork;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.daemon.testnet.Testnet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class SleepIT {
    @RegisterExtension
    static final RealNetwork NETWORK = new RealNetwork(Testnet.MIN_ROUTERS).withMailHosts();

    @Test
    void mailWaitsInBothDirectionsUntilTheDeviceIsWoken(@TempDir Path data) throws Exception {
        String token = Files.readString(NETWORK.mailHosts().token());
        try (Run router = sleeper(data);
                Client friend = NETWORK.connect(0)) {
            friend.openMailbox("friend", token);
            router.awaitLine("Joined the network");
            try (Client device = Client.connect(data)) {
                Client.await(device.wake());
                String address = device.openMailbox("me", token);
                Run.await("sleep", () -> device.status().text("sleep").equals("asleep"));
                long packets = packetsSent(device);

                CompletableFuture<Long> accepted =
                        device.send("out", requireNonNull(friend.drop()), "Hello".getBytes(UTF_8));
                Client.await(friend.send("in", requireNonNull(device.drop()), "Good night".getBytes(UTF_8)));
                next(friend, Event.Delivered.class);
                assertThat(Run.hollowmere("status", "--data", data).succeeded()).contains("0 links open", "asleep");
                assertThat(packetsSent(device)).isEqualTo(packets);
                assertThat(accepted).isNotDone();

                Run.hollowmere("wake", "--data", data).succeeded();

                Event.Message fetched = next(device, Event.Message.class);
                assertThat(fetched.data()).asString(UTF_8).isEqualTo("Good night");
                assertThat(next(friend, Event.Message.class).from()).isEqualTo(address);

                Run.await("sleep", () -> device.status().text("sleep").equals("asleep"));
                var ack = device.ack(fetched.stream(), fetched.seq());
                var _ = device.status();
                assertThat(ack).isNotDone();
            }
            try (Client device = Client.connect(data)) {
                device.openMailbox("me", token);
                assertThat(device.status().text("sleep"))
                        .as("an ack that waits holds up no `open`")
                        .isEqualTo("asleep");
            }
        }
    }

    /** It got no reply, so `send` said that the message may have arrived. */
    @Test
    void whatWaitsForACallIsRefusedWhenTheRouterStops(@TempDir Path data) throws Exception {
        try (Run router = sleeper(data);
                Client friend = NETWORK.connect(0)) {
            String drop = friend.openDrop(
                    "colleague", Files.readString(NETWORK.mailHosts().token()));
            router.awaitLine("Joined the network");
            try (Client device = Client.connect(data)) {
                Run.await("sleep", () -> device.status().text("sleep").equals("asleep"));
                device.openThrowaway();
                CompletableFuture<Long> accepted = device.send("out", drop, "Hello".getBytes(UTF_8));
                assertThat(device.status().text("sleep")).isEqualTo("asleep");

                router.process().destroy();

                assertThatThrownBy(() -> Client.await(accepted))
                        .isInstanceOfSatisfying(
                                Refusal.class,
                                refusal -> assertThat(refusal.code()).isEqualTo("not_ready"));
                router.finish();
            }
        }
    }

    private static Run sleeper(Path data) throws IOException {
        return Run.start(
                "router",
                "--testnet",
                "--sleep",
                "--sleep-seconds=86400",
                "--data=" + data,
                "--listen=127.0.0.1:" + FreePorts.next(),
                "--bootstrap=" + NETWORK.testnet().directory().resolve("bootstrap"));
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
