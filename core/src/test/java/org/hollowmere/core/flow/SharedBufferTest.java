package org.hollowmere.core.flow;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SharedBufferTest {
    private final SharedBuffer buffer = new SharedBuffer(1_000_000);

    @Test
    void oneHolderGetsHalf() {
        SharedBuffer.Account greedy = buffer.open();
        while (greedy.room() > 0) greedy.add(greedy.room());

        assertThat(greedy.held()).isEqualTo(500_000);
        assertThat(buffer.open().room()).isEqualTo(250_000);
    }

    @Test
    void greedyHoldersLeaveRoomForANewcomer() {
        List<SharedBuffer.Account> greedy =
                Stream.generate(buffer::open).limit(99).toList();
        for (int round = 0; round < 1_000; round++) {
            for (SharedBuffer.Account holder : greedy) holder.add(Math.min(100, holder.room()));
        }

        assertThat(buffer.used()).isLessThan(buffer.capacity());
        assertThat(buffer.open().room()).isGreaterThan(4_000);
    }
}
