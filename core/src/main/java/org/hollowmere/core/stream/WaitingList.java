package org.hollowmere.core.stream;

import java.util.Objects;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.time.Allowance;
import org.hollowmere.core.time.Expiring;
import org.hollowmere.core.tunnel.Tunnels.Means;

/**
 * Decides which new streams a destination takes on. Its share of a crowded network goes to whoever asks first, and to
 * conversations under way before that, so a peer could be refused for ever. One that is asked for again and again gets
 * a turn.
 */
final class WaitingList {
    private static final long WAIT_MILLIS = 16_000;
    /** A peer that nobody has asked for in this time loses its place. */
    private static final long PLACE_KEPT_MILLIS = 5_000;
    /** Beyond this, the peer that was asked for longest ago loses its place. */
    private static final int MOST_WAITING = 64;

    private static final double TURNS_PER_SECOND = 1.0 / 20;
    private static final int TURNS_SAVED = 3;
    private static final int TURNS_PER_FOLLOW_UP = 6;

    enum Verdict {
        ADMITTED,
        GIVEN_A_TURN,
        ASK_AGAIN,
        REFUSED
    }

    private final Surroundings around;
    private final Expiring<Address, Long> waitingSince;
    private final Expiring<Address, Boolean> restarted;
    private final Allowance turns;

    WaitingList(Surroundings around) {
        this.around = around;
        this.waitingSince = new Expiring<>(around.timers(), PLACE_KEPT_MILLIS, MOST_WAITING);
        this.restarted = new Expiring<>(around.timers(), PLACE_KEPT_MILLIS, MOST_WAITING);
        this.turns = new Allowance(around.timers(), TURNS_PER_SECOND, TURNS_SAVED);
    }

    Verdict ask(Address peer) {
        long since = Objects.requireNonNullElse(waitingSince.get(peer), around.now());
        boolean replaces = restarted.has(peer);
        restarted.remove(peer);
        waitingSince.remove(peer);
        Means means = replaces ? Means.ENOUGH : around.tunnels().means(true);
        if (means == Means.ENOUGH) return Verdict.ADMITTED;
        if (around.now() - since >= WAIT_MILLIS && turns.take()) return Verdict.GIVEN_A_TURN;
        waitingSince.put(peer, since);
        return means == Means.IN_DOUBT ? Verdict.ASK_AGAIN : Verdict.REFUSED;
    }

    /** A long conversation counts as many turns, or in a lasting overload turns would add up to a second allowance. */
    void onFollowUp() {
        if (around.tunnels().isRationed()) turns.spend(TURNS_PER_FOLLOW_UP);
    }

    /** The next stream to it only takes the place of one that was admitted already. */
    void onRestarted(Address peer) {
        restarted.put(peer, true);
    }
}
