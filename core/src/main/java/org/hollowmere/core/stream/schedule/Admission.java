package org.hollowmere.core.stream.schedule;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Map;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.flow.RateMeter;
import org.hollowmere.core.stream.Bottleneck;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.stream.wire.Fragment;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.time.OutcomeDeadline;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.cell.CellFormat;
import org.hollowmere.core.tunnel.cell.RateClass;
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

    /** The longest queue that a message joins while queues are reported. It is well in time if the rate falls to a quarter. */
    private static final long WAIT_MILLIS = 7_500;

    /** The same while none is, and the rate is steady. */
    private static final long WAIT_FOR_LINE_MILLIS = 25_000;

    /** Full gateways may be shared with a crowd, so a stream should have no queue for them. It is under half of a round trip. */
    private static final long WAIT_FOR_PEER_MILLIS = 300;

    /** The bytes that are set aside for a conversation: a datagram every three seconds, and as much again to spare. */
    private static final int CONVERSATION_PER_SECOND = 650;

    /** A conversation may pause for so long, and still be going on. */
    private static final long PAUSE_MILLIS = 8_000;

    /** A queue this long keeps tunnels or gateways busy, so a transfer or a peer needs no longer one. */
    private static final long AHEAD_MILLIS = 2_000;

    /** Of a transfer's time, since the rate may be at a peak, and some fragments are sent twice. */
    private static final long SPARE_MILLIS = 10_000;

    /** So much in one stream's queue, or in {@linkplain #isPage pages} over {@link #TRANSFER_SPAN_MILLIS}, is no conversation. */
    private static final int TRANSFER_BYTES = 64 << 10;

    static final long TRANSFER_SPAN_MILLIS = 30_000;

    /** Half of the time within which a message must have an outcome. */
    private static final long REFUSE_AFTER_MILLIS = 30_000;

    /** A message, its lookup and a few retries are in time while round trips are shorter. */
    private static final long PROMPT_MILLIS = 3_000;
    /** Where no rate is known, a message that has waited so long may find one out, alone. Most overloads end sooner if all hold back. */
    private static final long TRIAL_AFTER_MILLIS = 25_000;

    private static final long REVIEW_MILLIS = 100;

    /** A review visits every stream that waits, so among thousands they come more rarely. */
    private static final int REVIEWED_PER_MILLI = 25;

    /** One stream's dealings with admission. */
    public final class Account {
        private final PeerKey peer;
        private final Runnable offerRoom;
        private final Runnable refuse;
        private Lane lane = Lane.CONVERSATIONS;
        private Backlog.Part part = Backlog.Part.NONE;
        private int unsent;
        private boolean started;
        private boolean hadTurn;
        private boolean mayGoOn = true;

        /** Since when a short message has waited. A long one is never refused here, since a shorter may follow it. */
        private long waitingSince = Timers.NEVER;

        /** The same for any message. */
        private long heldSince = Timers.NEVER;

        private boolean askedAgain;

        /** Held while the stream has a message on its way. */
        private @Nullable PeerFlow held;

        private Account(PeerKey peer, boolean started, Runnable offerRoom, Runnable refuse) {
            this.peer = peer;
            this.started = started;
            this.offerRoom = offerRoom;
            this.refuse = refuse;
        }

        /** If false, the stream is called back. */
        public boolean admits(int messageBytes) {
            boolean isTransfer = laneOf(messageBytes, unsent, messageBytes) == Lane.TRANSFERS;
            Bottleneck obstacle = scheduler.lacksTunnels()
                    ? Bottleneck.RELAYS
                    : isTransfer ? obstacleToTransfer(messageBytes) : obstacleToConversation(messageBytes);
            if (obstacle == null) {
                waitingSince = Timers.NEVER;
                return true;
            }
            scheduler.onHeldBack(obstacle);
            askedAgain = true;
            heldSince = Math.min(heldSince, timers.now());
            if (!isTransfer) waitingSince = Math.min(waitingSince, timers.now());
            waiting.add(this);
            review.noLaterThan(timers.now() + Math.max(REVIEW_MILLIS, waiting.size() / REVIEWED_PER_MILLI));
            return false;
        }

        public void onAccepted(int messageBytes) {
            heldSince = Timers.NEVER;
            leaveTurns();
            if (isPage(messageBytes)) pages.add(messageBytes, timers.now());
            boolean isShort = messageBytes <= SendScheduler.QUANTUM;
            if (isShort) scheduler.onShortMessage(messageBytes);
            int datagrams = Fragment.count(1 + messageBytes + (started ? 0 : OPENING_BYTES));
            if (!started) start(isShort && isReservationFree());
            if (scheduler.isCongested()) datagramsAmongQueues.add(datagrams, timers.now());
        }

        private void start(boolean withinReservation) {
            started = true;
            hadTurn = starvation.onStarted(peer.address());
            if (!hadTurn) startedAt = timers.now();
            hadTurn |= withinReservation;
        }

        /** No more messages will follow. */
        public void onLastMessage() {
            mayGoOn = false;
            if (equals(talking.get(peer))) talking.remove(peer);
        }

        /** Whether it began in a turn that the {@link StarvationGuard} gave its peer, or within the reservation. */
        public boolean hadTurn() {
            return hadTurn;
        }

        /** Whether the application keeps asking for its peer. */
        public boolean isRetried() {
            return hadTurn || starvation.isRetried(peer.address());
        }

        /** The lane of the stream's next fragment, which is of a message of that size. */
        public Lane laneFor(int messageBytes) {
            return laneOf(messageBytes, unsent, 0);
        }

        /** The stream now has so much to send, and goes on with a message of that size. */
        public void update(int messageBytes, int unsentBytes, Backlog.Part next) {
            update(messageBytes, unsentBytes, next, part.bytes() - next.bytes());
        }

        private void update(int messageBytes, int unsentBytes, Backlog.Part next, int arrived) {
            if (conversations.inTransit() == 0) arrivedAt = timers.now();
            boolean moved = next.inTransit() != part.inTransit();
            backlog(lane).remove(peer, part);
            if (lane == Lane.TRANSFERS) line.count(part, -1);
            boolean isUnderWay = next.inTransit() > 0 || next.since() != Timers.NEVER;
            if (held == null && isUnderWay) held = scheduler.flows().hold(peer);
            if (held != null) held.allowance.onOldest(part.since(), next.since());
            unsent = unsentBytes;
            // What is all in flight stays in the lane that it went by.
            if (unsent > 0) lane = laneFor(messageBytes);
            part = next;
            backlog(lane).add(peer, part);
            if (lane == Lane.TRANSFERS) line.count(part, 1);
            scheduler.setTransferring(transfers.inTransit() > 0);
            if (moved && mayGoOn && lane == Lane.CONVERSATIONS) talking.put(peer, this);
            if (held == null) return;
            if (moved) held.allowance.onChange(costTo(peer), arrived);
            if (isUnderWay) return;
            scheduler.flows().release(peer, held);
            held = null;
        }

        /** One of the peer's several routers has answered, and the stream goes on under another account. */
        public void closeAnswered() {
            update(0, 0, Backlog.Part.NONE, Math.min(part.bytes(), OPENING_BYTES + CellFormat.MAX_DATAGRAM));
            close();
        }

        public void close() {
            update(0, 0, Backlog.Part.NONE, 0);
            waiting.remove(this);
            leaveTurns();
            PeerFlow flow = flow();
            if (flow != null) flow.allowance.onClosed(this);
            onLastMessage();
        }

        private void leaveTurns() {
            nextTransfer.leave(this);
            line.turn.leave(this);
        }

        /** Null if nothing has lately been sent to the peer. */
        private @Nullable PeerFlow flow() {
            return held == null ? scheduler.flows().find(peer) : held;
        }

        private @Nullable Bottleneck obstacleToConversation(int messageBytes) {
            int forPeer = conversations.inTransitTo(peer);
            int beyondATurn = Math.max(0, messageBytes - SendScheduler.QUANTUM);
            if (!started && beyondATurn == 0 && starvation.hasTurn(peer.address(), forPeer > 0)) return null;
            if (isShutOut()) return Bottleneck.RELAYS;
            PeerFlow flow = flow();
            if (flow != null && !takesConversation(flow, forPeer, messageBytes)) return Bottleneck.PEER;
            if (beyondATurn == 0 && isReservationFree()) return null;
            if (hasWaitedToSend()) return scheduler.hasStandingQueue() ? scheduler.ownBottleneck() : Bottleneck.PEER;
            return fitsOwnTunnels(forPeer, beyondATurn) ? null : scheduler.ownBottleneck();
        }

        /** Its turns may be far apart, whatever the rate of all. Or it waits for its peer's record, or first answer. */
        private boolean hasWaitedToSend() {
            long deadline = timers.now() + OutcomeDeadline.HAND_OVER_WITHIN_MILLIS;
            return part.queued() > 0 && deadline - part.deadline() > AHEAD_MILLIS / 2;
        }

        private boolean takesConversation(PeerFlow flow, int forPeer, int messageBytes) {
            double toPeer = flow.bytesPerSecond();
            long ahead = conversations.costTo(peer);
            return fits(forPeer, toPeer, AHEAD_MILLIS)
                    && fits(part.inTransit(), toPeer, WAIT_FOR_PEER_MILLIS)
                    && !wouldPassALateOne(flow, ahead)
                    && flow.allowance.admits(ahead, messageBytes, scheduler.firstBytesToPeer());
        }

        private boolean takesTransfer(PeerFlow flow, long deadline, int messageBytes) {
            double toPeer = flow.bytesPerSecond();
            long ahead = costTo(peer);
            // Other senders may share that queue, and their messages be later than ours.
            if (flow.window.isReported() && flow.allowance.isBackedUp(ahead, AHEAD_MILLIS)) return false;
            return fits(unsent, toPeer, AHEAD_MILLIS)
                    && fitsBefore(deadline, transfers.inTransitTo(peer), messageBytes, toPeer)
                    && !wouldPassALateOne(flow, ahead)
                    && flow.allowance.admitsInTurn(ahead, messageBytes, scheduler.firstBytesToPeer(), this);
        }

        /** Unless the peer's gateways report a queue, an old message has more likely been lost or refused. */
        private boolean wouldPassALateOne(PeerFlow flow, long ahead) {
            return flow.allowance.isAnotherLate(ahead, part.since()) && flow.window.isReported();
        }

        private boolean isShutOut() {
            return isRateUnknown() && !(conversations.inTransit() == 0 && isTrial());
        }

        private boolean isTrial() {
            return transfers.inTransit() == 0 && heldSince <= timers.now() - TRIAL_AFTER_MILLIS;
        }

        private boolean fitsOwnTunnels(int forPeer, int beyondATurn) {
            long deadline = timers.now() + OutcomeDeadline.HAND_OVER_WITHIN_MILLIS;
            double rate = scheduler.bytesPerSecond(Lane.CONVERSATIONS);
            // Peers take turns, so each sends at most as much before this one's is out as this one has to.
            double ahead = Math.min(
                    (double) conversations.queued(),
                    conversations.peersQueued() * (double) (forPeer + SendScheduler.QUANTUM));
            if (rate == 0 && ahead + beyondATurn == 0) return true;
            double known = scheduler.knownPerSecond(Lane.CONVERSATIONS);
            if (!scheduler.areQueuesReported())
                return fits(ahead + beyondATurn / 2.0, Math.min(rate, known), WAIT_FOR_LINE_MILLIS);
            return fits(ahead, known, WAIT_MILLIS)
                    && fitsBefore(
                            conversations.firstDeadline(deadline) - WAIT_MILLIS,
                            conversations.queued() + beyondATurn,
                            0,
                            rate)
                    && (started || mayStart(rate));
        }

        /** A new stream is the start of a conversation, and those that are going on come first (call admission control). */
        private boolean mayStart(double bytesPerSecond) {
            if (scheduler.areLookupsQueuing()) return false;
            if (isSilent() && timers.now() < startedAt + PAUSE_MILLIS) return false;
            if (starvation.isUnanswered(peer.address()) && conversations.inTransitTo(peer) > 0) return false;
            int others = talking.size() - (talking.has(peer) ? 1 : 0);
            return others * CONVERSATION_PER_SECOND < bytesPerSecond;
        }

        private @Nullable Bottleneck obstacleToTransfer(int messageBytes) {
            if (isShutOut()) return Bottleneck.RELAYS;
            long deadline = timers.now() + OutcomeDeadline.HAND_OVER_WITHIN_MILLIS;
            PeerFlow flow = flow();
            if (flow != null && !takesTransfer(flow, deadline, messageBytes)) return Bottleneck.PEER;
            if (startsInACrowd() && transfers.inTransit() > 0) return scheduler.ownBottleneck();
            double rate = Math.min(scheduler.bytesPerSecond(Lane.TRANSFERS), scheduler.mostPerSecond());
            // Once accepted, it would catch up at the cost of conversations.
            if (scheduler.doQueuesPersist() && !isTrial()) rate = Math.min(rate, scheduler.provenForTransfers());
            if (nextTransfer.isAnothers(this, timers.now()) || !fits(unsent, rate, AHEAD_MILLIS))
                return scheduler.ownBottleneck();
            // A message that would be alone finds out what an idle line carries.
            double known = transfers.queued() == 0 ? rate : Math.min(rate, scheduler.knownPerSecond(Lane.TRANSFERS));
            if (fitsBefore(transfers.firstDeadline(deadline), transfers.competing(), messageBytes, known))
                return fitsBesideOtherDestinations(deadline, messageBytes) ? null : Bottleneck.LINE;
            if (unsent == 0 && fitsBefore(deadline, 0, messageBytes, rate)) nextTransfer.take(this, timers.now());
            return scheduler.ownBottleneck();
        }

        /** Only the line's own rate counts here. What else slows the others' transfers is no concern of ours, and must not show. */
        private boolean fitsBesideOtherDestinations(long deadline, int messageBytes) {
            if (line.turn.isAnothers(this, timers.now())) return false;
            if (line.competing() == transfers.competing()) return true;
            if (fitsBefore(line.firstDeadline(deadline), line.competing(), messageBytes, scheduler.linePerSecond()))
                return true;
            if (unsent == 0) line.turn.take(this, timers.now());
            return false;
        }

        /** What is queued counts twice. That keeps a full queue far from its deadline, and leaves a lone message all of its time. */
        private boolean fitsBefore(long deadline, long queued, int messageBytes, double bytesPerSecond) {
            long left = Math.max(AHEAD_MILLIS, deadline - SPARE_MILLIS - timers.now());
            return fits(2.0 * queued + messageBytes, bytesPerSecond, left);
        }
    }

    private final Timers timers;
    private final SendScheduler scheduler;
    private final StarvationGuard starvation;
    private final LineAccount line;
    private final Timer review;
    private final Backlog conversations = new Backlog();
    private final Backlog transfers = new Backlog();

    /** The peers with which a conversation is going on, and the stream that spoke last. */
    private final ExpiringMap<PeerKey, Account> talking;

    private final RateMeter pages = new RateMeter(TRANSFER_SPAN_MILLIS);
    private final RateMeter datagramsAmongQueues = new RateMeter(PAUSE_MILLIS);
    private final LinkedHashSet<Account> waiting = new LinkedHashSet<>(2);

    /** For a transfer that would fit this destination's queue if that were empty. */
    private final Turn nextTransfer = new Turn();

    private long startedAt = Long.MIN_VALUE;
    private long newcomerUntil;
    private boolean sawBusyLine;
    /** When something last arrived though routers were overloaded. */
    private long provenAt = Long.MIN_VALUE;

    /** When a page last counted as a transfer. A new destination has yet to show that it sends only a few. */
    private long manyPagesAt;

    /** When something last arrived, or nothing had to. */
    private long arrivedAt;

    public Admission(Timers timers, SendScheduler scheduler, LineAccount line) {
        this.timers = timers;
        this.scheduler = scheduler;
        this.manyPagesAt = timers.now();
        this.newcomerUntil = timers.now() + TRANSFER_SPAN_MILLIS;
        this.starvation = new StarvationGuard(timers);
        this.line = line;
        this.talking = new ExpiringMap<>(timers, PAUSE_MILLIS, SendScheduler.MAX_PEERS);
        this.review = timers.timer(this::review);
    }

    /**
     * For a new stream.
     *
     * @param accepted whether the peer opened the stream, which is then under way
     * @param offerRoom makes the stream ask again, if it still wants room
     * @param refuse ends a new stream that has waited too long
     */
    public Account open(PeerKey peer, boolean accepted, Runnable offerRoom, Runnable refuse) {
        if (!accepted) starvation.onRequested(peer.address());
        return new Account(peer, accepted, offerRoom, refuse);
    }

    /** A peer has acknowledged a fragment. */
    public void onArrived(Address peer) {
        starvation.onAnswered(peer);
        newcomerUntil = Long.MIN_VALUE;
        if (scheduler.areRoutersOverloaded()) provenAt = timers.now();
        arrivedAt = timers.now();
    }

    public void onPeerRestarted(Address peer) {
        starvation.onPeerRestarted(peer);
    }

    /** How many streams have a message that waits for admission. */
    public int waiting() {
        return waiting.size();
    }

    /**
     * Nobody reports the queue for a processor, so while routers are overloaded no window shows a rate. Only this destination's own
     * messages do, if they are arriving promptly all the same.
     */
    private boolean isRateUnknown() {
        if (!scheduler.areRoutersOverloaded()) return false;
        long silentMillis = conversations.inTransit() == 0 ? 0 : timers.now() - arrivedAt;
        return timers.now() >= provenAt + Stream.OUTCOME_WITHIN_MILLIS
                || Math.max(scheduler.roundTrips().millis(), silentMillis) >= PROMPT_MILLIS;
    }

    /** A new destination has sent too little to meet a queue. If its line is busy, it finds its rate with one transfer. */
    private boolean startsInACrowd() {
        if (timers.now() >= newcomerUntil) return false;
        sawBusyLine |= scheduler.isLineBusy();
        return sawBusyLine;
    }

    /** Relays carry what they have reserved, whatever they report. One tunnel's is for messages, and the other's for all else. */
    private boolean isReservationFree() {
        return datagramsAmongQueues.perSecond(timers.now()) < RateClass.CHAT.cellsPerSecond
                && scheduler.isCongested()
                && !isSilent();
    }

    /** Whether nothing gets through the queues, so that there is no rate to measure. One or two peers may be dead. */
    private boolean isSilent() {
        return timers.now() > arrivedAt + PAUSE_MILLIS && conversations.peersInTransit() > 2;
    }

    private static boolean fits(double bytes, double bytesPerSecond, long millis) {
        return bytes < bytesPerSecond * millis / 1000;
    }

    /** For a message on a stream that has so much to send, if {@code moreBytes} were accepted. */
    private Lane laneOf(int messageBytes, int unsentBytes, int moreBytes) {
        if (Math.max(messageBytes, unsentBytes) > TRANSFER_BYTES) return Lane.TRANSFERS;
        if (!isPage(messageBytes) || !isAmongManyPages(moreBytes)) return Lane.CONVERSATIONS;
        manyPagesAt = timers.now();
        return Lane.TRANSFERS;
    }

    /**
     * A conversation may have as many bytes in pages as in short messages, and a few pages more. Not while others are being held
     * back, or a crowd would send most of its bytes as those few.
     */
    private boolean isAmongManyPages(int moreBytes) {
        double excess = pages.recentTotal(timers.now()) + moreBytes - scheduler.recentShortBytes();
        if (excess <= 0) return false;
        return excess > TRANSFER_BYTES
                || (timers.now() < manyPagesAt + TRANSFER_SPAN_MILLIS
                        && (scheduler.doQueuesPersist() || Double.isFinite(scheduler.bytesPerSecond(Lane.TRANSFERS))));
    }

    /** Whether it is longer than a turn, and yet a conversation unless there are many like it. */
    private static boolean isPage(int messageBytes) {
        return messageBytes > SendScheduler.QUANTUM && messageBytes <= TRANSFER_BYTES;
    }

    private long costTo(PeerKey peer) {
        return conversations.costTo(peer) + transfers.costTo(peer);
    }

    private Backlog backlog(Lane lane) {
        return lane == Lane.TRANSFERS ? transfers : conversations;
    }

    /**
     * A burst is served in order, and a queue that does not drain newest first (adaptive LIFO). Peers for which fewer
     * streams wait come before both, so that retries for one crowd out no other.
     */
    private void review() {
        boolean drains =
                waiting.stream().allMatch(account -> account.waitingSince > timers.now() - REFUSE_AFTER_MILLIS / 2);
        var inOrder = new ArrayList<>(drains ? waiting : waiting.reversed());
        Map<PeerKey, Long> byPeer = waiting.stream().collect(groupingBy(account -> account.peer, counting()));
        inOrder.sort(Comparator.comparingLong(account -> byPeer.getOrDefault(account.peer, 0L)));
        Slices.visit(timers, inOrder, this::review);
    }

    private void review(Account account) {
        if (!waiting.contains(account)) return;
        account.askedAgain = false;
        account.offerRoom.run();
        // One that something else holds back now is called back by that.
        if (!account.askedAgain) waiting.remove(account);
        else if (!account.started && account.waitingSince <= timers.now() - REFUSE_AFTER_MILLIS) account.refuse.run();
    }
}
