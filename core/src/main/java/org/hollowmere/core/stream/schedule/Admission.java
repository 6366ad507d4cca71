package org.hollowmere.core.stream.schedule;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.flow.RateMeter;
import org.hollowmere.core.stream.Bottleneck;
import org.hollowmere.core.stream.wire.MessageFrame;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.client.Lane;
import org.jspecify.annotations.Nullable;

/**
 * Accepts a message only if what is ahead of it will be sent in time, at the measured rate: that of our own tunnels for the
 * whole backlog, and that of the peer's gateways for the peer's. Otherwise it waits at its application, which may be
 * refused, and does not time out together with those that it would have slowed.
 */
public final class Admission {
    /** About what a session init and its reply leases add to a first message. */
    public static final int OPENING_BYTES = 2_000;

    /** Those and a short message. */
    private static final int NEW_STREAM_BYTES = 3_000;

    /** The longest queue that a short message joins, while relays hold the tunnels back. Their rate may halve at any time. */
    private static final long WAIT_MILLIS = 15_000;

    /** The same, if it is only our own line, whose rate is steadier. */
    private static final long WAIT_FOR_LINE_MILLIS = 25_000;

    /** Full gateways may be shared with a crowd, so a stream should have no queue for them. It is under half of a round trip. */
    private static final long WAIT_FOR_PEER_MILLIS = 300;

    /** A conversation pauses, so a new one in a surge must find room beside all that was accepted in about this time. */
    private static final long LOAD_SPAN_MILLIS = 8_000;

    /** A queue this long keeps tunnels or gateways busy, so a transfer, a peer or a surge needs no longer one. */
    private static final long AHEAD_MILLIS = 2_000;

    /** Of a transfer's time, since the rate may be at a peak, and some fragments are sent twice. */
    private static final long SPARE_MILLIS = 10_000;

    /** So much in one stream's queue, or in {@linkplain #isPage pages} over {@link #TRANSFER_SPAN_MILLIS}, is no conversation. */
    private static final int TRANSFER_BYTES = 64 << 10;

    private static final long TRANSFER_SPAN_MILLIS = 30_000;

    /** Half of the time within which a message must have an outcome. */
    private static final long REFUSE_AFTER_MILLIS = 30_000;

    private static final long REVIEW_MILLIS = 100;

    /** One stream's dealings with admission. */
    public final class Account {
        private final Address peer;
        private final boolean inSurge;
        private final Runnable offerRoom;
        private final Runnable refuse;
        private Lane lane = Lane.CONVERSATIONS;
        private Backlog.Part part = new Backlog.Part(0, 0, 0);
        private int unsent;
        private boolean started;
        private boolean hadTurn;

        /** Since when a short message has waited. A long one is never refused here, since a shorter may follow it. */
        private long waitingSince = Timers.NEVER;

        private boolean askedAgain;

        private Account(Address peer, boolean started, boolean inSurge, Runnable offerRoom, Runnable refuse) {
            this.inSurge = inSurge;
            this.peer = peer;
            this.started = started;
            this.offerRoom = offerRoom;
            this.refuse = refuse;
        }

        /** If false, the stream is called back. */
        public boolean admits(int messageBytes) {
            boolean isTransfer = laneOf(messageBytes, unsent, messageBytes) == Lane.TRANSFERS;
            Bottleneck obstacle = isTransfer ? obstacleToTransfer(messageBytes) : obstacleToConversation(messageBytes);
            if (obstacle == null) {
                waitingSince = Timers.NEVER;
                return true;
            }
            scheduler.onHeldBack(obstacle);
            askedAgain = true;
            // What it cannot have counts too, or all that a crowd does get would pass for conversations.
            if (isTransfer && isPage(messageBytes)) {
                pages.raiseTo(1.5 * TRANSFER_BYTES * 1000 / TRANSFER_SPAN_MILLIS, timers.now());
            }
            if (!isTransfer) waitingSince = Math.min(waitingSince, timers.now());
            waiting.add(this);
            review.noLaterThan(timers.now() + REVIEW_MILLIS);
            return false;
        }

        public void onAccepted(int messageBytes) {
            if (laneOf(messageBytes, unsent, messageBytes) == Lane.CONVERSATIONS) {
                int bytes = messageBytes + (started ? 0 : OPENING_BYTES);
                RateMeter ofPeer =
                        Objects.requireNonNullElseGet(loadByPeer.get(peer), () -> new RateMeter(LOAD_SPAN_MILLIS));
                ofPeer.add(bytes, timers.now());
                loadByPeer.put(peer, ofPeer);
                load.add(bytes, timers.now());
            }
            if (isPage(messageBytes)) pages.add(messageBytes, timers.now());
            if (!started) hadTurn = starvation.onStarted(peer);
            if (!started && !hadTurn) startedAt = timers.now();
            started = true;
        }

        /** Whether it began in a turn that the {@link StarvationGuard} gave its peer. */
        public boolean hadTurn() {
            return hadTurn;
        }

        /** The lane of the stream's next fragment, which is of a message of that size. */
        public Lane laneFor(int messageBytes) {
            return laneOf(messageBytes, unsent, 0);
        }

        /** The stream now has so much to send, and goes on with a message of that size. */
        public void update(int messageBytes, int unsentBytes, Backlog.Part next) {
            if (conversations.inTransit() == 0) arrivedAt = timers.now();
            backlog(lane).remove(peer, part);
            unsent = unsentBytes;
            // What is all in flight stays in the lane that it went by.
            if (unsent > 0) lane = laneFor(messageBytes);
            part = next;
            backlog(lane).add(peer, part);
        }

        public void close() {
            update(0, 0, new Backlog.Part(0, 0, 0));
            waiting.remove(this);
        }

        private @Nullable Bottleneck obstacleToConversation(int messageBytes) {
            int forPeer = conversations.inTransitTo(peer);
            int beyondATurn = Math.max(0, messageBytes - SendScheduler.QUANTUM);
            if (!started && beyondATurn == 0 && starvation.hasTurn(peer, forPeer > 0)) return null;
            double toPeer = scheduler.bytesPerSecondTo(peer);
            if (!fits(forPeer, toPeer, AHEAD_MILLIS) || !fits(part.inTransit(), toPeer, WAIT_FOR_PEER_MILLIS)) {
                return Bottleneck.PEER;
            }
            if (!fitsOwnTunnels(forPeer, beyondATurn)) return scheduler.ownBottleneck();
            return started || mayStart(forPeer) ? null : Bottleneck.RELAYS;
        }

        private boolean fitsOwnTunnels(int forPeer, int beyondATurn) {
            // Its turns may be far apart, whatever the rate of all.
            long queuedMillis = timers.now() + MessageFrame.HAND_OVER_WITHIN_MILLIS - part.deadline();
            if (part.queued() > 0 && queuedMillis > AHEAD_MILLIS / 2) return false;
            double ahead = fairlyAhead(
                            (double) conversations.queued(),
                            conversations.peersQueued(),
                            forPeer + SendScheduler.QUANTUM)
                    + beyondATurn / 2.0;
            double rate = scheduler.bytesPerSecond(Lane.CONVERSATIONS);
            if (ahead == 0 || fits(ahead, rate, !started && inSurge ? AHEAD_MILLIS : WAIT_MILLIS)) return true;
            return scheduler.ownBottleneck() == Bottleneck.LINE && fits(ahead, rate, WAIT_FOR_LINE_MILLIS);
        }

        /** A new stream is the start of a conversation, whose later messages will need room too. */
        private boolean mayStart(int forPeer) {
            if (isSilent() && timers.now() < startedAt + LOAD_SPAN_MILLIS) return false;
            if (!inSurge) return true;
            RateMeter ofPeer = loadByPeer.get(peer);
            double taken = fairlyAhead(
                    Math.max((double) conversations.inTransit(), load.recentTotal(timers.now())),
                    Math.max(loadByPeer.size(), conversations.peersInTransit()),
                    Math.max(forPeer, ofPeer == null ? 0 : ofPeer.recentTotal(timers.now())) + NEW_STREAM_BYTES);
            return taken == 0 || fits(taken, scheduler.allowedPerSecond(Lane.CONVERSATIONS), LOAD_SPAN_MILLIS);
        }

        /** All transfers must be sent before the first of their deadlines, so that none is late for sharing its rate. */
        private @Nullable Bottleneck obstacleToTransfer(int messageBytes) {
            long deadline = timers.now() + MessageFrame.HAND_OVER_WITHIN_MILLIS;
            if (!fitsBefore(deadline, transfers.inTransitTo(peer), messageBytes, scheduler.bytesPerSecondTo(peer)))
                return Bottleneck.PEER;
            double rate = scheduler.bytesPerSecond(Lane.TRANSFERS);
            return fitsBefore(transfers.firstDeadline(deadline), transfers.queued(), messageBytes, rate)
                    ? null
                    : scheduler.ownBottleneck();
        }

        /** What is queued counts twice. That keeps a full queue far from its deadline, and leaves a lone message all of its time. */
        private boolean fitsBefore(long deadline, long queued, int messageBytes, double bytesPerSecond) {
            long left = Math.max(AHEAD_MILLIS, deadline - SPARE_MILLIS - timers.now());
            return fits(unsent, bytesPerSecond, AHEAD_MILLIS)
                    && fits(2.0 * queued + messageBytes, bytesPerSecond, left);
        }
    }

    private final Timers timers;
    private final SendScheduler scheduler;
    private final StarvationGuard starvation;
    private final Timer review;
    private final Backlog conversations = new Backlog();
    private final Backlog transfers = new Backlog();
    private final SurgeDetector surges;
    private final RateMeter load = new RateMeter(LOAD_SPAN_MILLIS);
    private final RateMeter pages = new RateMeter(TRANSFER_SPAN_MILLIS);
    private final ExpiringMap<Address, RateMeter> loadByPeer;
    private final LinkedHashSet<Account> waiting = new LinkedHashSet<>(2);

    private long startedAt = Long.MIN_VALUE;

    /** When something last arrived, or nothing had to. */
    private long arrivedAt;

    public Admission(Timers timers, SendScheduler scheduler) {
        this.timers = timers;
        this.scheduler = scheduler;
        this.surges = new SurgeDetector(timers, LOAD_SPAN_MILLIS);
        this.starvation = new StarvationGuard(timers);
        this.loadByPeer = new ExpiringMap<>(timers, LOAD_SPAN_MILLIS, SendScheduler.MAX_PEERS);
        this.review = timers.timer(this::review);
    }

    /**
     * For a new stream.
     *
     * @param accepted whether the peer opened the stream, which is then under way
     * @param offerRoom makes the stream ask again, if it still wants room
     * @param refuse ends a new stream that has waited too long
     */
    public Account open(Address peer, boolean accepted, Runnable offerRoom, Runnable refuse) {
        boolean inSurge = !accepted && surges.onRequested(starvation.onRequested(peer));
        return new Account(peer, accepted, inSurge, offerRoom, refuse);
    }

    /** A peer has acknowledged a fragment. */
    public void onArrived() {
        arrivedAt = timers.now();
    }

    public void onPeerRestarted(Address peer) {
        starvation.onPeerRestarted(peer);
    }

    /** How many streams have a message that waits for admission. */
    public int waiting() {
        return waiting.size();
    }

    /** Peers take turns, so each sends at most as much before this one's is out as this one has to. */
    private static double fairlyAhead(double total, int peers, double own) {
        return Math.min(total, peers * own);
    }

    /** Whether nothing gets through the queues, so that there is no rate to measure. One or two peers may be dead. */
    private boolean isSilent() {
        return timers.now() > arrivedAt + LOAD_SPAN_MILLIS
                && conversations.peersInTransit() > 2
                && scheduler.ownBottleneck() == Bottleneck.RELAYS;
    }

    private static boolean fits(double bytes, double bytesPerSecond, long millis) {
        return bytes < bytesPerSecond * millis / 1000;
    }

    /** For a message on a stream that has so much to send, if {@code moreBytes} were accepted. */
    private Lane laneOf(int messageBytes, int unsentBytes, int moreBytes) {
        boolean amongMany = isPage(messageBytes) && pages.recentTotal(timers.now()) + moreBytes > TRANSFER_BYTES;
        return amongMany || Math.max(messageBytes, unsentBytes) > TRANSFER_BYTES ? Lane.TRANSFERS : Lane.CONVERSATIONS;
    }

    /** Whether it is longer than a turn, and yet a conversation unless there are many like it. */
    private static boolean isPage(int messageBytes) {
        return messageBytes > SendScheduler.QUANTUM && messageBytes <= TRANSFER_BYTES;
    }

    private Backlog backlog(Lane lane) {
        return lane == Lane.TRANSFERS ? transfers : conversations;
    }

    /** A burst is served in order, and a queue that does not drain newest first (adaptive LIFO). */
    private void review() {
        List<Account> inOrder = List.copyOf(waiting);
        boolean drains = inOrder.stream().allMatch(account -> account.waitingSince > timers.now() - WAIT_MILLIS);
        for (Account account : drains ? inOrder : inOrder.reversed()) {
            account.askedAgain = false;
            account.offerRoom.run();
            // One that something else holds back now is called back by that.
            if (!account.askedAgain) waiting.remove(account);
            else if (!account.started && account.waitingSince <= timers.now() - REFUSE_AFTER_MILLIS)
                account.refuse.run();
        }
    }
}
