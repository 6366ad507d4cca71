package org.hollowmere.daemon.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Outcome;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Receipt;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.daemon.bytes.TestReactor;
import org.hollowmere.mail.send.Outbox;
import org.hollowmere.node.Budget;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class LabelledStreamsTest {
    private static final Address PEER = new Seed(new byte[32]).address(new SodiumCrypto());

    @AutoClose
    private final TestReactor reactor = new TestReactor();

    private final OutputQueue outputQueue = new OutputQueue(new Budget(1 << 20), () -> {});
    private final LabelledStreams labelledStreams = new LabelledStreams(reactor, outputQueue, new Budget(1 << 20));
    private long bytesAcknowledged;

    /** Its destination refuses every new stream. */
    private static final class RefusingDestination implements DestinationBinding {
        @Override
        public Outbox outbox() {
            throw new AssertionError("nothing is sent to a drop");
        }

        @Override
        public Destination destination() {
            return (Destination) Proxy.newProxyInstance(
                    getClass().getClassLoader(), new Class<?>[] {Destination.class}, (_, _, _) -> {
                        throw new Refused(Reason.NO_CAPACITY);
                    });
        }

        @Override
        public @Nullable Stream incoming(String label) {
            return null;
        }

        @Override
        public void ack(String label, long seq, ApiReply reply) {}

        @Override
        public void close() {}
    }

    @Test
    void aSendPipelinedBehindARefusedFirstSendCannotOpenTheStream() {
        assertThat(errorOfSend("s")).isEqualTo("no_capacity");
        assertThat(errorOfSend("s")).isEqualTo("stream_closed");
        assertThat(errorOfSend("another")).isEqualTo("no_capacity");
    }

    private String errorOfSend(String label) {
        var message = new Message(new byte[1]);
        return catchThrowableOfType(
                        Rejection.class,
                        () -> labelledStreams.send(
                                label,
                                new Recipient.Online(PEER),
                                null,
                                Optional.empty(),
                                message,
                                new RefusingDestination(),
                                new ApiReply(1, outputQueue, () -> null)))
                .code();
    }

    @Test
    void requestsAreReadUntilASendComesThatHasNoRoom() throws Rejection {
        labelledStreams.add("s", stalledStream());
        send(labelledStreams, 1 << 20);
        assertThat(labelledStreams.canTakeMore()).isTrue();
        send(labelledStreams, 1);
        assertThat(labelledStreams.canTakeMore()).isFalse();
    }

    @Test
    void aConnectionsOnlyStreamIsRefusedOnceItIsStuckAheadOfUnreadRequests() throws Rejection {
        LabelledStream stream = labelledStreams.add("s", stalledStream());
        send(labelledStreams, 1 << 20);
        assertThat(canTakeMoreAfter(11_000)).isTrue();
        send(labelledStreams, 1);
        bytesAcknowledged++;
        assertThat(canTakeMoreAfter(11_000)).as("it is only slow").isFalse();

        assertThat(canTakeMoreAfter(11_000)).isTrue();
        assertThat(stream.isWaiting()).isFalse();
    }

    @Test
    void aSendThatNeedNotWaitStopsNoReading() throws Rejection {
        labelledStreams.add("s", stalledStream());
        labelledStreams.add("other", acceptingStream());
        send(labelledStreams, 1 << 20);
        var reply = new ApiReply(1, outputQueue, () -> null);
        labelledStreams.send(
                "other", null, null, Optional.empty(), new Message(new byte[1]), new RefusingDestination(), reply);
        assertThat(labelledStreams.canTakeMore()).isTrue();
    }

    @Test
    void theWaitingSendsOfManyConnectionsStayWithinOneLimit() throws Rejection {
        var all = new Budget(8 << 20);
        long waiting = 0;
        for (int i = 0; i < 64; i++) {
            var connection = new LabelledStreams(reactor, outputQueue, all.share(8 << 20));
            LabelledStream stream = connection.add("s", stalledStream());
            send(connection, 1 << 20);
            waiting += stream.waitingBytes();
        }
        assertThat(waiting).isBetween(4L << 20, 8L << 20);
    }

    /** A timeout would leave open whether the message has arrived. */
    @Test
    void aSendThatNeverFindsRoomIsRefused() throws Rejection, IOException {
        labelledStreams.add("s", stalledStream());
        send(labelledStreams, 1);
        reactor.runFor(56_000);

        var written = new ByteArrayOutputStream();
        outputQueue.flush(Channels.newChannel(written), ByteBuffer.allocate(4096));
        assertThat(written.toString(StandardCharsets.UTF_8)).contains("\"error\":\"no_capacity\"");
    }

    @Test
    void andSoonerOnceItsRouterIsLate() throws Rejection {
        LabelledStream stream = labelledStreams.add("s", stalledStream());
        send(labelledStreams, 1);
        reactor.runFor(42_000);
        assertThat(stream.isWaiting()).isTrue();

        reactor.lagMillis = 1_000;
        reactor.runFor(1_100);
        assertThat(stream.isWaiting()).isFalse();
    }

    /** A mailbox passes nothing on once its reader has been detached, while a plain destination still does. */
    @Test
    void abortingGivesEachAcceptedMessageOneOutcome() throws Rejection, IOException {
        Stream stream = acceptingStream();
        labelledStreams.add("s", stream);
        for (int i = 0; i < 3; i++) send(labelledStreams, 1);
        labelledStreams.onDelivered(stream, 0);
        outputQueue.flush(Channels.newChannel(new ByteArrayOutputStream()), ByteBuffer.allocate(4096));

        labelledStreams.abortAll();
        labelledStreams.onFailed(stream, 1, Outcome.UNKNOWN, Reason.STREAM_CLOSED);

        var written = new ByteArrayOutputStream();
        outputQueue.flush(Channels.newChannel(written), ByteBuffer.allocate(4096));
        assertThat(written.toString(StandardCharsets.UTF_8).replace("\"", "").lines())
                .containsExactly(
                        "{event:failed,stream:s,seq:1,outcome:unknown,reason:not_ready}",
                        "{event:failed,stream:s,seq:2,outcome:unknown,reason:not_ready}",
                        "{event:closed,stream:s,reason:not_ready}");
    }

    private Stream acceptingStream() {
        var sent = new AtomicLong();
        return (Stream) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Stream.class},
                (_, method, _) -> switch (method.getName()) {
                    case "hashCode" -> (Object) 0;
                    case "send" -> (Object) sent.getAndIncrement();
                    case "bytesAcknowledged" -> (Object) 0L;
                    case "deliveredAs" -> Receipt.ACKNOWLEDGED;
                    default -> (Object) true;
                });
    }

    private void send(LabelledStreams connection, int size) throws Rejection {
        connection.send(
                "s",
                null,
                null,
                Optional.empty(),
                new Message(new byte[size]),
                new RefusingDestination(),
                new ApiReply(1, outputQueue, () -> null));
    }

    private Stream stalledStream() {
        return (Stream) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {Stream.class},
                (_, method, _) -> switch (method.getName()) {
                    case "hashCode" -> (Object) 1;
                    case "bytesAcknowledged" -> (Object) bytesAcknowledged;
                    default -> (Object) false;
                });
    }

    private boolean canTakeMoreAfter(long millis) {
        var _ = labelledStreams.canTakeMore();
        reactor.runFor(millis);
        return labelledStreams.canTakeMore();
    }
}
