package org.hollowmere.daemon.libraries;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.daemon.fixture.RealNetwork;
import org.hollowmere.daemon.testnet.TestnetBridge;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What all four clients promise, on real routers. {@link LibrariesIT} has what needs the application socket. */
class ContractIT {
    @RegisterExtension
    static final RealNetwork NETWORK = new RealNetwork(10);

    private static final int MIB = 1 << 20;
    private static final int SENDERS = 8;
    private static final int READERS = 9;

    private static int names;

    @BeforeAll
    static void install() throws Exception {
        Library.installed();
        Library.buildForTheWeb();
        new TestnetBridge(NETWORK.testnet()).up();
    }

    @ParameterizedTest
    @EnumSource
    void aBurstBeyondEveryWindowArrivesOnceEachAndInOrder(Library library) throws Exception {
        List<Integer> sizes =
                IntStream.range(0, 500).mapToObj(i -> i % 50 == 7 ? MIB - i : i).toList();
        try (Peer reader = reader(Library.values()[(library.ordinal() + 1) % Library.values().length]);
                Peer sender = sender(library)) {
            String to = reader.tell("read " + sizes.size()).line();
            sender.tell("send " + to + sizes.stream().map(size -> " " + size).collect(Collectors.joining()));

            assertThat(sender.lines(sizes.size())).containsOnly("acknowledged");
            for (int seq = 0; seq < sizes.size(); seq++)
                assertThat(reader.line()).isEqualTo(Peer.message(seq, sizes.get(seq)));
            sender.finish();
        }
    }

    @ParameterizedTest
    @EnumSource
    void aMistakeFailsOnlyItsOwnMessage(Library library) throws Exception {
        try (Peer reader = reader(library).tell("read 2");
                Peer sender = sender(library)) {
            String address = reader.line();
            assertThat(sender.tell("send " + address + " 1 " + (MIB + 1) + " 2").lines(3))
                    .containsExactly("acknowledged", "failed not_delivered too_large", "acknowledged");
            assertThat(reader.lines(2)).containsExactly(Peer.message(0, 1), Peer.message(1, 2));
            assertThat(sender.tell("send x" + address + " 1").line()).isEqualTo("failed not_delivered bad_address");
        }
    }

    @ParameterizedTest
    @EnumSource
    void nothingHasAReceiptBeforeTheProgramHasFinishedWithIt(Library library) throws Exception {
        try (Peer reader = reader(library);
                Client sender = NETWORK.connect(SENDERS)) {
            String to = reader.line();
            sender.openThrowaway();
            for (int seq = 0; seq < 2; seq++) Client.await(sender.send("two", to, new byte[1]));

            for (int seq = 0; seq < 2; seq++) {
                assertThat(sender.poll(Duration.ofSeconds(3))).isNull();
                reader.tell("read 1");
                assertThat(sender.next()).isEqualTo(new Event.Delivered("two", seq));
            }
        }
    }

    /** If the short message had waited for the others to fail, the first of them could not have its receipt afterwards. */
    @ParameterizedTest
    @EnumSource
    void aPeerThatTakesNothingHoldsUpNoOtherAndEveryMessageToItEnds(Library library) throws Exception {
        try (Client silent = NETWORK.connect(READERS);
                Peer healthy = reader(Library.PYTHON).tell("read 1");
                Peer sender = sender(library)) {
            String to = healthy.line();
            sender.tell("post " + silent.open("silent-" + library) + " 300 100000");
            assertThat(sender.line()).isEqualTo("posted");
            Event.Message first = Peer.nextMessage(silent);

            assertThat(sender.tell("send " + to + " 5").line()).isEqualTo("acknowledged");
            Client.await(silent.ack(first));
            Thread.sleep(3_000); // So that the receipt comes before the stream's end.
            var _ = silent.closeStream(first.stream());
            assertThat(sender.tell("await").line()).isEqualTo("acknowledged");
            assertThat(sender.lines(299)).allMatch(outcome -> outcome.startsWith("failed "));
        }
    }

    @ParameterizedTest
    @EnumSource
    void anAnswerThatNobodyReadsDoesNotFailItsQuestion(Library library) throws Exception {
        try (Client bot = NETWORK.connect(READERS);
                Peer sender = sender(library)) {
            sender.tell("send " + bot.open("bot-" + library) + " 5");
            Event.Message question = Peer.nextMessage(bot);
            Client.await(bot.answer(question.stream(), new byte[1]));
            Thread.sleep(3_000); // So that the answer comes first.
            var _ = bot.ack(question);

            assertThat(sender.line()).isEqualTo("acknowledged");
        }
    }

    @ParameterizedTest
    @EnumSource
    void afterAFailureThePeersNextMessageTakesANewStream(Library library) throws Exception {
        try (Client reader = NETWORK.connect(READERS);
                Peer sender = sender(library)) {
            String to = reader.open("abrupt-" + library);
            sender.tell("send " + to + " 1");
            Client.await(reader.closeStream(Peer.nextMessage(reader).stream()));
            assertThat(sender.line()).startsWith("failed unknown");

            sender.tell("send " + to + " 2");
            Event.Message next = Peer.nextMessage(reader);
            assertThat(next.data()).hasSize(2);
            Client.await(reader.ack(next));
            assertThat(sender.line()).isEqualTo("acknowledged");
        }
    }

    private static Peer reader(Library library) throws Exception {
        names++;
        return library.startPeer(NETWORK.data(READERS), "reader-" + names, "live");
    }

    private static Peer sender(Library library) throws Exception {
        Peer sender = library.startPeer(NETWORK.data(SENDERS), "-", "live");
        assertThat(sender.line()).endsWith(".hollow");
        return sender;
    }
}
