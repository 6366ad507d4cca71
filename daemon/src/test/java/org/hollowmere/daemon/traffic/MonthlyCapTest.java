package org.hollowmere.daemon.traffic;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MonthlyCapTest {
    private static final long TERABYTE = 1_000_000_000_000L;
    private static final long STEP = 5_000;
    private static final long DAY = 86_400_000;
    private static final long START = Instant.parse("2027-04-10T00:00:00Z").toEpochMilli();
    private static final long END = START + 30 * DAY;
    private static final double EVEN_KBIT = 8.0 * TERABYTE / 2 / (END - START);

    private Traffic traffic = new Traffic(Totals.none(START), new MonthlyCap(TERABYTE, 10));

    @ParameterizedTest
    @ValueSource(ints = {0, 20})
    void endlessDemandUsesNearlyAllOfTheCapAndNeverStopsTheRelay(int idleDays) {
        int slowest = Integer.MAX_VALUE;
        for (long now = START + idleDays * DAY; now < END; now += STEP) {
            traffic = traffic.movedTo(now);
            slowest = Math.min(slowest, traffic.allowedKbit());
            long bytes = traffic.allowedKbit() * STEP / 8;
            traffic = traffic.plus(bytes, bytes);
        }
        assertThat(traffic.totals().month()).isBetween(TERABYTE / 100 * 98, TERABYTE);
        assertThat((double) slowest).isGreaterThan(0.9 * EVEN_KBIT);
    }

    @Test
    void aRelayThatIsUnderBudgetIsFarFasterThanTheEvenRateButSavingsMakeItNoFaster() {
        int atFirst = traffic.allowedKbit();
        assertThat((double) atFirst).isGreaterThan(20 * EVEN_KBIT);
        assertThat(traffic.movedTo(END - 1).allowedKbit()).isEqualTo(atFirst);
    }

    @Test
    void aSpentCapReturnsWithTheNextMonthAndNotWithAClockThatGoesBack() {
        Traffic spent = traffic.plus(TERABYTE, 7).movedTo(END - 1);
        assertThat(spent.allowedKbit()).isZero();
        assertThat(spent.movedTo(START - 40 * DAY).allowedKbit()).isZero();
        assertThat(spent.movedTo(END).allowedKbit()).isPositive();
        assertThat(spent.movedTo(END).totals()).isEqualTo(new Totals(END, 0, 0, TERABYTE, 7));
    }

    @Test
    void norWithOneThatStepsBackOverTheMonthsStartAndReturns() {
        Traffic spent = traffic.plus(TERABYTE, 0).movedTo(START + STEP);
        assertThat(spent.movedTo(START - STEP).movedTo(START + STEP).allowedKbit())
                .isZero();
    }
}
