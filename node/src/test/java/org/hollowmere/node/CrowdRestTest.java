package org.hollowmere.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CrowdRestTest {
    private final CrowdRest rest = new CrowdRest();

    @Test
    void aRouterRestsOnlyWhileItServesACrowd() {
        assertThat(afterASecondOf(2_000, 6_000)).isEqualTo(CrowdRest.REST_MILLIS);
        assertThat(afterASecondOf(50, 6_000)).isZero();
    }

    @Test
    void aFewFastStreamsGetNoRest() {
        assertThat(afterASecondOf(20_000, 8)).isZero();
    }

    private long afterASecondOf(int messages, int streams) {
        for (int i = 0; i < messages; i++) rest.onMessage(streams);
        return rest.takeMillis();
    }
}
