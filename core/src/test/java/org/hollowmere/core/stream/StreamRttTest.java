package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.stream.schedule.StreamRtt;
import org.junit.jupiter.api.Test;

class StreamRttTest {
    @Test
    void aFewVeryLateAnswersLeaveAMessageSeveralTries() {
        var estimator = new StreamRtt();
        for (int millis : new int[] {700, 700, 20_000, 20_000}) estimator.add(millis);
        assertThat(estimator.timeoutMillis()).isLessThan(Stream.OUTCOME_WITHIN_MILLIS / 4);
    }
}
