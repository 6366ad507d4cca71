package org.hollowmere.daemon.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.daemon.bytes.TestReactor;
import org.hollowmere.node.Budget;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A ping on a new stream that is waiting for admission. */
class PingsTest implements Stream {
    @AutoClose
    private final TestReactor reactor = new TestReactor();

    private final Pings pings = new Pings(reactor);
    private final List<Message> sent = new ArrayList<>();
    private final ApiReply reply =
            new ApiReply(1, new OutputQueue(new Budget(1 << 20), () -> this.replies++), () -> null);
    private int replies;
    private boolean room;
    private boolean aborted;

    @Test
    void itIsSentOnceThereIsRoom() {
        pings.start(this, reply, 0);
        room = true;
        pings.onRoom(this);
        assertThat(sent).hasSize(1);
        assertThat(replies).isZero();
        pings.onDelivered(this);
        pings.onFailed(this, Reason.STREAM_CLOSED);
        reactor.runFor(60_000);
        assertThat(replies).isOne();
        assertThat(aborted).isFalse();
    }

    @Test
    void aRouterThatClosesTheStreamHasAnswered() throws IOException {
        var output = new OutputQueue(new Budget(1 << 20), () -> {});
        pings.start(this, new ApiReply(1, output, () -> null), 0);
        pings.onFailed(this, Reason.STREAM_CLOSED);

        var lines = new ByteArrayOutputStream();
        var _ = output.flush(Channels.newChannel(lines), ByteBuffer.allocate(1 << 16));
        assertThat(lines.toByteArray()).asString().contains("wait_ms");
    }

    @Test
    void itIsAnsweredIfTheStreamIsRefused() {
        pings.start(this, reply, 0);
        pings.onFailed(this, Reason.NO_CAPACITY);
        assertThat(replies).isOne();
        assertThat(aborted).isFalse();
    }

    @Test
    void itsWaitsForTunnelsAdmissionAndTheReceiptEndWithinAMinuteTogether() {
        reactor.runFor(20_000);
        pings.start(this, reply, 0);
        reactor.runFor(25_000);
        room = true;
        pings.onRoom(this);
        reactor.runFor(9_000);
        assertThat(replies).isZero();

        reactor.runFor(2_000);
        assertThat(replies).isOne();
        assertThat(aborted).isTrue();
        pings.onFailed(this, Reason.TIMEOUT);
        assertThat(replies).isOne();
    }

    @Override
    public boolean hasRoomFor(int dataBytes) {
        return room;
    }

    @Override
    public long send(Message message) throws Refused {
        if (!room) throw new Refused(Reason.NO_CAPACITY);
        sent.add(message);
        return 0;
    }

    @Override
    public void close() {
        room = false;
    }

    @Override
    public void abort(Reason reason) {
        aborted = true;
    }

    @Override
    public long bytesAcknowledged() {
        return 0;
    }

    @Override
    public void ack(long seq) {
        throw new AssertionError("nothing has come");
    }

    @Override
    public Address peer() {
        throw new AssertionError("a ping does not ask");
    }
}
