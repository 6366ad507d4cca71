package org.hollowmere.core.flow;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SharedBufferTest {
    private final SharedBuffer<Integer> buffer = new SharedBuffer<>(1_000_000);

    @Test
    void oneHolderGetsHalf() {
        while (buffer.room(1) > 0) buffer.add(1, buffer.room(1));

        assertThat(buffer.held(1)).isEqualTo(500_000);
        assertThat(buffer.room(2)).isEqualTo(250_000);
    }

    @Test
    void greedyHoldersLeaveRoomForANewcomer() {
        for (int round = 0; round < 1_000; round++) {
            for (int holder = 0; holder < 99; holder++) buffer.add(holder, Math.min(100, buffer.room(holder)));
        }

        assertThat(buffer.used()).isLessThan(buffer.capacity());
        assertThat(buffer.room(100)).isGreaterThan(4_000);
    }
}
