package org.hollowmere.core.netdb.membership.self;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.netdb.membership.Reachability;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReachabilityCheckTest {
    private static final int PORT = 7470;
    private static final int NEW_PORT = 50_000;
    private static final int STRANGER = 99;
    private static final long TOKEN = 7;

    private final Timers timers = new Timers(0);

    @Test
    void aStrangersDialBackIsEnough() {
        ReachabilityCheck check = afterSendingToEleven(Reachability.BEHIND_NAT);
        check.onDialBack(peer(STRANGER, NEW_PORT), TOKEN);
        assertThat(check.verdict()).isEqualTo(Reachability.REACHABLE);
    }

    @ParameterizedTest
    @CsvSource({"12, REACHABLE", "500, UNKNOWN"})
    void aNeighboursCountsOnlyWhereStrangersAreFew(int knownSubnets, Reachability expected) {
        ReachabilityCheck check = afterSendingToEleven(Reachability.UNKNOWN);
        check.onDialBack(peer(1, NEW_PORT), TOKEN);
        check.judge(() -> knownSubnets);
        assertThat(check.verdict()).isEqualTo(expected);
    }

    @Test
    void noneCountsThatCameThroughAMappingOrLacksTheToken() {
        ReachabilityCheck check = afterSendingToEleven(Reachability.UNKNOWN);
        check.onDialBack(peer(1, PORT), TOKEN);
        check.onDialBack(peer(STRANGER, PORT), TOKEN + 1);
        check.judge(() -> 12);
        assertThat(check.verdict()).isEqualTo(Reachability.UNKNOWN);
    }

    @ParameterizedTest
    @CsvSource({"UNKNOWN, 0, UNKNOWN", "UNKNOWN, 5, BEHIND_NAT", "REACHABLE, 5, UNKNOWN", "REACHABLE, 9, BEHIND_NAT"})
    void silenceMeansNatOnlyIfTheRequestsWereAnswered(Reachability lastRun, int answers, Reachability expected) {
        ReachabilityCheck check = afterSendingToEleven(lastRun);
        for (int i = 0; i < answers; i++) check.onRequestAnswered();
        check.judge(() -> 12);
        assertThat(check.lastVerdict()).isEqualTo(lastRun);

        timers.advance(45_000);
        check.judge(() -> 12);
        assertThat(check.verdict()).isEqualTo(expected);
    }

    private ReachabilityCheck afterSendingToEleven(Reachability lastRun) {
        var check = new ReachabilityCheck(timers, Internet.PUBLIC, lastRun);
        for (int subnet = 1; subnet <= 11; subnet++) check.onSending(peer(subnet, PORT));
        check.onRequested(TOKEN);
        return check;
    }

    private static Endpoint peer(int subnet, int port) {
        return Endpoint.ipv4((0x2000 + subnet) << 16 | 1, port);
    }
}
