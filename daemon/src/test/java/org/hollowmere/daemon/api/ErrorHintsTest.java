package org.hollowmere.daemon.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.stream.Reason;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ErrorHintsTest {
    /** A sender to a revoked drop was told to wait for its owner's router, which could never help. */
    @ParameterizedTest
    @EnumSource(names = {"NOT_FOUND", "MAILBOX_UNAVAILABLE"})
    void aFailureAtADropSaysNothingOfItsOwnersRouter(Reason reason) {
        assertThat(ErrorHints.onSendTo("hollowmere:drop:aaaa", reason))
                .contains("drop")
                .doesNotContain("router");
        assertThat(ErrorHints.onSendTo("a.hollow", reason)).contains("router");
    }
}
