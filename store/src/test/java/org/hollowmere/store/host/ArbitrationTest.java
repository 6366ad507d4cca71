package org.hollowmere.store.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.store.group.SeatKey;
import org.hollowmere.store.group.View;
import org.hollowmere.store.protocol.Standing;
import org.junit.jupiter.api.Test;

/** What a primary that lies can get from an arbiter. */
class ArbitrationTest {
    private static final long STARTED_AT = 5000;

    private final List<SeatKey> keys = SeatKey.found("test", new Seed(new byte[Seed.SIZE]), 3);
    private final View view = started(keys);
    private final Address third = keys.get(1).address();
    private final Arbitration arbitration = new Arbitration(view);

    @Test
    void noneWhileTheThirdHostMayServe() {
        accept(0);
        assertThat(shown()).isEmpty();

        arbitration.onHeard(third, standing(Standing.State.CATCHING_UP, 0), false);
        assertThat(shown()).isPresent();

        arbitration.onHeard(third, standing(Standing.State.SERVING, 0), false);
        assertThat(shown()).isEmpty();
    }

    @Test
    void itTellsOfABreakSinceItsOwnStartWhateverItsPrimarySays() {
        arbitration.onHeard(third, standing(Standing.State.CATCHING_UP, 0), false);

        accept(0);
        assertThat(shown()).map(Standing::unbrokenSince).contains(STARTED_AT);

        accept(STARTED_AT + 1);
        assertThat(shown()).map(Standing::unbrokenSince).contains(STARTED_AT + 1);
    }

    private void accept(long unbrokenSince) {
        arbitration.onAnswer(keys.getLast().address(), standing(Standing.State.SERVING, unbrokenSince), true);
    }

    private Optional<Standing> shown() {
        return arbitration.shown(keys.getFirst().address(), standing(Standing.State.CATCHING_UP, 0));
    }

    private Standing standing(Standing.State state, long unbrokenSince) {
        return new Standing(view, state, unbrokenSince, false, true, 0);
    }

    private static View started(List<SeatKey> keys) {
        View first = keys.getFirst().view();
        return first.with(keys.stream()
                .map(key -> first.runOf(key.address()).orElseThrow().next(key.seed(), STARTED_AT))
                .toList());
    }
}
