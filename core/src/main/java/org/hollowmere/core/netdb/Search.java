package org.hollowmere.core.netdb;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.tunnel.Essentials;
import org.hollowmere.core.tunnel.Exposure;
import org.hollowmere.core.tunnel.Label;
import org.jspecify.annotations.Nullable;

/** One lookup: it asks a few floodfills at once, and walks outward from the key past those that are silent or say no. */
final class Search {
    private static final long GIVE_UP_MILLIS = 9_000;
    private static final int AT_ONCE = 2;
    /** When nobody could be asked. */
    private static final long RETRY_MILLIS = 450;
    /** In a smaller network even the hottest key's homes carry less than four times their share. */
    private static final int FRONTS_FROM = 48;
    /**
     * A key's fronts are the floodfills whose places start with its first bit, so they carry at most twice the mean. From
     * this many floodfills on it is two bits: no key draws most lookups there, and every front is work for the homes.
     */
    private static final int FEWER_FRONTS_FROM = 512;

    private static final int ROUNDS_THROUGH_FRONTS = 2;
    private static final long WAIT_FOR_THE_SILENT_MILLIS = 3_000;

    enum Use {
        ENOUGH,
        WAIT_FOR_NEWER,
        USELESS
    }

    interface Listener {
        Use onRecord(LeaseRecord record, boolean othersAwaited);

        void onLateRecord(LeaseRecord record);

        /** Whether someone who knows nothing of the address is waiting. */
        boolean isFirstContact();

        /** Asks it to make do with what it has heard; true if it could. */
        boolean settle();

        /** Asks it to fail on the word of fronts alone; true if it could, because their "not found" is no news. */
        boolean settleForNothing();

        void onFailed(Lookups.Failure failure);
    }

    private record Ask(Errands.Way way, RouterCard floodfill) {}

    private final Essentials essentials;
    private final FloodfillTable table;
    private final Errands errands;
    private final BlindedKey key;
    private final Listener listener;
    private final Canvass canvass;
    private final List<Ask> unanswered = new ArrayList<>(AT_ONCE);
    private final Exposure exposure = new Exposure();
    private final List<List<Denial>> handedOn = new ArrayList<>(0);
    private final Timer timer;
    private final long startedAt;
    private int asks;
    /** Asks that race the first through the same, quickest tunnels: one through slower tunnels seldom wins. */
    private int rivals;

    private int rounds;
    private int misses;
    private boolean over;

    Search(Essentials essentials, FloodfillTable table, Errands errands, BlindedKey key, Listener listener) {
        this.essentials = essentials;
        this.table = table;
        this.errands = errands;
        this.key = key;
        this.listener = listener;
        this.startedAt = essentials.now();
        this.timer = essentials.timers().timer(this::round);
        this.canvass = new Canvass(
                errands.nearest(table, key.revealPrefix(), Canvass.FARTHEST), essentials.random(), errands::wasSilent);
    }

    void round() {
        long age = essentials.now() - startedAt;
        if (listener.settle()) stop();
        else if (age >= WAIT_FOR_THE_SILENT_MILLIS && canvass.isDeniedByAllWhoAnswer(this::isReachable))
            fail(canvass.denial());
        else if (age >= GIVE_UP_MILLIS) giveUp();
        else askAgain();
    }

    void onUnreachable(long floodfill) {
        if (unanswered.removeIf(ask -> ask.floodfill.id().revealPrefix() == floodfill) && unanswered.isEmpty()) {
            timer.noLaterThan(essentials.now() + RETRY_MILLIS / 4);
        }
    }

    void stop() {
        over = true;
        timer.cancel();
    }

    private void askAgain() {
        for (Ask ask : unanswered) {
            if (rounds > 1) ask.way.suspect();
            errands.onSilent(ask.floodfill.id().revealPrefix());
        }
        unanswered.clear();
        boolean crowded = errands.isCrowded();
        int count = crowded ? 1 : AT_ONCE + Math.min(rounds / 2, 2);
        if (asks == 0 && !crowded && errands.hasFailedRecently() && hasFronts() && listener.isFirstContact()) {
            rivals = 1;
            count += rivals;
        }
        long timeout = 0;
        for (int i = 0; i < count && (rounds == 0 ? errands.mayAsk() : errands.mayRetry()); i++) {
            // In a storm many lookups of a hot key come this far, so even now only every other ask goes to a home.
            boolean throughFront = hasFronts() && (rounds < ROUNDS_THROUGH_FRONTS || i % 2 == 1);
            timeout = Math.max(timeout, ask(throughFront, true));
        }
        if (timeout > 0) rounds++;
        timer.after(timeout > 0 ? timeout : RETRY_MILLIS);
    }

    /** Says how long to wait for the reply, or 0 if nobody could be asked. */
    private long ask(boolean throughFront, boolean mayRepeat) {
        int turn = Math.max(0, asks - rivals);
        RouterCard home = canvass.next(this::isReachable, throughFront, mayRepeat);
        if (home == null) return 0;
        RouterCard front = throughFront
                ? table.anyNear(key.revealPrefix(), table.size() < FEWER_FRONTS_FROM ? 1 : 2, essentials.random())
                : null;
        if (front == null || errands.way(exposure, turn, front, home) == null) front = home;
        Errands.Way way = Objects.requireNonNull(errands.way(exposure, turn, front, home));
        asks++;
        boolean direct = front.equals(home);
        if (direct) canvass.onAsked(home);
        var ask = new Ask(way, front);
        unanswered.add(ask);
        ReturnAddress replyTo = errands.awaitReply(way, reply -> onReply(ask, direct ? home : null, reply));
        var label = new Label(Label.Purpose.LOOKUP, this, List.of(0L), home.contact());
        errands.send(way, front, new Request.Lookup(key, table.place(home), replyTo), label);
        return way.expectedMillis() + errands.marginMillis(way);
    }

    /** {@code home} is null if a front was asked: its "not found" may not be the home's, so it does not count. */
    private void onReply(Ask ask, @Nullable RouterCard home, Reply reply) {
        errands.onHeard(ask.floodfill);
        LeaseRecord record = reply instanceof Reply.Found(LeaseRecord found)
                        && found.proof().key().equals(key)
                ? found
                : null;
        if (over) {
            if (record != null) listener.onLateRecord(record);
            return;
        }
        unanswered.remove(ask);
        if (record != null) {
            Use use = listener.onRecord(record, !unanswered.isEmpty());
            if (use == Use.ENOUGH) stop();
            if (use != Use.USELESS) return;
        } else if (reply == Reply.Word.NOT_FOUND || reply == Reply.Word.LAPSED) {
            if (home != null) canvass.onDenied(home, reply == Reply.Word.LAPSED);
            if (hasFronts()) canvass.onHearsay(ask.floodfill);
        } else if (reply instanceof Reply.Denied(List<Denial> denials)) {
            canvass.onHearsay(ask.floodfill);
            handedOn.add(denials);
        }
        misses++;
        if (canvass.isDeniedByEnough()) fail(canvass.denial());
        else if (canvass.isDeniedByFronts() && listener.settleForNothing()) stop();
        else if (canvass.isDeniedByFronts() && hasEnoughSignedDenials()) fail(canvass.denial());
        else if (home != null || unanswered.isEmpty()) askOthersAtOnce();
    }

    /** Too few prove nothing and count for nothing: they may be old, and those homes can still be asked. */
    private boolean hasEnoughSignedDenials() {
        while (!handedOn.isEmpty()) {
            var valid = new LinkedHashMap<RouterCard, Boolean>();
            for (Denial denial : handedOn.removeLast()) {
                RouterCard home = table.at(denial.place());
                if (home != null
                        && canvass.isAmongNearest(home)
                        && denial.isValid(home, key, essentials.time().now(), essentials.crypto()))
                    valid.put(home, denial.lapsed());
            }
            if (valid.size() < Canvass.DENIALS_NEEDED) continue;
            valid.forEach(canvass::onDenied);
            return true;
        }
        return false;
    }

    /** Only those not yet asked: floodfills that are all unsure must not be asked in a tight loop. */
    private void askOthersAtOnce() {
        // One that has nothing is soon explained; only a second makes it likely that nobody has.
        int wanted = misses > 1 ? Canvass.DENIALS_NEEDED : canvass.denials() + AT_ONCE;
        while (canvass.denials() + unanswered.size() < wanted && errands.mayRetry()) {
            if (ask(false, false) == 0) return;
        }
    }

    private boolean isReachable(RouterCard floodfill) {
        return errands.way(exposure, 0, floodfill) != null;
    }

    private boolean hasFronts() {
        return table.size() >= FRONTS_FROM;
    }

    private void giveUp() {
        fail(asks == 0 ? Lookups.Failure.NOT_READY : Lookups.Failure.TIMEOUT);
    }

    private void fail(Lookups.Failure failure) {
        stop();
        listener.onFailed(failure);
    }
}
