package org.hollowmere.core.stream.memory;

import java.util.LinkedHashMap;
import java.util.random.RandomGenerator;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.flow.FairPool;
import org.hollowmere.core.garlic.SessionManager;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.jspecify.annotations.Nullable;

/**
 * The places of the streams that peers opened. The last eighth is kept for peers that have few, so a handful of peers end
 * nobody's stream. But addresses are free, and so is using a stream, so only proof of work can tell many conversations from a
 * flood. While the places are crowded, they are therefore sold.
 *
 * <p>The streams that paid longest ago get a notice, and may renew at the price of a new stream. Newcomers take the
 * places of those that have not. Notices go out faster than places are sold, so the price rises until some do not
 * pay, or to a ceiling. If all pay that, they keep their places, and newcomers are refused.
 */
public final class AcceptedPlaces extends StreamPlaces {
    private static final double OPEN_TO_ALL = 7 / 8.0;

    /** Places are sold so slowly that replacing them all takes this long. */
    private static final double TURNOVER_SECONDS = 64;

    /** Allows for a lost notice or stamp, and some seconds of work. */
    private static final long GRACE_MILLIS = 10_000;

    private static final long REPEAT_MILLIS = 3_000;
    private static final long NOTICE_LIFETIME_MILLIS = 60_000;
    private static final long REVIEW_MILLIS = 1_000;

    /** A peer that holds more of the places than this can lose them without notice. */
    private static final double MOST_FOR_ONE_PEER = 1 / 16.0;

    private final RandomGenerator random;
    private final Timer review;

    /** The oldest first. Their streams are out of the {@link #order}, until they pay or are used while places are free. */
    private final LinkedHashMap<Occupant, Notice> notices = new LinkedHashMap<>(2);

    private long wantedUntil = Long.MIN_VALUE;
    private long soldUntil = Long.MIN_VALUE;

    private final class Notice {
        final Occupant stream;
        final long nonce = random.nextLong();
        final long issuedAt = timers.now();
        final Timer timer = timers.after(0, this::onTime);

        Notice(Occupant stream) {
            this.stream = stream;
        }

        boolean hasRunOut() {
            return timers.now() >= issuedAt + GRACE_MILLIS;
        }

        private void onTime() {
            if (!hasRunOut()) {
                stream.sendNotice(nonce);
                timer.after(REPEAT_MILLIS);
            } else if (timers.now() < issuedAt + NOTICE_LIFETIME_MILLIS) {
                timer.at(issuedAt + NOTICE_LIFETIME_MILLIS);
            } else {
                renew(stream);
            }
        }
    }

    public AcceptedPlaces(Timers timers, RandomGenerator random, FairPool<Occupant> pool) {
        super(timers, pool, stream -> stream.abort(Reason.PEER_FULL));
        this.random = random;
        this.review = timers.timer(this::review);
    }

    @Override
    public boolean areSold() {
        return isFull(CROWDED) || timers.now() < soldUntil;
    }

    public double soldPerSecond() {
        return limit() / (double) Place.ORDINARY_WEIGHT / TURNOVER_SECONDS;
    }

    /** For a newcomer whose address is not known yet. */
    @Override
    public boolean requestRoom() {
        if (areSold()) larger().filter(_ -> isFull(CROWDED)).orElse(this).onWanted();
        makeRoom();
        return !isFull(FULL);
    }

    /** Whether the places that are left are kept for others. */
    public boolean areClosedTo(Address peer) {
        return isFull(OPEN_TO_ALL)
                && FairPool.isPlenty(group.heldBy(peer) / Place.ORDINARY_WEIGHT, group.size())
                && larger().isEmpty();
    }

    public void onStamp(Occupant stream, long stamp) {
        Notice notice = notices.get(stream);
        if (notice == null) return;
        if (stream.buysPlace(notice.nonce, stamp)) {
            renew(stream);
        } else {
            // At once, or a flood could raise the price after each notice and let it fall before the next.
            stream.sendNotice(notice.nonce);
        }
    }

    public void cancelNotice(Occupant stream) {
        Notice notice = notices.remove(stream);
        if (notice != null) notice.timer.cancel();
    }

    @Override
    void onWanted() {
        wantedUntil = timers.now() + GRACE_MILLIS;
        if (!review.isSet()) review.after(0);
    }

    @Override
    @Nullable
    Occupant nextToLose() {
        Occupant first = order.first();
        if (first != null && group.heldBy(first.peer()) > MOST_FOR_ONE_PEER * limit()) return first;
        Notice oldest = notices.isEmpty() ? null : notices.firstEntry().getValue();
        return oldest != null && oldest.hasRunOut() ? oldest.stream : null;
    }

    private void renew(Occupant stream) {
        cancelNotice(stream);
        stream.place().putLast();
    }

    private void review() {
        if (timers.now() >= wantedUntil || !areSold()) return;
        makeRoom();
        // Or a flood could end its streams before their notices run out, and take all places again for nothing.
        if (isFull(FULL)) soldUntil = timers.now() + 2 * GRACE_MILLIS;
        issueNotices();
        review.after(REVIEW_MILLIS);
    }

    private void issueNotices() {
        double perSecond = SessionManager.Acceptor.NOTICES_PER_SALE * soldPerSecond();
        double most = Math.min(notices.size() + perSecond, perSecond * GRACE_MILLIS / 1000);
        for (Occupant stream; notices.size() < most && (stream = order.first()) != null; ) {
            cancelNotice(stream);
            stream.place().leaveOrder();
            notices.put(stream, new Notice(stream));
        }
    }
}
