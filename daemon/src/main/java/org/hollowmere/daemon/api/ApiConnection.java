package org.hollowmere.daemon.api;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.HashMap;
import org.hollowmere.client.Json;
import org.hollowmere.client.LineBuffer;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.time.Timer;
import org.hollowmere.node.Budget;
import org.hollowmere.node.RouterLoop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Moves lines between one application and its {@link ApiSession}. It applies backpressure by not reading. */
final class ApiConnection implements LongLines.Connection {
    private static final Logger LOG = LoggerFactory.getLogger("api");
    /** The largest message in base64, even from an encoder that escapes every slash. */
    static final int MAX_LINE = 3 << 20;
    /** A request keeps its id for as long as it waits, and no queue counts that. */
    private static final int MAX_ID = 256;

    /** While a connection is not read, only a write shows that its application has gone. */
    private static final long KEEPALIVE_MILLIS = 250;

    /** An application that has read nothing for so long may lose unread messages, if others need the room. */
    private static final long STUCK_MILLIS = 10_000;

    /** Two fill the buffer, and the third meets the end. */
    private static final int READS_AHEAD = 3;

    /** In each turn of the loop. A turn that sends a transfer takes milliseconds, so with one read the input falls behind. */
    private static final int READS_OF_A_LONG_LINE = 8;

    private final SocketChannel channel;
    private final RouterLoop loop;
    private final ByteBuffer scratch;
    private final Runnable onClosed;
    private final LineBuffer lines = new LineBuffer(MAX_LINE);
    private final LongLines longLines;
    private final OutputQueue outputQueue;
    private final ApiSession session;
    private final SelectionKey key;
    private final Timer keepalive;
    private final Timer stuck;
    private boolean ioScheduled;
    private boolean hangingUp;
    private boolean closed;

    ApiConnection(
            SocketChannel channel,
            Services services,
            ByteBuffer scratch,
            LongLines longLines,
            Budget waitingSends,
            Runnable onClosed)
            throws IOException {
        this.channel = channel;
        this.loop = services.loop();
        this.scratch = scratch;
        this.onClosed = onClosed;
        this.longLines = longLines;
        outputQueue = new OutputQueue(services.arrivals(), this::scheduleIo);
        outputQueue.setAtomicBytes(OutputQueue.atomicBytesOf(channel));
        session = new ApiSession(
                services, outputQueue, waitingSends, this::scheduleIo, this::hangUp, this::hasInputEnded);
        keepalive = loop.timer(() -> outputQueue.add(Json.object("event", "keepalive")));
        stuck = loop.timer(outputQueue::onStuck);
        key = loop.register(channel, SelectionKey.OP_READ, this::onReady);
    }

    void refuseWaitingSends() {
        session.refuseWaitingSends();
    }

    private void onReady(SelectionKey ready) {
        try {
            if (ready.isReadable() && !read()) close();
            else takeRequests();
            scheduleIo();
        } catch (IOException e) {
            drop(e);
        }
    }

    /** More is read only when every buffered request has been taken. False at the end of input. */
    private boolean read() throws IOException {
        for (int reads = 0; reads < READS_OF_A_LONG_LINE && takeRequests(); reads++) {
            if (!lines.fill(channel)) return false;
            if (!longLines.hasTurn(this)) break;
        }
        return true;
    }

    /** Schedules I/O once per loop iteration, so that all lines of that iteration share a system call. */
    private void scheduleIo() {
        if (ioScheduled) return;
        ioScheduled = true;
        loop.defer(this::flushAndRead);
    }

    private void flushAndRead() {
        ioScheduled = false;
        if (closed) return;
        try {
            long written = outputQueue.bytesWritten();
            boolean flushed = outputQueue.flush(channel, scratch);
            if (flushed) stuck.cancel();
            else if (outputQueue.bytesWritten() > written || !stuck.isSet()) stuck.after(STUCK_MILLIS);
            if (hangingUp && flushed) {
                close();
                return;
            }
            boolean wantsInput = takeRequests();
            key.interestOps((wantsInput ? SelectionKey.OP_READ : 0) | (flushed ? 0 : SelectionKey.OP_WRITE));
            if (wantsInput || !flushed || closed || session.isLoading()) keepalive.cancel();
            else keepalive.after(KEEPALIVE_MILLIS);
            session.onFlushed();
        } catch (IOException e) {
            drop(e);
        }
    }

    /** Handles the requests that have arrived. True if the session could accept more. */
    private boolean takeRequests() throws IOException {
        if (hangingUp) return false;
        // A turn is not held through back-pressure, which would pass that on to other connections.
        while (!closed && (longLines.hasTurn(this) || (outputQueue.hasRoomForReplies() && session.canTakeRequests()))) {
            if (!lines.next(this::onLine)) return !lines.isInLongLine() || longLines.request(this);
            longLines.release(this);
        }
        return false;
    }

    /** Reads ahead of the requests that wait, though no further than it would without a turn for long lines. */
    private boolean hasInputEnded() {
        try {
            for (int i = 0; i < READS_AHEAD && !lines.isInLongLine(); i++) {
                if (!lines.fill(channel)) return true;
            }
            return false;
        } catch (IOException _) {
            return true;
        }
    }

    @Override
    public void onTurn() {
        scheduleIo();
    }

    private void onLine(byte[] bytes, int offset, int length, boolean whole) {
        if (length == 0) return;
        var fields = new HashMap<String, Object>();
        try {
            Json.readRequest(bytes, offset, length, fields);
        } catch (IOException _) {
            var mistake = Rejection.badRequest("A request is one JSON object on one line, with \"id\" and \"op\".");
            replyTo(fields.get("id")).reject(whole ? mistake : Rejection.of(Reason.TOO_LARGE));
            return;
        }
        Object id = fields.get("id");
        if (id != null && !(id instanceof Long)) id = new Json.Encoded(id);
        if (id instanceof Json.Encoded encoded && encoded.length() > MAX_ID)
            replyTo(id).reject(Rejection.badRequest("\"id\" must take at most " + MAX_ID + " bytes."));
        else session.onRequest(new ApiRequest(fields, replyTo(id)));
    }

    private ApiReply replyTo(@Nullable Object id) {
        return new ApiReply(id, outputQueue, () -> loop.router().networkSize());
    }

    /** Ends the session now, and the connection once its output is written, since the last line says why. */
    private void hangUp() {
        hangingUp = true;
        longLines.release(this);
        session.close();
        scheduleIo();
    }

    private void drop(IOException cause) {
        LOG.debug("An application's connection failed: {}", cause.getMessage());
        outputQueue.close();
        close();
    }

    @Override
    public void close() {
        if (closed) return;
        closed = true;
        keepalive.cancel();
        stuck.cancel();
        try (channel) {
            outputQueue.flush(channel, scratch);
        } catch (IOException _) {
            // Best effort: these last lines matter only to an application that had half-closed.
        }
        outputQueue.close();
        longLines.release(this);
        session.close();
        onClosed.run();
    }
}
