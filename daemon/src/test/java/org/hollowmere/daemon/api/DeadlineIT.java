package org.hollowmere.daemon.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.daemon.fixture.Events;
import org.hollowmere.daemon.fixture.Probe;
import org.hollowmere.daemon.fixture.RealNetwork;
import org.hollowmere.daemon.fixture.Wire;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** What must not happen after a message's 60 s. Three cases share one test, so that they share the minute. */
@Timeout(240)
class DeadlineIT {
    private static final int FROZEN = 13;

    @RegisterExtension
    static final RealNetwork NETWORK = new RealNetwork(14);

    @Test
    void nothingIsHandedOverLateToASlowReaderOrByAFrozenRouter() throws Exception {
        try (Client source = NETWORK.connect(11);
                var slow = new Wire(NETWORK.data(12));
                Client frozen = NETWORK.connect(FROZEN);
                Client mailbox = NETWORK.connect(FROZEN)) {
            source.openThrowaway();
            String slowAddress =
                    String.valueOf(slow.say("{'id':0,'op':'open'}").readLine().get("address"));
            greet(source, "frozen", frozen.open("frozen"), frozen);
            greet(source, "mailbox", mailbox.openOneCopyMailbox("box"), mailbox);

            NETWORK.signal(FROZEN, "STOP");
            var accepted = new ArrayList<CompletableFuture<Long>>();
            accepted.add(source.answer("frozen", Probe.make(1, 100)));
            accepted.add(source.answer("mailbox", Probe.make(1, 100)));
            accepted.add(source.send("slow", slowAddress, Probe.make(0, 1 << 20))); // More than a socket holds.
            accepted.add(source.answer("slow", Probe.make(1, 100)));
            for (var reply : accepted) Client.await(reply);
            Thread.sleep(Duration.ofSeconds(60));

            assertThat(drain(source))
                    .filteredOn(event -> !(event instanceof Event.Closed))
                    .hasSize(4)
                    .allMatch(Event.Failed.class::isInstance);

            NETWORK.signal(FROZEN, "CONT");
            Thread.sleep(Duration.ofSeconds(5));
            assertThat(drain(frozen)).noneMatch(Event.Message.class::isInstance);
            assertThat(drain(mailbox)).noneMatch(Event.Message.class::isInstance);

            var kinds = new ArrayList<>();
            slow.say("{'id':1,'op':'status'}");
            for (Map<String, Object> line = slow.readLine(); !line.containsKey("id"); line = slow.readLine()) {
                kinds.add(line.get("event"));
            }
            assertThat(kinds).contains("withdrawn").doesNotContain("message");
        }
    }

    private static void greet(Client source, String stream, String address, Client receiver) throws IOException {
        Client.await(source.send(stream, address, Probe.make(0, 100)));
        Client.await(receiver.ack(Events.next(receiver, Event.Message.class).stream(), 0));
        assertThat(source.next()).isEqualTo(new Event.Delivered(stream, 0));
    }

    private static List<Event> drain(Client client) throws IOException {
        var events = new ArrayList<Event>();
        for (Event event; (event = client.poll(Duration.ZERO)) != null; ) events.add(event);
        return events;
    }
}
