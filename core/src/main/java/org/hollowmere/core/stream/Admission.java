package org.hollowmere.core.stream;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.jspecify.annotations.Nullable;

/**
 * Accepts a message only if what is queued will be sent in time, at the measured rate. Otherwise it waits at its
 * application, which may be refused, and does not time out together with those that it would have slowed.
 *
 * <p>The rate is that of our own tunnels for all that is queued, and that of the peer's gateways for what is queued for it.
 */
final class Admission {
    /** A new stream starts only behind so little, and so gives way to conversations that are under way. */
    private static final double FIRST_WITHIN_SECONDS = Double.parseDouble(System.getProperty("x.first", "2"));

    private static final double NEXT_WITHIN_SECONDS = Double.parseDouble(System.getProperty("x.next", "6"));

    /** The rate may be at a peak, and some fragments are sent twice. */
    private static final long SPARE_MILLIS = 7_000;

    /** Half of the time within which a message must have an outcome. */
    private static final long REFUSE_AFTER_MILLIS = 30_000;

    private static final long REVIEW_MILLIS = 100;

    /** A stream that can wait for admission. */
    interface Applicant {
        /** It should ask again. */
        void offerRoom();

        void abort(Reason reason);
    }

    /** What streams have yet to send in one lane. */
    private static final class Backlog {
        final Map<Address, Long> byPeer = new HashMap<>(2);

        /** The rest leaves out streams that wait for their peer, since they take none of our tunnels. */
        final Map<Address, Integer> competingPeers = new HashMap<>(2);

        final TreeMap<Long, Integer> deadlines = new TreeMap<>();
        long competing;
    }

    /** One stream's part of the backlog. */
    final class Account {
        private final Applicant stream;
        private final Address peer;
        private Lane lane = Lane.CONVERSATIONS;
        private int bytes;
        private boolean competes;
        private long deadline;
        private boolean started;
private boolean askedAgain;

        private Account(Applicant stream, Address peer, boolean started) {
            this.stream = stream;
            this.peer = peer;
            this.started = started;
        }

        /** If false, the stream is called back. */
        boolean admits(int messageBytes) {
            Lane wanted = Lane.of(messageBytes, bytes);
            Bottleneck obstacle = wanted == Lane.TRANSFERS ? obstacleToTransfer(messageBytes) : obstacleToConversation();
            if (obstacle == null) {
                waiting.remove(this);
                return true;
            }
            scheduler.onHeldBack(obstacle);
askedAgain = true;
            if (wanted == Lane.CONVERSATIONS) waiting.putIfAbsent(this, timers.now());
            else waiting.putIfAbsent(this, Timers.NEVER);
            review.noLaterThan(timers.now() + REVIEW_MILLIS);
            return false;
        }

        void onAccepted() {
            if (!started) starvation.onStarted(peer);
            started = true;
        }

        /** The stream now has so much to send. {@code competes} is false while it waits for its peer. */
        void set(Lane lane, int bytes, boolean competes, long deadline) {
            if (bytes == this.bytes && (bytes == 0 || (competes == this.competes && deadline == this.deadline))) return;
            count(-1);
            this.lane = lane;
            this.bytes = bytes;
            this.competes = competes;
            this.deadline = deadline;
            count(1);
        }

        void close() {
            set(lane, 0, false, 0);
            waiting.remove(this);
        }

        /** Peers take turns, so each other one sends at most as much first as this one has queued, and a turn. */
        private @Nullable Bottleneck obstacleToConversation() {
            if (!started && starvation.hasTurn(peer)) return null;
            Backlog backlog = backlog(Lane.CONVERSATIONS);
            double seconds = started ? NEXT_WITHIN_SECONDS : FIRST_WITHIN_SECONDS;
            long forPeer = backlog.byPeer.getOrDefault(peer, 0L);
            if (forPeer > 0 && forPeer > seconds * scheduler.bytesPerSecondTo(peer)) return Bottleneck.PEER;
            long ahead = Math.min(backlog.competing, backlog.competingPeers.size() * (forPeer + Lane.MAX_SHORT_MESSAGE));
            return ahead == 0 || ahead <= seconds * scheduler.bytesPerSecond(Lane.CONVERSATIONS) ? null : scheduler.ownBottleneck();
        }

        /**
         * All transfers must be sent before the first of their deadlines, so that none is late for sharing its rate. What
         * is queued counts twice, which keeps a full queue far from that deadline, and leaves all the time to a lone message.
         */
        private @Nullable Bottleneck obstacleToTransfer(int messageBytes) {
            Backlog backlog = backlog(Lane.TRANSFERS);
            long left = SendBuffer.HAND_OVER_WITHIN_MILLIS - SPARE_MILLIS;
            if (!fits(backlog.byPeer.getOrDefault(peer, 0L), messageBytes, scheduler.bytesPerSecondTo(peer), left)) {
                return Bottleneck.PEER;
            }
            if (!backlog.deadlines.isEmpty()) left = backlog.deadlines.firstKey() - SPARE_MILLIS - timers.now();
            return fits(backlog.competing, messageBytes, scheduler.bytesPerSecond(Lane.TRANSFERS), left)
                    ? null
                    : scheduler.ownBottleneck();
        }

        /** A stream needs no more ahead of its tunnels than keeps them busy. */
        private boolean fits(long queued, int messageBytes, double bytesPerSecond, long leftMillis) {
            double least = FIRST_WITHIN_SECONDS * bytesPerSecond;
            return bytes <= least && 2 * queued + messageBytes <= Math.max(least, bytesPerSecond * leftMillis / 1000);
        }

        private void count(int sign) {
            if (bytes == 0) return;
            Backlog backlog = backlog(lane);
            backlog.byPeer.merge(peer, (long) sign * bytes, (held, more) -> held + more == 0 ? null : held + more);
            if (!competes) return;
            backlog.competing += (long) sign * bytes;
            backlog.competingPeers.merge(peer, sign, Admission::sumOrNothing);
            backlog.deadlines.merge(deadline, sign, Admission::sumOrNothing);
        }
    }

    private final Timers timers;
    private final SendScheduler scheduler;
    private final StarvationGuard starvation;
    private final Timer review;
    private final Map<Lane, Backlog> backlogs = new EnumMap<>(Lane.class);

    /** In order of arrival, with the time since when a short message has waited. */
    private final LinkedHashMap<Account, Long> waiting = new LinkedHashMap<>(2);

    Admission(Timers timers, SendScheduler scheduler) {
        this.timers = timers;
        this.scheduler = scheduler;
        this.starvation = new StarvationGuard(timers);
        this.review = timers.timer(this::review);
    }

    /** {@code accepted}: the peer opened the stream, so it is under way. */
    Account open(Applicant stream, Address peer, boolean accepted) {
        if (!accepted) starvation.onRequested(peer);
        return new Account(stream, peer, accepted);
    }

    void onPeerRestarted(Address peer) {
        starvation.onPeerRestarted(peer);
    }

    /** How many streams have a message that waits for admission. */
    int waiting() {
        return waiting.size();
    }

    /** A burst is served in order, and a queue that does not drain newest first (adaptive LIFO). */
    private void review() {
        List<Account> inOrder = List.copyOf(waiting.keySet());
        long lateIfBefore = timers.now() - (long) (1000 * NEXT_WITHIN_SECONDS);
        boolean drains = waiting.values().stream().noneMatch(since -> since < lateIfBefore);
        for (Account account : drains ? inOrder : inOrder.reversed()) {
account.askedAgain = false;
account.stream.offerRoom();
// One that something else holds back now is called back by that.
if (!account.askedAgain) waiting.remove(account);
long since = waiting.getOrDefault(account, Timers.NEVER);
if (!account.started && since <= timers.now() - REFUSE_AFTER_MILLIS) account.stream.abort(Reason.NO_CAPACITY);
        }
    }

    private Backlog backlog(Lane lane) {
        return backlogs.computeIfAbsent(lane, _ -> new Backlog());
    }

    private static @Nullable Integer sumOrNothing(Integer one, Integer other) {
        return one + other == 0 ? null : one + other;
    }
}
