package org.hollowmere.daemon.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.ArrayList;
import org.hollowmere.text.Problem;
import org.junit.jupiter.api.Test;

class SourceWaitsTest {
    private static final Duration MOMENT = Duration.ofMillis(1);

    @Test
    void aSourceStaysAfterACallThatFailed() {
        var events = new ArrayList<String>();
        var refusal = new Problem("A host is down.", "Try later.");

        assertThatThrownBy(() -> new SourceWaits(events::add).around(Duration.ZERO, MOMENT, () -> {
                    events.add("called");
                    throw refusal;
                }))
                .isSameAs(refusal);
        assertThat(String.join("\n", events)).containsSubsequence("called", "Staying connected");
    }
}
