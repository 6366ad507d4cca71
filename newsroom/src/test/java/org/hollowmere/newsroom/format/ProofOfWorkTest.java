package org.hollowmere.newsroom.format;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.hollowmere.core.wire.Id;
import org.hollowmere.store.work.ProofOfWork;
import org.junit.jupiter.api.Test;

class ProofOfWorkTest {
    @Test
    void thePriceDoublesWithEachSixteenthPastHalf() {
        assertThat(IntStream.of(0, 799, 800, 899, 900, 1200, 1499, 1500, 1600, 5000)
                        .map(used -> ProofOfWork.price(used, 1600)))
                .containsExactly(1, 1, 2, 2, 4, 32, 128, 256, 256, 256);
    }

    @Test
    void thePriceRisesWithEachThousandArrivalsAnHour() {
        assertThat(IntStream.of(0, 999, 1000, 30_000, 10_000_000).map(rate -> ProofOfWork.priceUnderLoad(2, rate)))
                .containsExactly(2, 2, 4, 62, 256);
    }

    @Test
    void aNonceMeetsAnEffortOfNOnceInNTries() {
        var item = new ItemId(new byte[Id.SIZE]);
        assertThat(LongStream.range(0, 400)
                        .filter(nonce -> ProofOfWork.effort(item, nonce) >= 8)
                        .count())
                .isBetween(30L, 70L);
    }
}
