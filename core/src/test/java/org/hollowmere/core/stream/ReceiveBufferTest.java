package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.env.MemoryPlan;
import org.hollowmere.core.stream.memory.ReceiveBudget;
import org.hollowmere.core.stream.memory.StreamMemory;
import org.hollowmere.core.stream.receive.ReceiveBuffer;
import org.hollowmere.core.stream.receive.ReceiveBuffer.Fate;
import org.hollowmere.core.stream.wire.Fragment;
import org.hollowmere.core.stream.wire.MessageFrame;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Malformed;
import org.junit.jupiter.api.Test;

class ReceiveBufferTest {
    private final ReceiveBudget receiveBudget = new ReceiveBudget(new StreamMemory(new Timers(0), MemoryPlan.BASE));

    /** Its first fragment is in the overflow memory, which others then fill. */
    @Test
    void aMessageThatHasGotItsTurnIsNotEndedForOverflowMemory() throws Malformed {
        int size = Message.MAX_DATA;
        var ended = new ArrayList<Integer>();
        var buffers = new ArrayList<ReceiveBuffer>();
        for (int i = 0; i < 12; i++) {
            int number = i;
            buffers.add(new ReceiveBuffer(receiveBudget, new Seed(new byte[32]).address(new SodiumCrypto()), () -> {
                ended.add(number);
                buffers.get(number).clear(0);
            }));
        }
        int[] sent = new int[buffers.size()];
        long now = 0;
        for (; sent[6] == 0; now += 30) {
            for (int i = 0; i < buffers.size(); i++) offer(buffers, sent, i, size, now);
        }
        buffers.getFirst().clear(now);
        offer(buffers, sent, 6, size, now);
        for (int more = 0; more < 900 && ended.isEmpty(); more++) {
            for (int i = 7; i < buffers.size(); i++) offer(buffers, sent, i, size, now);
        }

        assertThat(ended).isNotEmpty().doesNotContain(6);
    }

    private static void offer(List<ReceiveBuffer> buffers, int[] sent, int which, int size, long now) throws Malformed {
        var fragment = new Fragment(0, size, sent[which], new byte[Fragment.length(size, sent[which])]);
        if (buffers.get(which).add(fragment, now) == ReceiveBuffer.Fate.NEW) sent[which]++;
    }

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
