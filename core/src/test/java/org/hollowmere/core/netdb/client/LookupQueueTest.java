package org.hollowmere.core.netdb.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.time.Timers;
import org.junit.jupiter.api.Test;

class LookupQueueTest {
    private final Timers timers = new Timers(0);
    private final List<Asker> served = new ArrayList<>();
    private boolean windowHasRoom = true;
    private long reportedWait = -1;
    private final LookupQueue queue = new LookupQueue(timers, () -> windowHasRoom, millis -> reportedWait = millis);

    private final class Asker {
        final LookupQueue.Ticket ticket = queue.ticket(this::onTurn);

        void onTurn() {
            served.add(this);
            ticket.onAsked();
        }
    }

    @Test
    void theOldestLookupGetsTheNextRoom() {
        var early = new Asker();
        var late = new Asker();
        windowHasRoom = false;
        early.ticket.await();
        run(100);
        late.ticket.await();
        assertThat(reportedWait).isEqualTo(100);

        windowHasRoom = true;
        assertThat(late.ticket.mayAsk()).isFalse();
        assertThat(early.ticket.mayAsk()).isTrue();
        run(100);
        assertThat(served).containsExactly(early, late);
    }

    @Test
    void oneThatKeepsMissingComesLastButOnlyWhileAnotherWaits() {
        var missing = new Asker();
        var fresh = new Asker();
        windowHasRoom = false;
        missing.ticket.await();
        missing.ticket.onMiss();
        missing.ticket.onMiss();
        run(100);
        assertThat(reportedWait).as("its wait holds no new stream back").isNegative();

        windowHasRoom = true;
        assertThat(missing.ticket.mayAsk()).isTrue();
        fresh.ticket.await();
        assertThat(missing.ticket.mayAsk()).isFalse();
        run(100);
        assertThat(served).containsExactly(fresh, missing);
    }

    @Test
    void repliesRaiseTheBudgetAndSilenceDoesNot() {
        for (int i = 0; i < 1_000; i++) new Asker().ticket.await();
        run(5_000);
        assertThat(served).hasSize(LookupQueue.FIRST_REQUESTS);

        served.clear();
        queue.onGivenUp(LookupQueue.FIRST_REQUESTS);
        run(1);
        assertThat(served).hasSize(LookupQueue.FIRST_REQUESTS);

        served.clear();
        for (int i = 0; i < LookupQueue.FIRST_REQUESTS; i++) queue.onAnswered();
        run(1);
        assertThat(served).as("in one turn").hasSizeLessThan(2 * LookupQueue.FIRST_REQUESTS);
        run(2);
        assertThat(served).hasSize(2 * LookupQueue.FIRST_REQUESTS);
    }

    private void run(long millis) {
        for (long end = timers.now() + millis; timers.now() < end; timers.run()) timers.advance(timers.now() + 1);
    }
}
