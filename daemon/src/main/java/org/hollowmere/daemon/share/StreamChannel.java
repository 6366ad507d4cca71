package org.hollowmere.daemon.share;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.wire.Malformed;

/**
 * A {@link Channel} on a router's stream. A message is acknowledged when it is taken, so the stream's own window bounds what
 * waits here. The methods that start with "on" are for the router's thread.
 */
final class StreamChannel implements Channel {
    private static final int MAX_UNSENT = 64;
    private static final Duration FLUSH_TIMEOUT = Duration.ofSeconds(5);
    private static final Duration LOOK = Duration.ofSeconds(1);

    private final Executor loop;
    private final Stream stream;
    private final Duration silence;
    private final Deque<byte[]> unsent = new ArrayDeque<>();
    private final Deque<byte[]> received = new ArrayDeque<>();
    private long taken;
    private long undelivered;
    private long fragments;
    private boolean ended;

    /** {@code silence} is for how long {@link #receive} waits while not even a part of a message comes. */
    StreamChannel(Executor loop, Stream stream, Duration silence) {
        this.loop = loop;
        this.stream = stream;
        this.silence = silence;
    }

    @Override
    public synchronized void send(ShareMessage message) throws Broken {
        // The stream ends within a minute if its messages are not acknowledged.
        while (!ended && unsent.size() >= MAX_UNSENT) await(() -> unsent.size() <= MAX_UNSENT / 2, LOOK);
        if (ended) throw new Broken();
        unsent.add(message.toBytes());
        undelivered++;
        if (unsent.size() == 1) loop.execute(this::onRoom);
    }

    @Override
    public ShareMessage receive() throws Broken, Malformed {
        return ShareMessage.read(next());
    }

    @Override
    public synchronized void flush() {
        await(() -> undelivered == 0, FLUSH_TIMEOUT);
    }

    @Override
    public void close() {
        onClosed();
        loop.execute(() -> stream.abort(Reason.STREAM_CLOSED));
    }

    synchronized void onMessage(byte[] message) {
        received.add(message);
        notifyAll();
    }

    synchronized void onRoom() {
        try {
            while (!ended && !unsent.isEmpty() && stream.hasRoomFor(unsent.element().length))
                stream.send(new Message(unsent.remove()));
        } catch (Refused _) {
            close();
        }
        if (unsent.size() <= MAX_UNSENT / 2) notifyAll();
    }

    synchronized void onDelivered() {
        if (--undelivered == 0) notifyAll();
    }

    synchronized void onClosed() {
        ended = true;
        notifyAll();
    }

    private synchronized byte[] next() throws Broken {
        long seen = fragments;
        for (long heardAt = System.nanoTime(); !await(() -> !received.isEmpty(), LOOK); seen = fragments) {
            if (fragments != seen) heardAt = System.nanoTime();
            if (ended || Duration.ofNanos(System.nanoTime() - heardAt).compareTo(silence) > 0) throw new Broken();
            loop.execute(this::onLook);
        }
        long seq = taken++;
        loop.execute(() -> stream.ack(seq));
        return received.remove();
    }

    private synchronized void onLook() {
        fragments = stream.fragmentsReceived();
    }

    /** Returns whether the condition holds, as soon as it does, the stream ends, or the time is up. */
    private synchronized boolean await(BooleanSupplier condition, Duration timeout) {
        long end = System.nanoTime() + timeout.toNanos();
        try {
            while (!condition.getAsBoolean() && !ended && end - System.nanoTime() > 0)
                TimeUnit.NANOSECONDS.timedWait(this, end - System.nanoTime());
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            ended = true;
        }
        return condition.getAsBoolean();
    }
}
