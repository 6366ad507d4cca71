package org.hollowmere.daemon.bytes;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class DatagramsTest {
    private static final Address PEER = new Address(new byte[Address.SIZE]);
    private static final StreamHeader HEADER = new StreamHeader(StreamHeader.RAW_DATAGRAM, Ports.NONE);
    private static final long DEADLINE = 45_000;

    @AutoClose
    private final TestReactor reactor = new TestReactor();

    private final List<String> sentOn = new ArrayList<>();
    private final List<String> ended = new ArrayList<>();
    private boolean hasWholeWindow;
    private long acknowledged;
    private int lastByteSent;
    private Stream ours = stream("ours");
    private final Stream theirs = stream("theirs");
    private final Datagrams datagrams = new Datagrams(
            (Destination) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {Destination.class}, (_, _, _) -> ours),
            reactor);

    @Test
    void aSenderStaysWithItsStreamWhenThePeerOpensAnother() {
        datagrams.send(PEER, HEADER, new byte[1]);
        datagrams.onReceived(theirs, 0, DEADLINE);
        datagrams.send(PEER, HEADER, new byte[1]);
        datagrams.onClosed(ours);
        datagrams.send(PEER, HEADER, new byte[1]);

        assertThat(sentOn).containsExactly("ours", "ours", "theirs");
    }

    /** A datagram that finds no room is lost. */
    @Test
    void aFirstBurstHasTheWholeWindow() {
        datagrams.send(PEER, HEADER, new byte[1]);

        assertThat(hasWholeWindow).isTrue();
    }

    @Test
    void aStragglerOnAStreamThatTheSenderHasLeftIsDropped() {
        assertThat(datagrams.onReceived(theirs, 0, DEADLINE)).isTrue();
        assertThat(datagrams.onReceived(stream("their next"), 0, DEADLINE)).isTrue();
        assertThat(datagrams.onReceived(theirs, 1, DEADLINE)).isFalse();
    }

    @Test
    void noStreamOvertakesOneWhoseFirstDatagramMayStillArrive() {
        datagrams.send(PEER, HEADER, new byte[1]);
        datagrams.onFailed(ours, Outcome.UNKNOWN, Reason.NO_CAPACITY);
        datagrams.onClosed(ours);
        datagrams.onReceived(theirs, 0, DEADLINE);
        datagrams.send(PEER, HEADER, new byte[1]);
        assertThat(sentOn).containsExactly("ours");

        reactor.runFor(Stream.OUTCOME_WITHIN_MILLIS);
        datagrams.onReceived(theirs, 1, DEADLINE + Stream.OUTCOME_WITHIN_MILLIS);
        datagrams.send(PEER, HEADER, new byte[1]);
        assertThat(sentOn).containsExactly("ours", "theirs");
    }

    @Test
    void aFirstDatagramThatWasOvertakenIsDroppedWithItsStream() {
        Stream next = stream("their next");
        datagrams.onReceived(next, 0, DEADLINE + 9_000);
        datagrams.onClosed(next);

        assertThat(datagrams.onReceived(theirs, 0, DEADLINE)).isFalse();
        assertThat(datagrams.onReceived(theirs, 1, DEADLINE + 9_000)).isFalse();
    }

    @Test
    void aPeerThatRestartsAndOnlyListensIsCalled() {
        datagrams.onReceived(theirs, 0, DEADLINE);
        sendEachSecondFor(25, () -> {});

        assertThat(sentOn.getLast()).isEqualTo("ours");
    }

    @Test
    void aPeerThatRestartsAndCallsAgainIsAnswered() {
        datagrams.onReceived(theirs, 0, DEADLINE);
        datagrams.send(PEER, HEADER, new byte[1]);
        datagrams.onDelivered(theirs);
        datagrams.onReceived(stream("their next"), 0, DEADLINE + 4_000);
        reactor.runFor(1);
        datagrams.send(PEER, HEADER, new byte[1]);

        assertThat(sentOn).containsExactly("theirs", "their next");
    }

    @Test
    void aSlowStreamIsKept() {
        datagrams.onReceived(theirs, 0, DEADLINE);
        sendEachSecondFor(45, () -> acknowledged++);

        assertThat(sentOn).containsOnly("theirs");
    }

    @Test
    void aPeerThatMayHaveRestartedSinceItWasLastHeardIsCalledAtOnce() {
        datagrams.onReceived(theirs, 0, DEADLINE);
        reactor.runFor(30_000);
        datagrams.send(PEER, HEADER, new byte[1]);

        assertThat(sentOn).containsExactly("ours");
    }

    @Test
    void alsoIfItsStreamWasInUse() {
        datagrams.onReceived(theirs, 0, DEADLINE);
        datagrams.send(PEER, HEADER, new byte[1]);
        acknowledged++;
        datagrams.onDelivered(theirs);
        reactor.runFor(30_000);
        datagrams.send(PEER, HEADER, new byte[1]);

        assertThat(sentOn).containsExactly("theirs", "ours");
    }

    @Test
    void theDatagramThatFindsAStreamSilentIsNotLost() {
        datagrams.onReceived(theirs, 0, DEADLINE);
        datagrams.send(PEER, HEADER, new byte[1]);
        reactor.runFor(25_000);
        datagrams.send(PEER, HEADER, new byte[1]);

        assertThat(sentOn).containsExactly("theirs", "ours");
    }

    @Test
    void aDatagramThatCrossesThePeersCloseIsSentAgainOnce() {
        datagrams.onReceived(theirs, 0, DEADLINE);
        for (int i = 0; i < 3; i++) datagrams.send(PEER, HEADER, new byte[] {(byte) i});
        datagrams.onDelivered(theirs);
        datagrams.onFailed(theirs, Outcome.UNKNOWN, Reason.STREAM_CLOSED);
        datagrams.onFailed(theirs, Outcome.NOT_DELIVERED, Reason.STREAM_CLOSED);
        datagrams.onClosed(theirs);
        datagrams.onFailed(ours, Outcome.NOT_DELIVERED, Reason.STREAM_CLOSED);
        datagrams.onClosed(ours);

        assertThat(sentOn).containsExactly("theirs", "theirs", "theirs", "ours");
        assertThat(lastByteSent).isEqualTo(2);
    }

    @Test
    void aDatagramJustAfterTheIdleTimeIsNotLost() {
        datagrams.send(PEER, HEADER, new byte[1]);
        datagrams.onDelivered(ours);
        ours = stream("our next");
        reactor.after(Datagrams.IDLE_MILLIS, () -> datagrams.send(PEER, HEADER, new byte[1]));
        reactor.runFor(Datagrams.IDLE_MILLIS + 10);

        assertThat(sentOn).containsExactly("ours", "our next");
    }

    @Test
    void aDatagramBetweenAStreamsEndAndTheReportOfItKeepsItsPlace() {
        datagrams.onReceived(theirs, 0, DEADLINE);
        datagrams.send(PEER, HEADER, new byte[] {1});
        ended.add("theirs");
        datagrams.send(PEER, HEADER, new byte[] {2});
        datagrams.onFailed(theirs, Outcome.NOT_DELIVERED, Reason.STREAM_CLOSED);
        datagrams.onClosed(theirs);

        assertThat(sentOn).containsExactly("theirs", "ours", "ours");
        assertThat(lastByteSent).isEqualTo(2);
    }

    @Test
    void aDatagramIsSentAgainThoughThePeersNextStreamOvertakesItsEnd() {
        datagrams.onReceived(theirs, 0, DEADLINE);
        datagrams.send(PEER, HEADER, new byte[1]);
        datagrams.onReceived(stream("their next"), 0, DEADLINE);
        assertThat(datagrams.onReceived(theirs, 1, DEADLINE)).isFalse();
        datagrams.onFailed(theirs, Outcome.NOT_DELIVERED, Reason.STREAM_CLOSED);
        datagrams.onClosed(theirs);

        assertThat(sentOn).containsExactly("theirs", "their next");
    }

    @Test
    void anEndThatNeverComesIsAwaitedOnlyBriefly() {
        datagrams.onReceived(theirs, 0, DEADLINE);
        datagrams.send(PEER, HEADER, new byte[1]);
        datagrams.onDelivered(theirs);
        datagrams.send(PEER, HEADER, new byte[1]);
        datagrams.onReceived(stream("their next"), 0, DEADLINE + 4_000);
        reactor.runFor(3_000);
        datagrams.send(PEER, HEADER, new byte[1]);

        assertThat(sentOn).containsExactly("theirs", "theirs", "their next");
    }

    private void sendEachSecondFor(int seconds, Runnable meanwhile) {
        for (int i = 0; i < seconds; i++) {
            datagrams.send(PEER, HEADER, new byte[1]);
            reactor.runFor(1_000);
            meanwhile.run();
        }
    }

    private Stream stream(String name) {
        return (Stream) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Stream.class},
                (self, method, arguments) -> switch (method.getName()) {
                    case "peer" -> PEER;
                    case "hashCode" -> name.hashCode();
                    case "equals" -> arguments[0].hashCode() == self.hashCode();
                    case "send" -> {
                        if (ended.contains(name)) throw new Refused(Reason.STREAM_CLOSED);
                        sentOn.add(name);
                        byte[] data = ((Message) arguments[0]).data();
                        lastByteSent = data[data.length - 1];
                        yield Collections.frequency(sentOn, name) - 1L;
                    }
                    case "expectPromptReceipts" -> hasWholeWindow |= sentOn.isEmpty();
                    case "bytesAcknowledged" -> acknowledged;
                    case "abort" -> {
                        reactor.after(0, () -> {
                            datagrams.onFailed((Stream) self, Outcome.UNKNOWN, Reason.STREAM_CLOSED);
                            datagrams.onClosed((Stream) self);
                        });
                        yield null;
                    }
                    default -> null;
                });
    }
}
