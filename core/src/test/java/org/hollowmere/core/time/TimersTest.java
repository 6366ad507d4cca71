package org.hollowmere.core.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;

class TimersTest {
    private final Timers timers = new Timers(0);

    @Test
    void aClosedScopesTimersEndForGoodAndOthersGoOn() {
        Timers scope = timers.newScope();
        var rung = new ArrayList<String>();
        Timer inScope = scope.after(10, () -> rung.add("set before"));
        timers.after(20, () -> rung.add("the router's"));
        timers.newScope().after(30, () -> rung.add("another scope's"));
        scope.after(40, () -> rung.add("set before"));

        scope.close();
        inScope.after(5);
        scope.after(5, () -> rung.add("set afterwards"));

        assertThat(inScope.isSet()).isFalse();
        assertThat(timers.nextDeadline()).isEqualTo(20);
        timers.advance(100);
        assertThat(timers.run()).isEqualTo(Timers.NEVER);
        assertThat(scope.now()).isEqualTo(100);
        assertThat(rung).containsExactly("the router's", "another scope's");
    }

    @Test
    void alarmsThatAreMovedAndCancelledAtRandomRingExactlyWhenDue() {
        var random = new SplittableRandom(Seeds.of(1));
        long[] due = new long[100];
        Arrays.fill(due, Timers.NEVER);
        List<Timer> alarms = new ArrayList<>();
        for (int i = 0; i < due.length; i++) {
            int index = i;
            alarms.add(timers.timer(() -> {
                assertThat(due[index]).isEqualTo(timers.now());
                due[index] = Timers.NEVER;
            }));
        }
        for (long now = 0; now < 20_000; now++) {
            timers.advance(now);
            int index = random.nextInt(due.length);
            long deadline = now + random.nextInt(300);
            switch (random.nextInt(4)) {
                case 0 -> {
                    alarms.get(index).cancel();
                    due[index] = Timers.NEVER;
                }
                case 1 -> {
                    alarms.get(index).noLaterThan(deadline);
                    due[index] = Math.min(due[index], deadline);
                }
                default -> {
                    alarms.get(index).at(deadline);
                    due[index] = deadline;
                }
            }
            assertThat(timers.run())
                    .isEqualTo(Arrays.stream(due).min().orElseThrow())
                    .isGreaterThan(now);
            assertThat(alarms.get(index).isSet()).isEqualTo(due[index] != Timers.NEVER);
        }
    }

    @Test
    void deferredWorkRunsInOrderAfterTheAlarmsOfItsTurn() {
        List<String> order = new ArrayList<>();
        timers.defer(() -> {
            order.add("first");
            timers.defer(() -> order.add("third"));
        });
        timers.defer(() -> order.add("second"));
        timers.after(0, () -> order.add("alarm"));
        assertThat(timers.run()).isEqualTo(Timers.NEVER);
        assertThat(order).containsExactly("alarm", "first", "second", "third");
    }

    @Test
    void aTurnThatDoesNotEndIsAnError() {
        timers.after(0, () -> repeat(10_000_000));
        assertThatIllegalStateException().isThrownBy(timers::run);
    }

    @Test
    void anyNumberOfTimersMayBeDueAtOnce() {
        for (int i = 0; i < 200_000; i++) timers.after(0, () -> repeat(3));
        assertThat(timers.run()).isEqualTo(Timers.NEVER);
    }

    private void repeat(int times) {
        if (times > 0) timers.defer(() -> repeat(times - 1));
    }

    @Test
    void timeNeverGoesBack() {
        timers.advance(10);
        timers.advance(5);
        assertThat(timers.now()).isEqualTo(10);
    }

    @Test
    void aTimerWithSlackAsksForItsLatestTimeAndFiresInAnyTurnFromItsEarliest() {
        var clock = new Timers(0);
        Timer timer = clock.timer(() -> {});
        timer.between(100, 130);

        clock.advance(99);
        assertThat(clock.run()).isEqualTo(130);
        clock.advance(100);
        assertThat(clock.run()).isEqualTo(Timers.NEVER);

        timer.at(130);
        clock.advance(129);
        assertThat(clock.run()).isEqualTo(130);
    }
}
