package org.hollowmere.lab.sim;

import java.time.Instant;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.lab.scenario.Line;
import org.hollowmere.lab.scenario.PlannedRouter;

/**
 * What a scenario leaves to the simulator.
 *
 * @param threads changes only how long the run takes
 * @param start the true time at which the run begins
 * @param unruly whether some applications acknowledge late or never, or close streams at random
 * @param unlisted whether the routers behind NAT are unlisted servers, as a router with no options is
 * @param traced whether the history has every datagram and notice
 */
public record Settings(
        int threads, boolean standInCrypto, Instant start, boolean unruly, boolean unlisted, boolean traced) {
    private static final Instant NOON = Instant.parse("2027-01-04T12:00:00Z");

    public Settings(int threads, boolean standInCrypto, Instant start, boolean unruly) {
        this(threads, standInCrypto, start, unruly, false, false);
    }

    public static Settings of(int threads, boolean standInCrypto) {
        return new Settings(threads, standInCrypto, NOON, false);
    }

    Settings withTrace(boolean on) {
        return new Settings(threads, standInCrypto, start, unruly, unlisted, on);
    }

    Line.Role roleOf(PlannedRouter router) {
        Line line = router.line();
        return unlisted && line.hasNat() && !line.sleeps() ? Line.Role.UNLISTED : line.role();
    }

    Crypto newCrypto() {
        return standInCrypto ? new StandInCrypto() : new SodiumCrypto();
    }
}
