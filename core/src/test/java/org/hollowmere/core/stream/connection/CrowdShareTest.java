package org.hollowmere.core.stream.connection;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.garlic.PreKey;
import org.hollowmere.core.time.OutcomeDeadline;
import org.junit.jupiter.api.Test;

class CrowdShareTest {
    private final CrowdShare share = new CrowdShare();

    @Test
    void streamsThatWaitForGrantsDoNotCloseTheAddress() {
        assertThat(share.review(25_000, 200, 0)).isEqualTo(PreKey.MIN_SHARE);
    }

    @Test
    void aBacklogDoesUntilLittleOfItIsLeft() {
        assertThat(share.review(0, 20_000, 0)).isEqualTo(PreKey.CLOSED);
        assertThat(share.review(0, 2_000, 1_000)).isEqualTo(PreKey.CLOSED);
        assertThat(share.review(0, 1_000, 2_000)).isGreaterThanOrEqualTo(PreKey.MIN_SHARE);
    }

    @Test
    void butNotForLongerThanAMessageLives() {
        share.review(0, 20_000, 0);

        assertThat(share.review(0, 20_000, OutcomeDeadline.HAND_OVER_WITHIN_MILLIS))
                .isEqualTo(PreKey.MIN_SHARE);
    }
}
