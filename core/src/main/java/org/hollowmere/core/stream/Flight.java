package org.hollowmere.core.stream;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.hollowmere.core.stream.Outbox.Slice;
import org.hollowmere.core.time.Timers;

/**
 * The parcels that a stream has sent and not heard of. Every try has its own counter, so an acknowledgement says
 * exactly which route worked and how long it took, even when it comes after the parcel was given up.
 */
final class Flight {
    private static final long FIRST_PATIENCE_MILLIS = 1_500;
    private static final long MAX_PATIENCE_MILLIS = 5_000;
    private static final long MAX_IDLE_PATIENCE_MILLIS = 30_000;
    /** In an overloaded network a late parcel is far likelier to be in a queue than lost. */
    private static final long OVERLOAD_SLACK_MILLIS = 1_000;

    private static final long REMEMBER_MILLIS = 20_000;
    private static final int MAX_REMEMBERED = 4096;

    /** An answer older than this should have reached a peer that is asking again. */
    private static final long CROSSING_MILLIS = 250;

    /** Silent tries after which the stream only probes, instead of blaming the route and sending all again. */
    private static final int PROBING_SILENCE = 2;

    private static final int PROBING_PARCELS = 2;
    private static final long MAX_LOCAL_WAIT_MILLIS = 15_000;

    private static final class Sent {
        final int counter;
        final Route route;
        final long at;
        final int round;
        final List<Slice> slices;
        boolean awaited;
        boolean judged;

        Sent(int counter, Route route, long at, int round, List<Slice> slices, boolean awaited) {
            this.counter = counter;
            this.route = route;
            this.at = at;
            this.round = round;
            this.slices = slices;
            this.awaited = awaited;
        }
    }

    private final Surroundings around;
    private final Dispatcher dispatcher;
    private final Outbox outbox;
    private final Routes routes;
    private final RoundTrip roundTrip = new RoundTrip();
    private final ArrayList<Sent> sent = new ArrayList<>(2);
    private int awaited;
    private int silence;
    private int round;
    private long checkAt = Timers.NEVER;
    private long peerFullAt = Long.MIN_VALUE;

    Flight(Surroundings around, Dispatcher dispatcher, Outbox outbox, Routes routes) {
        this.around = around;
        this.dispatcher = dispatcher;
        this.outbox = outbox;
        this.routes = routes;
    }

    boolean isAwaiting() {
        return awaited > 0;
    }

    int awaited() {
        return awaited;
    }

    /** How many tries in a row have gone unanswered. */
    int silence() {
        return silence;
    }

    long checkAt() {
        return checkAt;
    }

    /** Whether the peer has lately turned pieces away, and taken none since. */
    boolean isPeerFull() {
        return around.now() < peerFullAt + 2 * patience();
    }

    boolean allowsData() {
        if (awaited < PROBING_PARCELS) return true;
        return !isPeerFull() && silence < (dispatcher.isCongested() ? 1 : PROBING_SILENCE);
    }

    long patience() {
        if (roundTrip.millis() > 0) return roundTrip.patience();
        // Another stream's round trip may have been many seconds in queues that are not on our way, or are gone.
        return Math.clamp(dispatcher.roundTrips().patience(), FIRST_PATIENCE_MILLIS, MAX_PATIENCE_MILLIS);
    }

    void add(int counter, Route route, List<Slice> slices, boolean wantsAnswer) {
        if (sent.size() - awaited >= MAX_REMEMBERED) sent.removeIf(old -> !old.awaited);
        var parcel = new Sent(counter, route, around.now(), round, slices, wantsAnswer);
        sent.add(parcel);
        slices.forEach(outbox::onSent);
        if (!wantsAnswer) return;
        awaited++;
        route.inFlight++;
        checkAt = Math.min(checkAt, lostAt(parcel));
    }

    /** Takes in an acknowledgement, and says whether it answered anything that was asked. */
    boolean onAck(Ack ack, boolean peerAsksAgain) {
        long now = around.now();
        boolean answered = ack.full();
        if (ack.full()) peerFullAt = now;
        for (Sent parcel : sent) {
            if (!ack.covers(parcel.counter)) continue;
            if (parcel.counter == ack.latest() && ack.delayMillis() < Ack.MAX_DELAY) measure(parcel, ack);
            answered |= parcel.awaited || parcel.slices.stream().anyMatch(Slice::isNeeded);
            if (!parcel.slices.isEmpty() && parcel.at >= peerFullAt) peerFullAt = Long.MIN_VALUE;
            parcel.route.onArrived(parcel.counter, now);
            parcel.slices.forEach(outbox::onArrived);
            routes.onWorked(parcel.route);
            if (parcel.awaited) parcel.route.window.onArrived(parcel.route.inFlight);
        }
        if (answered) silence = 0;
        long overdue = now - (peerAsksAgain ? CROSSING_MILLIS : patience());
        checkAt = Timers.NEVER;
        for (Sent parcel : sent) {
            if (ack.covers(parcel.counter)
                    || (answered && parcel.slices.stream().noneMatch(Slice::isNeeded))) {
                stopAwaiting(parcel);
            } else if (parcel.awaited) {
                checkAt = Math.min(checkAt, lostAt(parcel));
            }
            if (!parcel.awaited && parcel.at < overdue && ack.reaches(parcel.counter)) judge(parcel);
        }
        sent.removeIf(parcel -> ack.covers(parcel.counter) || (!parcel.awaited && now - parcel.at > REMEMBER_MILLIS));
        return answered;
    }

    /** Gives up on what is overdue, and says whether a whole route went silent. */
    boolean expire() {
        long now = around.now();
        if (now < checkAt) return false;
        boolean anySilent = false;
        for (Sent parcel : sent) {
            if (!parcel.awaited || now < lostAt(parcel)) continue;
            Route route = parcel.route;
            if (isPeerFull()) {
                lose(parcel);
            } else if (parcel.at <= route.lastBusy) {
                route.strike(
                        now); // No cause for suspicion, but the bounce may be an invention of this tunnel's far end.
                lose(parcel);
            } else if (route.highestArrived > parcel.counter) {
                route.window.onLoss(parcel.at, now);
                lose(parcel);
            } else if (dispatcher.isStarved() && now - parcel.at < MAX_LOCAL_WAIT_MILLIS && !route.tunnel.hasRoom()) {
                route.lastStirred = now; // The parcel may not even have left.
            } else {
                if (silence > 0 || dispatcher.isCongested()) route.window.onLoss(parcel.at, now);
                anySilent = true;
                routes.onSilent(route);
                giveUpOn(route::equals);
                if (parcel.round == round) {
                    round++;
                    silence++;
                }
            }
        }
        checkAt = Timers.NEVER;
        for (Sent parcel : sent) if (parcel.awaited) checkAt = Math.min(checkAt, lostAt(parcel));
        sent.removeIf(parcel -> !parcel.awaited && now - parcel.at > REMEMBER_MILLIS);
        return anySilent;
    }

    /** Gives up at once on everything that went by certain routes, and says whether there was any. */
    boolean giveUpOn(Predicate<Route> dead) {
        int before = awaited;
        for (Sent parcel : sent) if (parcel.awaited && dead.test(parcel.route)) lose(parcel);
        return awaited < before;
    }

    /** A busy gateway turned one parcel away. If it was ours, the last one sent is the likeliest. */
    void onBusy(Route route, boolean ours) {
        route.lastBusy = around.now();
        for (Sent parcel : sent.reversed()) {
            if (!parcel.awaited || !parcel.route.equals(route)) continue;
            route.window.onBusy(parcel.at, route.inFlight, around.now());
            if (ours) lose(parcel);
            return;
        }
    }

    /** Whether the last thing sent on a route was an answer, which nothing would ever resend. */
    boolean lastWasAnswer(Route route) {
        for (Sent parcel : sent.reversed()) if (parcel.route.equals(route)) return parcel.slices.isEmpty();
        return false;
    }

    void clear() {
        sent.forEach(this::stopAwaiting);
        sent.clear();
    }

    private void measure(Sent parcel, Ack ack) {
        int millis = Math.clamp(around.now() - parcel.at - ack.delayMillis(), 1, (int) REMEMBER_MILLIS);
        roundTrip.add(millis);
        dispatcher.roundTrips().add(millis);
        parcel.route.roundTrip = millis;
        parcel.route.window.onRoundTrip(millis);
    }

    /** A twin or an answer that nobody waited for still tells, by being missed, that its route may be dead. */
    private void judge(Sent parcel) {
        if (!parcel.judged && parcel.route.highestArrived < parcel.counter) routes.onSilent(parcel.route);
        parcel.judged = true;
    }

    private long lostAt(Sent parcel) {
        Route route = parcel.route;
        long patience = Math.max(patience(), RoundTrip.patienceFor(route.roundTrip));
        if (route.highestArrived > parcel.counter) return parcel.at + patience;
        if (route.roundTrip == 0 && roundTrip.millis() > 0) patience += patience / 4;
        if (around.tunnels().isRationed()) patience += OVERLOAD_SLACK_MILLIS;
        long most = Math.max(patience, outbox.isEmpty() ? MAX_IDLE_PATIENCE_MILLIS : MAX_PATIENCE_MILLIS);
        for (int tries = dispatcher.isCongested() ? 0 : 1; tries < silence && patience < most; tries++) {
            patience += patience / 2;
        }
        // While earlier parcels keep moving, this one is most likely in a queue behind them.
        return Math.max(parcel.at + Math.min(patience, most), route.lastStirred + patience() / 2);
    }

    private void lose(Sent parcel) {
        stopAwaiting(parcel);
        parcel.judged = true;
        parcel.slices.forEach(outbox::onLost);
    }

    private void stopAwaiting(Sent parcel) {
        if (!parcel.awaited) return;
        parcel.awaited = false;
        parcel.route.inFlight--;
        if (--awaited == 0) checkAt = Timers.NEVER;
    }
}
