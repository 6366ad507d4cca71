package org.hollowmere.daemon.bytes;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.node.Reactor;

/** Buffers received bytes until they are read, and grants the flow-control credit that bounds them. */
final class ReceiveWindow {
    /** Both ends start with this much credit, so a small exchange needs no window update. */
    static final int FIRST = 64 << 10;

    static final int WIDEST = 12 << 20;

    /** What a new connection is given while memory is plentiful, so that a page need not wait for credit. */
    static final int OPENING = 1 << 20;

    /** Credit that is held back cannot be in flight. */
    private static final int MOST_HELD_BACK = 256 << 10;

    /**
     * The window grows by this many bytes for each one read recently, to stay above the congestion window. A caller gets no other
     * credit, or it could cheaply use up the quota, and then see other uploads in what is left.
     */
    private static final int GROWTH = 3;

    private static final long RECENT_HALF_LIFE_MILLIS = 4_000;

    /**
     * A blocked peer gets back the first {@link #FIRST} bytes that are read in each such period, even from a window that
     * is shrinking. It would otherwise take a slow reader for one that has stopped.
     */
    private static final long ASSURED_PERIOD_MILLIS = 60_000;

    private static final int SMALL_BUFFER = 512;

    private final Quota quota;
    private final Reactor reactor;
    private final ArrayDeque<ByteBuffer> buffers = new ArrayDeque<>();
    private int unread;
    private int peerCredit = FIRST;
    private int widening;

    /** What is left of the opening credit. */
    private int opening;

    private int readSinceGrant;
    private long readRecently;
    private long halvedAt;
    private long periodEnd;
    private int grantedInPeriod;

    ReceiveWindow(Quota quota, Reactor reactor) {
        this.quota = quota;
        this.reactor = reactor;
        halvedAt = reactor.now();
    }

    /** Before the first grant. */
    void open() {
        opening = Math.min(OPENING, quota.roomForIdleCredit());
    }

    boolean isEmpty() {
        return unread == 0;
    }

    void add(byte[] data) throws Malformed {
        if (data.length > peerCredit) throw new Malformed("more bytes than credit");
        if (data.length == 0) return;
        peerCredit -= data.length;
        setUnread(unread + data.length);
        ByteBuffer last = buffers.peekLast();
        if (last != null && last.remaining() < SMALL_BUFFER) {
            // Merge small buffers, or a peer that sends single bytes would cost a buffer's overhead for each.
            buffers.add(ByteBuffer.allocate(last.remaining() + data.length)
                    .put(buffers.removeLast())
                    .put(data)
                    .flip());
        } else {
            buffers.add(ByteBuffer.wrap(data));
        }
    }

    void drainTo(ByteStream.Sink sink) throws IOException {
        for (ByteBuffer buffer = buffers.peek(); buffer != null; buffer = buffers.peek()) {
            int taken = sink.write(buffer);
            setUnread(unread - taken);
            countRead(taken);
            if (buffer.hasRemaining()) return;
            buffers.remove();
        }
    }

    /** Whether there is enough new credit to be worth a message of its own. */
    boolean isGrantDue() {
        return readSinceGrant >= Math.max(FIRST / 2, Math.min(MOST_HELD_BACK, (FIRST + widening) / 8))
                || assuredCredit() >= FIRST / 2;
    }

    /** The credit to put in a message that is being sent. */
    int grant() {
        int wanted = Math.max(opening, isBusy() ? (int) Math.min(WIDEST - FIRST, GROWTH * readRecently) : 0);
        widening = quota.widen(widening, Math.max(wanted, unread + peerCredit + assuredCredit() - FIRST));
        int credit = (FIRST + widening - unread - peerCredit) / ByteFrame.CREDIT_UNIT * ByteFrame.CREDIT_UNIT;
        peerCredit += credit;
        readSinceGrant = 0;
        if (reactor.now() >= periodEnd) {
            periodEnd = reactor.now() + ASSURED_PERIOD_MILLIS;
            grantedInPeriod = 0;
        }
        grantedInPeriod = Math.min(FIRST, grantedInPeriod + credit);
        return credit;
    }

    /** No more will come, so other connections may have the memory of the credit that is left. */
    void onPeerFinished() {
        peerCredit = 0;
        widening = quota.widen(widening, Math.max(0, unread - FIRST));
    }

    void discard() {
        buffers.clear();
        setUnread(0);
        widening = quota.widen(widening, 0);
    }

    private int assuredCredit() {
        if (peerCredit > 0) return 0;
        return Math.min(readSinceGrant, reactor.now() >= periodEnd ? FIRST : FIRST - grantedInPeriod);
    }

    private void countRead(int bytes) {
        long halvings = (reactor.now() - halvedAt) / RECENT_HALF_LIFE_MILLIS;
        halvedAt += halvings * RECENT_HALF_LIFE_MILLIS;
        readRecently = (readRecently >> Math.min(halvings, Long.SIZE - 1)) + bytes;
        readSinceGrant += bytes;
        if (!isBusy()) opening = Math.max(0, opening - bytes);
    }

    private boolean isBusy() {
        return readRecently >= FIRST / 2;
    }

    private void setUnread(int bytes) {
        quota.hold(Math.min(bytes, FIRST) - Math.min(unread, FIRST));
        unread = bytes;
    }
}
