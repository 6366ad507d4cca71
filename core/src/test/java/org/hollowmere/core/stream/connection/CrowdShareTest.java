package org.hollowmere.core.stream.connection;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.garlic.PreKey;
import org.hollowmere.core.time.OutcomeDeadline;
import org.junit.jupiter.api.Test;

class CrowdShareTest {
    private final CrowdShare share = new CrowdShare();

    @Test
    void streamsThatWaitForGrantsDoNotCloseTheAddress() {
        assertThat(share.review(25_000, 200, false, 0)).isEqualTo(PreKey.MIN_SHARE);
    }

    @Test
    void aBacklogDoesUntilLittleOfItIsLeft() {
        assertThat(share.review(0, 20_000, false, 0)).isEqualTo(PreKey.CLOSED);
        assertThat(share.review(0, 2_000, false, 1_000)).isEqualTo(PreKey.CLOSED);
        assertThat(share.review(0, 1_000, false, 2_000)).isGreaterThanOrEqualTo(PreKey.MIN_SHARE);
    }

    @Test
    void butNotForLongerThanAMessageLives() {
        share.review(0, 20_000, false, 0);

        assertThat(share.review(0, 20_000, false, OutcomeDeadline.HAND_OVER_WITHIN_MILLIS))
                .isEqualTo(PreKey.MIN_SHARE);
    }

    @Test
    void itRisesSlowlyUnlessThereIsRoomForAll() {
        share.review(0, 20_000, false, 0);

        assertThat(share.review(0, 0, false, 1_000)).isLessThan(2 * PreKey.MIN_SHARE);
        assertThat(share.review(10_000, 0, true, 2_000)).isEqualTo(PreKey.MIN_SHARE);
        assertThat(share.review(0, 0, true, 3_000)).isEqualTo(PreKey.FULL_SHARE);
    }
}
