package org.hollowmere.core.stream.schedule;

import static java.util.Objects.requireNonNull;

import org.hollowmere.core.time.Timers;
import org.jspecify.annotations.Nullable;

/** One stream's part in its peer's {@link PeerGrants}. While that peer is behind, it accepts messages only in a turn. */
public final class StreamTurn {
    /** A grant can be lost, so a pause lapses. No wait for a turn is longer. */
    public static final long LONGEST_MILLIS = 30_000;

    /** The messages that have waited go together, and share datagrams and a receipt. */
    private static final int TURN_BYTES = 8_000;

    /** The peer's work for a message is about that for so many bytes. */
    private static final int MESSAGE_BYTES = 400;

    /** A turn that the application has not used by then goes to another stream. */
    private static final long UNUSED_MILLIS = 1_000;

    private enum State {
        IDLE,
        IN_TURN,
        SENT,
        PAUSED
    }

    private final Timers timers;
    private final Runnable wake;
    private State state = State.IDLE;

    /** Null while it is idle and does not wait. */
    private @Nullable PeerGrants grants;

    private long since;
    private long waitingSince = Timers.NEVER;
    private int bytesLeft;
    private int counter = -1;

    public StreamTurn(Timers timers, Runnable wake) {
        this.timers = timers;
        this.wake = wake;
    }

    /** If false, the stream is woken when that changes. A peer that has said that it is behind sets a share for new streams instead. */
    public boolean admits(PeerFlows flows, PeerKey peer, boolean isNew) {
        PeerFlow flow = grants == null ? flows.find(peer) : null;
        if (flow != null && flow.grants.isBehind()) grants = flow.grants;
        if (grants == null) return true;
        if (!grants.isBehind() || (isNew && timers.now() < grants.confirmedUntil())) {
            stopWaiting();
            return true;
        }
        if (!isInTurn()) {
            waitingSince = Math.min(waitingSince, timers.now());
            if (state == State.IDLE) grants.await(this);
        }
        return isInTurn();
    }

    public void onAccepted(PeerFlows flows, PeerKey peer, boolean isNew, int messageBytes) {
        bytesLeft -= MESSAGE_BYTES + messageBytes;
        if (state == State.IN_TURN) enter(State.SENT);
        if (state != State.IDLE) return;
        PeerGrants ofPeer = flows.to(peer).grants;
        if (isNew && timers.now() < ofPeer.confirmedUntil()) return;
        engage(ofPeer, State.SENT);
        bytesLeft = 0;
    }

    /** The ACK with the highest counter decides. */
    public void onAck(PeerFlows flows, PeerKey peer, int ackCounter, boolean pauses, boolean hasAllArrived) {
        if (ackCounter >= counter) {
            counter = ackCounter;
            if (pauses) pause(grants == null ? flows.to(peer).grants : grants);
            else if (state == State.PAUSED) release(1);
        }
        // A peer that does not pause has turns to spare, so they double, as in slow start.
        if (state == State.SENT && hasAllArrived && grants != null) release(grants.wasReportedSince(since) ? 0 : 2);
    }

    /** True once, when a message has waited for a turn for as long as it may. */
    public boolean takeRefusal() {
        boolean lapsed = state == State.PAUSED && timers.now() >= since + LONGEST_MILLIS;
        boolean refused = waitingSince != Timers.NEVER && (lapsed || timers.now() - waitingSince >= LONGEST_MILLIS);
        if (refused) stopWaiting();
        if (lapsed) release(0);
        else if (state == State.IN_TURN && timers.now() >= since + UNUSED_MILLIS) release(bytesLeft > 1 ? 1 : 0);
        return refused;
    }

    /** Since when a message has waited for a turn, or {@link Timers#NEVER}. */
    public long waitingSince() {
        return waitingSince;
    }

    public long nextTimeout() {
        long next = switch (state) {
            case IN_TURN -> since + UNUSED_MILLIS;
            case PAUSED -> since + LONGEST_MILLIS;
            case IDLE, SENT -> Timers.NEVER;
        };
        if (waitingSince == Timers.NEVER || grants == null) return next;
        next = Math.min(next, waitingSince + LONGEST_MILLIS);
        return grants.behindUntil() > timers.now() ? Math.min(next, grants.behindUntil()) : next;
    }

    public void close() {
        stopWaiting();
        if (state != State.IDLE) release(0);
    }

    void onTurn(boolean granted) {
        assert state == State.IDLE;
        engage(requireNonNull(grants), State.IN_TURN);
        bytesLeft = granted ? TURN_BYTES : 1;
        waitingSince = Timers.NEVER;
        wake.run();
    }

    void wake() {
        wake.run();
    }

    private boolean isInTurn() {
        return state == State.IN_TURN || (state == State.SENT && bytesLeft > 0 && timers.now() == since);
    }

    private void pause(PeerGrants ofPeer) {
        ofPeer.onConfirmed();
        if (state == State.PAUSED) return;
        ofPeer.leave(this);
        if (state == State.IDLE) engage(ofPeer, State.PAUSED);
        else enter(State.PAUSED);
        ofPeer.countPaused(1);
    }

    private void engage(PeerGrants ofPeer, State next) {
        grants = ofPeer;
        ofPeer.engage();
        enter(next);
    }

    private void enter(State next) {
        state = next;
        since = timers.now();
    }

    private void release(int turns) {
        PeerGrants ofPeer = requireNonNull(grants);
        boolean wasPaused = state == State.PAUSED;
        state = State.IDLE;
        if (waitingSince == Timers.NEVER) grants = null;
        else ofPeer.await(this);
        ofPeer.release(turns);
        if (wasPaused) ofPeer.countPaused(-1);
    }

    private void stopWaiting() {
        waitingSince = Timers.NEVER;
        if (grants != null) grants.leave(this);
        if (state == State.IDLE) grants = null;
    }
}
