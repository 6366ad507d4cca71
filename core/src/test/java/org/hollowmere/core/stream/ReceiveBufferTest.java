package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.env.MemoryPlan;
import org.hollowmere.core.stream.ReceiveBuffer.Fate;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Malformed;
import org.junit.jupiter.api.Test;

class ReceiveBufferTest {
    private final ReceiveBudget receiveBudget = new ReceiveBudget(new StreamMemory(new Timers(0), MemoryPlan.SHIPPED));

    @Test
    void messagesThatAreBegunAndNeverFinishedDoNotShutOutAShortOne() throws Malformed {
        for (int size = MessageFrame.MAX_SIZE; size > Fragment.MAX_BYTES; size /= 2) {
            while (beginOnANewStream(size) == Fate.NEW) {}
        }
        assertThat(beginOnANewStream(Fragment.MAX_BYTES + 1)).isEqualTo(Fate.NO_ROOM);
        assertThat(beginOnANewStream(Fragment.MAX_BYTES)).isEqualTo(Fate.NEW);
    }

    private Fate beginOnANewStream(int size) throws Malformed {
        return new ReceiveBuffer(receiveBudget, new Address(new byte[32]), () -> {})
                .add(new Fragment(0, size, 0, new byte[Fragment.length(size, 0)]), 0);
    }
}
