package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Ordinary chat beside a {@link Surge}. */
@Tag("slow")
class SurgeTest {
    /** A new stream is refused after 30 s, so half of that leaves a margin. */
    private static final long LIMIT_MILLIS = 15_000;

    @Test
    void seventyNewcomersWithLongMessagesDoNotHoldItUp() {
        assertThat(new Surge(2_000).slowWaitMillis(10)).isLessThan(LIMIT_MILLIS);
    }

    @Test
    @ExpectedToFail("journal/bugs/surge-fails-ordinary-messages.md")
    void norOnLinesOfHalfTheRate() {
        assertThat(new Surge(1_000).slowWaitMillis(10)).isLessThan(LIMIT_MILLIS);
    }
}
