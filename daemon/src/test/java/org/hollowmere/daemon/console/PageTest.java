package org.hollowmere.daemon.console;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.store.protocol.Standing.State.SERVING;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.hollowmere.core.netdb.membership.Awaited;
import org.hollowmere.core.netdb.membership.NetworkSize;
import org.hollowmere.core.netdb.membership.Reachability;
import org.hollowmere.core.router.RouterStatus;
import org.hollowmere.daemon.api.ErrorHints;
import org.hollowmere.daemon.health.HostHealth;
import org.hollowmere.daemon.health.Hosted;
import org.hollowmere.daemon.traffic.MonthlyCap;
import org.hollowmere.daemon.traffic.Totals;
import org.hollowmere.daemon.traffic.Traffic;
import org.junit.jupiter.api.Test;

class PageTest {
    private static final long MINUTE = 60_000;
    private static final RouterStatus HEALTHY = status(true, Reachability.REACHABLE, 0);

    @Test
    void aWrongClockIsReportedWithHowToSetIt() {
        assertThat(after(status(true, Reachability.REACHABLE, -10 * MINUTE), Map.of()))
                .contains("needs attention", "clock is 10 min slow", "<code>timedatectl set-ntp true</code>");
    }

    @Test
    void natIsExplainedButIsNotAProblem() {
        assertThat(after(status(true, Reachability.BEHIND_NAT, 0), Map.of()))
                .contains("is healthy", "Not reachable by others", "forward it");
    }

    @Test
    void notJoiningIsTroubleOnlyAfterAWhile() {
        RouterStatus isolated = status(false, Reachability.UNKNOWN, 0);
        assertThat(render(
                        new SampleHistory(List.of(new Sample(0, isolated, Map.of(), Hosted.NOTHING, Traffic.NONE))), 0))
                .contains("is starting");
        assertThat(after(isolated, Map.of())).contains("has a problem", "get newer contact cards");
    }

    @Test
    void aNetworkThatIsTooSmallIsNamedWithWhatItLacks() {
        assertThat(after(joining(new NetworkSize(5, 5)), Map.of())).contains("too small", "needs 6 routers", "has 5");
        assertThat(after(joining(new NetworkSize(70, 1)), Map.of())).contains("too small", "needs 3 floodfills");
        assertThat(after(joining(new NetworkSize(70, 6)), Map.of())).doesNotContain("too small", "needs 6", "Only");
    }

    /** It goes on dialling, so it has links, and counts all relays but itself as dead. */
    @Test
    void aDeadLineIsNotBlamedOnTheNetworksSize() {
        assertThat(after(joining(new NetworkSize(1, 1), MINUTE), Map.of()))
                .contains("has a problem", "heard for 60 s", "connection")
                .doesNotContain("too small", "Reachable by others");
    }

    @Test
    void anUnlistedRouterThatHearsNobodySaysWhomItDoesNotTry() {
        var size = new NetworkSize(1, 1);

        assertThat(after(joining(size, MINUTE, false), Map.of())).contains("For up to ten minutes");
        assertThat(after(joining(size, MINUTE, true), Map.of())).doesNotContain("For up to ten minutes");
    }

    @Test
    void refusalsAreExplainedByTheirCommonestReason() {
        assertThat(after(
                        HEALTHY,
                        Map.of("builds_refused", 30L, "builds_refused_bandwidth", 29L, "builds_refused_cpu", 1L)))
                .contains("refused 30", "raise <code>--up-kbit");
        assertThat(after(HEALTHY, Map.of("builds_refused", 30L, "builds_refused_cpu", 30L)))
                .contains("CPU is overloaded");
        assertThat(after(HEALTHY, Map.of("builds_refused", 30L, "builds_accepted", 900L)))
                .doesNotContain("It has refused");
    }

    @Test
    void aHostThatCannotTakeMailIsAProblemOfItsRouter() {
        for (HostHealth.Kind kind : HostHealth.Kind.values()) {
            assertThat(with(new HostHealth(kind, SERVING, false, 4, List.of()))).contains("is healthy", "4% of");
            assertThat(with(new HostHealth(kind, SERVING, false, 80, List.of("It is nearly full."))))
                    .contains("needs attention", "It is nearly full.");
            assertThat(with(new HostHealth(kind, SERVING, true, 4, List.of("The group is closed."))))
                    .contains("has a problem", kind.word() + " host cannot take mail", "The group is closed.");
        }
    }

    @Test
    void aLineThatIsTooSlowForRestartsIsNamedHereAndInStatus() {
        RouterStatus slow = status(true, Reachability.REACHABLE, 0, 6_200);

        assertThat(after(slow, Map.of())).contains("The line is very slow", "over 45 s");
        assertThat(ErrorHints.on(slow)).containsExactly(ErrorHints.SLOW_LINE);
        assertThat(ErrorHints.on(status(true, Reachability.REACHABLE, 0, 4_200)))
                .isEmpty();
    }

    @Test
    void aStuckRouterIsNotShownAsHealthy() {
        assertThat(render(
                        new SampleHistory(List.of(new Sample(0, HEALTHY, Map.of(), Hosted.NOTHING, Traffic.NONE))),
                        MINUTE))
                .contains("has a problem", "stopped responding");
    }

    @Test
    void aChartShowsTheRateAndTheHistoryIsBounded() {
        var history = new SampleHistory(List.of(new Sample(0, HEALTHY, Map.of(), Hosted.NOTHING, Traffic.NONE)));
        for (long i = 1; i < 2 * SampleHistory.MAX_SAMPLES; i++) {
            history = history.plus(
                    new Sample(i * 5_000, HEALTHY, Map.of("bytes_sent", i * 250_000), Hosted.NOTHING, Traffic.NONE));
        }
        assertThat(history.samples()).hasSize(SampleHistory.MAX_SAMPLES);
        assertThat(render(history, history.latest().at()))
                .contains("<dd>400</dd>", ">400</text>", "30 min ago", "440.0,10.0 '/>");
    }

    @Test
    void aSpentCapIsShownWithTheTotalsAndTheDayOnWhichItEnds() {
        long at = Instant.parse("2027-03-02T00:00:00Z").toEpochMilli();
        var traffic = new Traffic(
                new Totals(at, 26_000_000_000L, 25_000_000_000L, 600_000_000_000L, 600_000_000_000L),
                new MonthlyCap(50_000_000_000L, 15));
        assertThat(render(new SampleHistory(List.of(new Sample(0, HEALTHY, Map.of(), Hosted.NOTHING, traffic))), 0))
                .contains("<dd>51.0 GB</dd>", "of 50.0 GB", "since 2027-02-15", "1.20 TB in all", "until 2027-03-15");
    }

    private static String with(HostHealth host) {
        var sample = new Sample(0, HEALTHY, Map.of(), new Hosted(0, 0, List.of(host)), Traffic.NONE);
        return render(new SampleHistory(List.of(sample)), 0);
    }

    private static String after(RouterStatus status, Map<String, Long> counters) {
        var start = new Sample(0, status, Map.of(), Hosted.NOTHING, Traffic.NONE);
        return render(
                new SampleHistory(List.of(start, new Sample(MINUTE, status, counters, Hosted.NOTHING, Traffic.NONE))),
                MINUTE);
    }

    private static String render(SampleHistory history, long now) {
        return new Page(false, 0).render(history, now);
    }

    private static RouterStatus joining(NetworkSize size) {
        return joining(size, 0);
    }

    private static RouterStatus joining(NetworkSize size, long silentMillis) {
        return joining(size, silentMillis, true);
    }

    private static RouterStatus joining(NetworkSize size, long silentMillis, boolean listed) {
        return new RouterStatus(
                size.isTooSmall() ? Awaited.RELAYS : Awaited.RELAY_LISTS,
                listed,
                Reachability.REACHABLE,
                false,
                true,
                0,
                size.relays(),
                size.floodfills(),
                size,
                4,
                silentMillis,
                false,
                0,
                8000,
                0,
                0,
                0,
                List.of(),
                Map.of());
    }

    private static RouterStatus status(boolean ready, Reachability reachability, long clockError) {
        return status(ready, reachability, clockError, 0);
    }

    private static RouterStatus status(boolean ready, Reachability reachability, long clockError, long slowLineMillis) {
        int known = ready ? 20 : 0;
        return new RouterStatus(
                ready ? null : Awaited.PEERS,
                true,
                reachability,
                false,
                ready,
                clockError,
                known,
                known,
                ready ? new NetworkSize(known, known) : null,
                known,
                0,
                false,
                slowLineMillis,
                8000,
                0,
                0,
                0,
                List.of(),
                Map.of());
    }
}
