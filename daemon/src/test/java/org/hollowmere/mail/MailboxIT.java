package org.hollowmere.mail;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.daemon.fixture.Events;
import org.hollowmere.daemon.fixture.FreePorts;
import org.hollowmere.daemon.fixture.Probe;
import org.hollowmere.daemon.fixture.RealNetwork;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.daemon.fixture.Wire;
import org.hollowmere.testing.Tools;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Each test has a router of its own for its mailbox. */
@Timeout(240)
class MailboxIT {
    private static final int SENDER = 15;
    private static final Duration LONGER_THAN_A_PUBLICATION_LASTS = Duration.ofSeconds(26);

    @RegisterExtension
    static final RealNetwork NETWORK = new RealNetwork(16);

    @Test
    void mailWaitsForItsReaderAndIsShownAgainUntilAcknowledged() throws Exception {
        String address = create(10);
        try (Client source = NETWORK.connect(SENDER)) {
            source.openThrowaway();
            for (String key : List.of("a", "b", "a", "c")) {
                Client.await(source.send("s", address, Probe.make(key.charAt(0), 50), key));
            }
            for (int seq = 0; seq < 4; seq++) assertThat(source.next()).isEqualTo(new Event.Delivered("s", seq));
            assertThat(source.deliveredAs("s")).isEqualTo("held");

            String stream;
            try (Client reader = NETWORK.connect(10)) {
                reader.openMailbox("box");
                List<Event.Message> shown = take(reader, 3);
                assertThat(shown)
                        .noneMatch(Event.Message::again)
                        .extracting(Event.Message::seq)
                        .containsExactly(0L, 1L, 3L);
                stream = shown.getFirst().stream();
                Client.await(reader.ack(stream, 0));
                Client.await(reader.answer(stream, Probe.make(9, 50)));
                assertThat(Probe.verify(Events.next(source, Event.Message.class).data()))
                        .isEqualTo(9);
            }
            NETWORK.restart(10);
            try (Client reader = NETWORK.connect(10)) {
                assertThat(reader.openMailbox("box")).isEqualTo(address);
                assertThat(take(reader, 2))
                        .allMatch(message -> message.again() && message.stream().equals(stream))
                        .extracting(Event.Message::seq)
                        .containsExactly(1L, 3L);
            }
        }
    }

    @Test
    void anAnswerIsTriedAgainAtTheSendersAddress() throws Exception {
        String address = create(3);
        try (Client asker = NETWORK.connect(SENDER);
                Client reader = NETWORK.connect(3)) {
            asker.open("asker");
            Client.await(asker.send("question", address, Probe.make(1, 50)));
            assertThat(Events.next(asker, Event.Delivered.class).seq()).isZero();
            reader.openMailbox("box");
            Event.Message question = take(reader, 1).getFirst();

            Client.await(
                    reader.request("send", "stream", "again", "answers", question.stream(), "data", Probe.make(2, 50)));

            Event.Message answer = Events.next(asker, Event.Message.class);
            assertThat(Probe.verify(answer.data())).isEqualTo(2);
            assertThat(answer.stream()).isNotEqualTo("question");
            assertThat(asker.answers(answer)).isEqualTo("question");
        }
    }

    /** The kernel's limit on a file's size stands in for a full disk, since it needs no privileges. */
    @Test
    void aFullDiskFailsTheSendersMessagesUntilSpaceIsFreed() throws Exception {
        String address = create(11);
        Tools.run("prlimit", "--pid", NETWORK.pid(11), "--fsize=1000000:");
        try (Client source = NETWORK.connect(SENDER)) {
            source.openThrowaway();
            int confirmed = fill(source, "first", address);

            assertOperatorIsTold(11, "disk was full");
            Tools.run("prlimit", "--pid", NETWORK.pid(11), "--fsize=unlimited:");
            Client.await(source.send("second", address, Probe.make(confirmed, 100_000)));
            assertThat(source.next()).isEqualTo(new Event.Delivered("second", 0));

            NETWORK.restart(11);
            assertThat(readAll(11, confirmed + 1))
                    .isEqualTo(LongStream.rangeClosed(0, confirmed).boxed().toList());
        }
    }

    @Test
    void aMailboxOnAFullDiskCanBeEmptied() throws Exception {
        String address = create(14);
        Tools.run("prlimit", "--pid", NETWORK.pid(14), "--fsize=1000000:");
        try (Client source = NETWORK.connect(SENDER);
                Client reader = NETWORK.connect(14)) {
            source.openThrowaway();
            int confirmed = fill(source, "first", address);

            reader.openMailbox("box");
            Event.Message last = take(reader, confirmed).getLast();
            Client.await(reader.ack(last.stream(), last.seq()));

            Client.await(source.send("second", address, Probe.make(0, 100_000)));
            assertThat(source.next()).isEqualTo(new Event.Delivered("second", 0));
        }
    }

    @Test
    void aMailboxAtItsQuotaTakesMoreOnceItIsRead() throws Exception {
        NETWORK.restart(12, "--mail-quota-mib", "1");
        String address = create(12);
        try (Client source = NETWORK.connect(SENDER)) {
            source.openThrowaway();
            int confirmed = fill(source, "first", address);
            assertOperatorIsTold(12, "--mail-quota-mib");
            assertThat(readAll(12, confirmed))
                    .isEqualTo(LongStream.range(0, confirmed).boxed().toList());

            assertThat(fill(source, "second", address)).isEqualTo(confirmed);
        }
    }

    @Test
    void damagedMailStopsItsMailboxOnlyAndIsLeftAlone() throws Exception {
        create(13);
        NETWORK.signal(13, "TERM");
        Run.await(
                "the router to stop",
                () -> NETWORK.testnet().routers().get(13).process().isEmpty());
        Path file = Files.writeString(NETWORK.data(13).resolve("mail/box.db"), "not a database ".repeat(1000));
        NETWORK.restart(13);

        try (Client client = NETWORK.connect(13)) {
            assertThatThrownBy(() -> client.openMailbox("box"))
                    .hasMessageStartingWith("storage")
                    .hasMessageContaining("damaged");
            assertThat(client.status().texts("warnings")).anyMatch(warning -> warning.contains(file.toString()));
            client.openOneCopyMailbox("another");
        }
        assertThat(file).hasContent("not a database ".repeat(1000));
    }

    @Test
    void aReaderThatIsBehindHearsThatItsMailboxHasStopped() throws Exception {
        String address = create(5);
        try (Client source = NETWORK.connect(SENDER)) {
            source.openThrowaway();
            for (int seq = 0; seq < 3; seq++) {
                Client.await(source.send("s", address, Probe.make(seq, 600_000)));
                assertThat(source.next()).isEqualTo(new Event.Delivered("s", seq));
            }
        }
        try (Connection mail =
                DriverManager.getConnection("jdbc:sqlite:" + NETWORK.data(5).resolve("mail/box.db"))) {
            String third = "SELECT max(position) FROM records WHERE size > 600000";
            mail.createStatement()
                    .executeUpdate("UPDATE records SET checksum = checksum + 1 WHERE position = (" + third + ")");
        }

        try (var reader = new Wire(NETWORK.data(5));
                Client observer = NETWORK.connect(5)) {
            reader.say("{'id':0,'op':'open','name':'box','mailbox':true}").readLine();
            assertThat(reader.readLine()).containsEntry("seq", 0L);
            Run.await(
                    "the damage to be found",
                    () -> observer.status().texts("mailboxes").isEmpty());

            assertThat(reader.readLine()).containsEntry("seq", 1L);
            assertThat(reader.readLine()).containsEntry("event", "stopped");
        }
    }

    @Test
    void theReaderOfARestoredMailboxIsToldBeforeAnyMessage() throws Exception {
        String address = create(6);
        Path file = NETWORK.data(6).resolve("mail/box.db");
        byte[] backup;
        try (Client source = NETWORK.connect(SENDER)) {
            source.openThrowaway();
            Client.await(source.send("s", address, Probe.make(0, 50)));
            assertThat(source.next()).isEqualTo(new Event.Delivered("s", 0));
            backup = Files.readAllBytes(file);
            Client.await(source.send("s", address, Probe.make(1, 50)));
            assertThat(source.next()).isEqualTo(new Event.Delivered("s", 1));
        }
        NETWORK.kill(6);
        Files.write(file, backup);
        NETWORK.restart(6);

        try (Client reader = NETWORK.connect(6)) {
            reader.openMailbox("box");
            Event first = reader.next();
            while (first instanceof Event.Published) first = reader.next();
            assertThat(first).isInstanceOf(Event.Restored.class);
            assertThat(take(reader, 1)).extracting(Event.Message::seq).containsExactly(0L);
        }
    }

    /** A reader opens its mailbox at every connection, so that is no sign that anybody knows of the loss. */
    @Test
    void soIsTheReaderOfOneThatStartsEmptyInPlaceOfALostFile() throws Exception {
        create(4);
        NETWORK.kill(4);
        Files.delete(NETWORK.data(4).resolve("mail/box.db"));
        NETWORK.restart(4);

        try (Client reader = NETWORK.connect(4)) {
            reader.openMailbox("box");
            Event first = reader.next();
            while (first instanceof Event.Published) first = reader.next();
            assertThat(first).isInstanceOf(Event.Restored.class);
        }
    }

    /** The request is in the socket when the router wakes, so it is read before any floodfill can have answered. */
    @Test
    void aReaderThatConnectsAsTheRouterResumesIsAccepted() throws Exception {
        String address = create(9);
        try (Client reader = NETWORK.connect(9)) {
            NETWORK.signal(9, "STOP");
            Thread.sleep(LONGER_THAN_A_PUBLICATION_LASTS);
            var opened = reader.request("open", "name", "box", "mailbox", true);
            NETWORK.signal(9, "CONT");
            assertThat(Client.await(opened).text("address")).isEqualTo(address);
        }
    }

    @Test
    void aBrowserIsRefusedAndLeavesNothingInTheMailbox() throws Exception {
        int socks = FreePorts.next();
        NETWORK.restart(8, "--socks", Integer.toString(socks));
        String address = create(8);

        try (Run curl = Run.program("curl", "-sS", "-m", "90", "--socks5-hostname", "127.0.0.1:" + socks, address)) {
            assertThat(curl.finish().out()).contains("not a web site");
        }
        assertThat(readAll(8, 0)).isEmpty();
    }

    @Test
    void aMailboxCanBeDeletedOnlyOnceItsMailIsRead() throws Exception {
        String address = create(7);
        try (Client source = NETWORK.connect(SENDER);
                Client owner = NETWORK.connect(7)) {
            source.openThrowaway();
            Client.await(source.send("s", address, Probe.make(1, 50)));
            Events.next(source, Event.Delivered.class);

            assertThatThrownBy(() -> Client.await(owner.request("delete_mailbox", "name", "box")))
                    .hasMessageContaining("is not empty");
            assertThat(readAll(7, 1)).containsExactly(1L);
            Client.await(owner.request("delete_mailbox", "name", "box"));

            assertThat(owner.status().texts("mailboxes")).isEmpty();
            assertThat(NETWORK.data(7).resolve("mail")).isEmptyDirectory();
        }
    }

    private static void assertOperatorIsTold(int router, String why) throws IOException {
        assertThat(NETWORK.testnet().routers().get(router).log()).content().contains("box is refusing mail", why);
        try (Client client = NETWORK.connect(router)) {
            assertThat(client.status().texts("warnings")).anyMatch(warning -> warning.contains(why));
        }
    }

    private static String create(int router) throws IOException {
        try (Client client = NETWORK.connect(router)) {
            return client.openOneCopyMailbox("box");
        }
    }

    /** Sends 100 kB at a time until one fails as it should, and says how many were confirmed. */
    private static int fill(Client source, String stream, String address) throws IOException {
        for (int seq = 0; ; seq++) {
            assertThat(seq).as("messages that fitted in a megabyte").isLessThan(12);
            Client.await(source.send(stream, address, Probe.make(seq, 100_000)));
            if (!(source.next() instanceof Event.Failed failed)) continue;
            assertThat(failed.reason()).isEqualTo("peer_full");
            assertThat(seq).isPositive();
            Events.next(source, Event.Closed.class);
            return seq;
        }
    }

    private static List<Long> readAll(int router, int count) throws IOException {
        try (Client reader = NETWORK.connect(router)) {
            reader.openMailbox("box");
            List<Event.Message> messages = take(reader, count);
            for (Event.Message message : messages) Client.await(reader.ack(message.stream(), message.seq()));
            return messages.stream()
                    .map(message -> Probe.verify(message.data()))
                    .toList();
        }
    }

    /** Exactly this many. */
    @Test
    void aReaderIsShownOnlyWhatItHasGivenCreditFor() throws Exception {
        String address = create(9);
        try (Client source = NETWORK.connect(SENDER)) {
            source.openThrowaway();
            for (int seq = 0; seq < 8; seq++) {
                Client.await(source.send("s", address, Probe.make(seq, 1 << 20)));
                assertThat(source.next()).isEqualTo(new Event.Delivered("s", seq));
            }
        }
        try (var reader = new Wire(NETWORK.data(9))) {
            reader.say("{'id':0,'op':'open','name':'box','mailbox':true,'credit':1}")
                    .readLine();
            assertThat(reader.readLine()).containsEntry("seq", 0L);
            // The disk does its work in order, so any further read would be shown before this reply.
            reader.say("{'id':1,'op':'ack','stream':'none','seq':0}");
            assertThat(reader.readLine()).containsEntry("id", 1L);
        }
        try (Client reader = NETWORK.connect(9)) {
            reader.openMailbox("box");
            assertThat(take(reader, 8)).hasSize(8); // Twice its first credit, with no acknowledgement.
        }
    }

    private static List<Event.Message> take(Client reader, int count) throws IOException {
        var messages = new ArrayList<Event.Message>();
        while (messages.size() < count) messages.add(Events.next(reader, Event.Message.class));
        for (Event event; (event = reader.poll(Duration.ofMillis(500))) != null; ) {
            assertThat(event).isInstanceOf(Event.Published.class);
        }
        return messages;
    }
}
