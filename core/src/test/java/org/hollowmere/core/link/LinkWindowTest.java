package org.hollowmere.core.link;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.core.link.Link.Priority.BEST_EFFORT;
import static org.hollowmere.core.link.Link.Priority.EXPEDITED;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The window's rules, one round trip at a time. {@link CongestionTest} has their effect on whole lines. */
class LinkWindowTest {
    private static final int LIGHT = 1_200;

    private final LinkWindow window = new LinkWindow();
    private final OneWayDelay delay = new OneWayDelay();
    private final int initial = size();
    private long packet;

    @BeforeEach
    void timeThePath() {
        round(LIGHT, 0, 0);
    }

    @Test
    void aWindowThatIsNotUsedDoesNotGrow() {
        for (int i = 0; i < 10; i++) round(LIGHT, 0, 0);
        assertThat(size()).isEqualTo(initial);
    }

    @Test
    void bestEffortFramesLeaveRoomForAnExpeditedOneInTheSmallestWindow() {
        for (int i = 0; i < 20; i++) round(initial, 0, 0.5);
        assertThat(size() - window.size(BEST_EFFORT)).isGreaterThanOrEqualTo(LIGHT);
    }

    @Test
    void delayThatCameWhileTheLinkWasIdleDoesNotHoldBackABurst() {
        round(LIGHT, 200, 0);
        round(size(), 200, 0);
        assertThat(size()).isEqualTo(2 * initial);
    }

    @Test
    void growthSlowsAsLossNearsTheLevelOfCongestion() {
        round(size(), 0, 0.2);
        assertThat(size()).isBetween(initial, initial * 5 / 4);
    }

    @Test
    void aRouteThatProvesLongerStartsSlowStartAgain() {
        round(size(), 0, 0.5);
        round(size() / 3, 0, 0);
        round(size(), 200, 0);
        assertThat(size()).as("while it drains").isOne();
        round(0, 200, 0);
        round(LIGHT, 200, 0);

        int before = size();
        round(before, 200, 0);
        assertThat(size()).isEqualTo(2 * before);
    }

    /** On a long path, one more increase of a quarter would add hundreds of milliseconds to the queue. */
    @Test
    void aWindowDoesNotGrowAfterARoundThatEndedWithAQueue() {
        for (int i = 0; i < 3; i++) round(size(), 0, 0);
        int before = size();
        window.onSample(packet - 1, packet + 1, 0, 100, delay); // The round's least delay is none.
        round(before, 60, 0);
        assertThat(size()).isEqualTo(before);
    }

    private void round(int inFlight, int delayMillis, double loss) {
        window.onSent(inFlight);
        window.onLost((int) (inFlight * loss));
        window.onAcked((int) (inFlight * (1 - loss)));
        delay.sample(packet, delayMillis, 100 * packet);
        window.onSample(packet, packet + 1, 0, 100, delay);
        packet++;
    }

    private int size() {
        return window.size(EXPEDITED);
    }
}
