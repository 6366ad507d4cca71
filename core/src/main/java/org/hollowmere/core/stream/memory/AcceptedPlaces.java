package org.hollowmere.core.stream.memory;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.random.RandomGenerator;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;

/**
 * The places of the streams that peers opened. Addresses are free, and so is using a stream, so only proof of work can
 * tell a conversation from a flood. While the places are crowded, they are therefore sold.
 *
 * <p>The streams that paid longest ago get a notice, and may renew at the price of a new stream. Newcomers take the
 * places of those that have not. Notices go out faster than places are sold, so no flood can renew them all.
 */
public final class AcceptedPlaces extends StreamPlaces {
    /** Places are sold so slowly that replacing them all takes this long. */
    private static final double TURNOVER_SECONDS = 64;

    /** Allows for a lost notice or stamp, and some seconds of work. */
    private static final long GRACE_MILLIS = 10_000;

    private static final long REPEAT_MILLIS = 3_000;
    private static final long NOTICE_LIFETIME_MILLIS = 60_000;
    private static final long REVIEW_MILLIS = 1_000;
    private static final int NOTICES_PER_SALE = 2;

    /** A peer that holds more of the places than this gets no notice. */
    private static final double MOST_FOR_ONE_PEER = 1 / 16.0;

    private final Timers timers;
    private final RandomGenerator random;
    private final Timer review;
    private final Timer makingRoom;
    private final LinkedHashMap<Occupant, Notice> notices = new LinkedHashMap<>(2);
    private long wantedUntil = Long.MIN_VALUE;
    private long soldUntil = Long.MIN_VALUE;

    private static final class Notice {
        final long nonce;
        final long issuedAt;
        long repeatAt;

        Notice(long nonce, long issuedAt) {
            this.nonce = nonce;
            this.issuedAt = issuedAt;
            this.repeatAt = issuedAt;
        }
    }

    public AcceptedPlaces(Timers timers, RandomGenerator random, StreamMemory memory) {
        super(timers, memory.open, memory.overdrafts, stream -> stream.abort(Reason.PEER_FULL));
        this.timers = timers;
        this.random = random;
        this.review = timers.timer(this::review);
        this.makingRoom = timers.timer(this::makeRoom);
    }

    @Override
    public boolean areSold() {
        return isCrowded() || timers.now() < soldUntil;
    }

    @Override
    void onOverdrawn() {
        if (areSold() && !review.isSet()) review.after(0);
    }

    public double soldPerSecond() {
        return limit() / (double) Place.ORDINARY_WEIGHT / TURNOVER_SECONDS;
    }

    @Override
    public boolean requestRoom() {
        if (areSold() && !(isCrowded() && askLargerGroup())) onWanted();
        return !isFull(FULL);
    }

    @Override
    void onWanted() {
        wantedUntil = timers.now() + GRACE_MILLIS;
        if (!review.isSet()) review.after(0);
    }

    public void onAccepted() {
        if (isFull(FULL)) makingRoom.after(0);
    }

    public void onStamp(Occupant stream, long stamp) {
        Notice notice = notices.get(stream);
        if (notice == null) return;
        if (stream.buysPlace(notice.nonce, stamp)) {
            onPaid(stream);
        } else {
            // At once, or a flood could raise the price after each notice and let it fall before the next.
            stream.sendNotice(notice.nonce);
        }
    }

    public void onPaid(Occupant stream) {
        notices.remove(stream);
        // Or a few payments would buy up the room for growth, which could then not be taken back.
        if (isFull(FULL)) stream.shrink();
        stream.place().onPaid();
    }

    public void onEnded(Occupant stream) {
        notices.remove(stream);
    }

    /** Growth that cannot be taken back may end streams whose notice has not run out. Those that grew most go first. */
    @Override
    List<Occupant> inOrderOfEviction(List<Occupant> ranked) {
        var ordered = new ArrayList<>(ranked.stream().filter(this::mayLose).toList());
        ranked.stream()
                .filter(stream -> !mayLose(stream))
                .sorted(Comparator.comparingLong(stream -> -stream.place().overdraft()))
                .forEach(ordered::add);
        return ordered;
    }

    private void review() {
        makeRoom();
        notices.values().removeIf(notice -> timers.now() >= notice.issuedAt + NOTICE_LIFETIME_MILLIS);
        boolean wanted = timers.now() < wantedUntil;
        if (areSold()) issueNotices(wanted);
        notices.forEach((stream, notice) -> {
            if (timers.now() < notice.repeatAt || timers.now() > notice.issuedAt + GRACE_MILLIS) return;
            notice.repeatAt = timers.now() + REPEAT_MILLIS;
            stream.sendNotice(notice.nonce);
        });
        if (areSold() || !notices.isEmpty()) review.after(REVIEW_MILLIS);
    }

    /** Streams that have grown pay at once, and the others only if their places are wanted. */
    private void issueNotices(boolean wanted) {
        double perSecond = NOTICES_PER_SALE * soldPerSecond();
        double window = perSecond * GRACE_MILLIS / 1000;
        for (Occupant stream : inOrderOfEviction(ranked())) {
            if (window <= 0 || perSecond <= 0) return;
            // A light stream frees only part of a place, and a heavy one is renewed by one sale.
            double places = Math.min(1, stream.place().weight() / (double) Place.ORDINARY_WEIGHT);
            window -= places;
            if (notices.containsKey(stream) || holdsTooMuch(stream)) continue;
            if (!wanted && stream.place().overdraft() == 0) continue;
            notices.put(stream, new Notice(random.nextLong(), timers.now()));
            perSecond -= places;
        }
    }

    private void makeRoom() {
        if (!isFull(FULL)) return;
        for (Occupant stream : ranked()) {
            if (!isFull(AFTER_EVICTION)) return;
            if (mayLose(stream)) stream.abort(Reason.PEER_FULL);
        }
        // Or a flood could end its streams before their notices run out, and take all places again for nothing.
        if (isFull(FULL) && timers.now() < wantedUntil) soldUntil = timers.now() + 2 * GRACE_MILLIS;
    }

    private boolean mayLose(Occupant stream) {
        Notice notice = notices.get(stream);
        return holdsTooMuch(stream) || (notice != null && timers.now() >= notice.issuedAt + GRACE_MILLIS);
    }

    private boolean holdsTooMuch(Occupant stream) {
        return heldBy(stream.peer()) > MOST_FOR_ONE_PEER * limit();
    }
}
