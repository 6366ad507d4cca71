package org.hollowmere.daemon.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.client.Fields;
import org.hollowmere.client.SocketPath;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.daemon.fixture.Events;
import org.hollowmere.daemon.fixture.Probe;
import org.hollowmere.daemon.fixture.RealNetwork;
import org.hollowmere.daemon.fixture.Wire;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

@Timeout(180)
class ApplicationSocketIT {
    @RegisterExtension
    static final RealNetwork NETWORK = new RealNetwork(14);

    private static final byte[] HELLO = "hello".getBytes(UTF_8);
    private static final String NOBODY =
            new Seed(new byte[32]).address(new SodiumCrypto()).revealText();

    @Test
    void onlyAnAckConfirmsAndTheStreamCarriesAnswers() throws IOException {
        try (Client desk = NETWORK.connect(12);
                Client source = NETWORK.connect(13)) {
            String deskAddress = desk.open("desk");
            String sourceAddress = source.openThrowaway();
            assertThat(Client.await(source.send("tip", deskAddress, HELLO))).isZero();

            Event.Message tip = Events.next(desk, Event.Message.class);
            assertThat(tip.from()).isEqualTo(sourceAddress);
            assertThat(tip.data()).isEqualTo(HELLO);
            assertThat(source.poll(Duration.ofSeconds(1))).isNull();
            assertThatThrownBy(() -> Client.await(desk.ack(tip.stream(), 1))).hasMessageStartingWith("bad_request");
            Client.await(desk.ack(tip.stream(), 0));
            assertThat(source.next()).isEqualTo(new Event.Delivered("tip", 0));
            assertThat(source.deliveredAs("tip")).isEqualTo("acknowledged");

            assertThat(Client.await(desk.answer(tip.stream(), new byte[0]))).isZero();
            assertThat(Events.next(source, Event.Message.class).stream()).isEqualTo("tip");
            Client.await(source.ack("tip", 0));
            Events.next(desk, Event.Delivered.class);

            Client.await(source.closeStream("tip"));
            assertThat(source.next()).isEqualTo(new Event.Closed("tip", "stream_closed"));
            Events.next(desk, Event.Closed.class);
            assertThatThrownBy(() -> Client.await(source.send("tip", deskAddress, HELLO)))
                    .hasMessageStartingWith("stream_closed");
        }
    }

    @Test
    void badRequestsGetTheirErrorCodesAndLeaveTheConnectionUsable() throws IOException {
        try (Client desk = NETWORK.connect(12);
                var wire = new Wire(NETWORK.data(13))) {
            String to = desk.open("mistakes");
            String mistyped = (to.charAt(0) == 'a' ? "b" : "a") + to.substring(1);
            String send = "{'id':'x','op':'send','stream':'s','to':'%s','data':'%s'}";

            assertThat(wire.say("not json").readLine())
                    .containsEntry("error", "bad_request")
                    .containsKey("hint");
            assertThat(wire.say("{'id':7,'op':").readLine())
                    .containsEntry("id", 7L)
                    .containsEntry("error", "bad_request");
            assertThat(wire.say("{'id':8,'op':'dance'}").readLine())
                    .containsEntry("id", 8L)
                    .containsEntry("ok", false);
            assertThat(wire.say(send.formatted(to, "")).readLine()).containsEntry("error", "bad_request");
            assertThat(wire.say("{'id':1,'op':'open','name':'../up'}").readLine())
                    .containsEntry("error", "bad_request");
            assertThat(wire.say("{'id':1,'op':'open','publish':false}").readLine())
                    .containsKey("address");
            assertThat(wire.say("{'id':1,'op':'open'}").readLine()).containsEntry("error", "bad_request");
            assertThat(wire.say(send.formatted(mistyped, "")).readLine()).containsEntry("error", "bad_address");
            assertThat(wire.say(send.formatted(to, "!!")).readLine()).containsEntry("error", "bad_request");
            for (int size : new int[] {(1 << 20) + 1, 10 << 20}) {
                String data = Base64.getEncoder().encodeToString(new byte[size]);
                assertThat(wire.say(send.formatted(to, data)).readLine())
                        .containsEntry("id", "x")
                        .containsEntry("error", "too_large");
            }

            assertThat(wire.say(send.formatted(to, "aGk=")).readLine()).containsEntry("seq", 0L);
            assertThat(Events.next(desk, Event.Message.class).data())
                    .asString(UTF_8)
                    .isEqualTo("hi");
        }
    }

    /** Or every connection could hold 3 MiB. */
    @Test
    void onlyAFewConnectionsReadALongLineAtOnce() throws IOException {
        var stalled = new ArrayList<SocketChannel>();
        try (var selector = Selector.open()) {
            while (stalled.size() < 8) {
                stalled.add(SocketPath.use(NETWORK.data(13).resolve("api.sock"), SocketChannel::open));
                stalled.getLast().write(ByteBuffer.wrap(" ".repeat(100_000).getBytes(UTF_8)));
                stalled.getLast().configureBlocking(false).register(selector, SelectionKey.OP_READ);
            }
            assertThat(selector.select(60_000)).as("closed to make room").isPositive();
        } finally {
            for (SocketChannel channel : stalled) channel.close();
        }
    }

    @Test
    void aSendMayFollowItsOpenWithoutWaiting() throws IOException {
        try (Client desk = NETWORK.connect(12);
                Client source = NETWORK.connect(13)) {
            String to = desk.open("pipelined");
            var opened = source.request("open", "name", "hasty", "publish", false);
            assertThat(Client.await(source.send("s", to, HELLO))).isZero();

            assertThat(Events.next(desk, Event.Message.class).from())
                    .isEqualTo(Client.await(opened).text("address"));
        }
    }

    @Test
    void aNameKeepsItsAddressAndServesOneApplicationAtATime() throws IOException {
        String address;
        try (Client first = NETWORK.connect(11);
                Client second = NETWORK.connect(11)) {
            address = first.open("shared");
            assertThatThrownBy(() -> second.open("shared")).hasMessageStartingWith("in_use");
            assertThatThrownBy(() -> second.openOneCopyMailbox("shared")).hasMessageStartingWith("in_use");
        }
        try (Client later = NETWORK.connect(11)) {
            assertThat(later.open("shared")).isEqualTo(address);
        }
    }

    @Test
    void aMessageToAnAbsentAddressIsNotDeliveredAndEndsItsStream() throws Exception {
        NETWORK.awaitDenialOf(NOBODY, 13);
        try (Client source = NETWORK.connect(13)) {
            source.openThrowaway();
            Client.await(source.send("s", NOBODY, HELLO));

            assertThat(source.next()).isEqualTo(new Event.Failed("s", 0, "not_delivered", "not_found"));
            assertThatThrownBy(() -> Client.await(source.send("s", NOBODY, HELLO)))
                    .hasMessageStartingWith("stream_closed");
        }
    }

    @Test
    void lookupsAndPingsNeedNoDestinationAndDisturbNone() throws IOException {
        try (Client desk = NETWORK.connect(12);
                Client asker = NETWORK.connect(10)) {
            String address = desk.open("quiet");
            long published = Events.next(desk, Event.Published.class).version();

            Fields found = asker.lookup(address);
            assertThat(found.number("version")).isGreaterThanOrEqualTo(published);
            assertThat(found.objects("leases"))
                    .isNotEmpty()
                    .allMatch(lease -> lease.number("expires_at") > System.currentTimeMillis());
            Client.await(asker.request("ping", "address", address));

            for (Event event; (event = desk.poll(Duration.ofMillis(500))) != null; ) {
                assertThat(event).isInstanceOf(Event.Published.class);
            }
        }
    }

    @Test
    void aFullWindowDelaysSendsAndLosesNone() throws Exception {
        int count = 24;
        try (Client desk = NETWORK.connect(12);
                Client source = NETWORK.connect(13);
                var thread = Executors.newSingleThreadExecutor()) {
            String to = desk.open("bulk");
            source.openThrowaway();
            var sending = thread.submit(() -> {
                var replies = new ArrayList<CompletableFuture<Long>>();
                for (int i = 0; i < count; i++) replies.add(source.send("s", to, Probe.make(i, 1 << 20)));
                return replies;
            });

            for (int i = 0; i < count; i++) {
                Event.Message message = Events.next(desk, Event.Message.class);
                assertThat(Probe.verify(message.data())).isEqualTo(i);
                Client.await(desk.ack(message.stream(), i));
            }
            for (int i = 0; i < count; i++) {
                assertThat(Client.await(sending.get().get(i))).isEqualTo(i);
                assertThat(source.next()).isEqualTo(new Event.Delivered("s", i));
            }
        }
    }

    @Test
    void theSocketIsPrivateAndReportsWithoutADestination() throws IOException {
        assertThat(Files.getPosixFilePermissions(NETWORK.data(0).resolve("api.sock")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
        try (Client client = NETWORK.connect(0)) {
            assertThat(client.status().object("counters").all())
                    .containsKeys(
                            "builds_accepted",
                            "builds_refused",
                            "cells_dropped_in_reservation",
                            "cells_dropped_over_reservation");
            assertThat(Client.await(client.request("relay_records")).all()).containsKey("records");
        }
    }
}
