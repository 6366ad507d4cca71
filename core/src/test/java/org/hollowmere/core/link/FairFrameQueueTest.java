package org.hollowmere.core.link;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.hollowmere.core.link.FairFrameQueue.Flow;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;

class FairFrameQueueTest {
    private static final int HEAVY = 0;
    private static final int LIGHT = 1;

    private final FairFrameQueue queue = new FairFrameQueue();
    private long added;

    @Test
    void aLightFlowsBurstPassesTheHeavyOnes() {
        var light = new Flow();
        add(light, LIGHT, 1);
        for (int i = 0; i < 10; i++) add(new Flow(), HEAVY, 40);
        assertThat(take(11)).contains(LIGHT);
        take(100);

        add(light, LIGHT, 4);

        assertThat(take(4)).containsOnly(LIGHT);
    }

    @Test
    void aFlowSavesOnlyAShortBurst() {
        var idle = new Flow();
        add(idle, LIGHT, 1);
        add(new Flow(), HEAVY, 200);
        take(100);

        add(idle, LIGHT, 100);

        assertThat(take(50)).filteredOn(kind -> kind == HEAVY).hasSizeGreaterThan(20);
    }

    @Test
    void aSeriesOfNewFlowsStarvesNobody() {
        add(new Flow(), HEAVY, 10);
        var taken = new ArrayList<Integer>();
        for (int i = 0; i < 30; i++) {
            add(new Flow(), LIGHT, 1);
            taken.addAll(take(1));
        }
        assertThat(taken).filteredOn(kind -> kind == HEAVY).hasSizeGreaterThan(4);
    }

    @Test
    void everyFrameLeavesOnceAndEachFlowsInOrder() {
        var random = new SplittableRandom(Seeds.of(1));
        List<Flow> flows = Stream.generate(Flow::new).limit(20).toList();
        long[] newest = new long[flows.size()];
        int taken = 0;
        for (int step = 0; step < 10_000 || queue.first() != null; step++) {
            int kind = random.nextInt(flows.size());
            if (step < 10_000) add(flows.get(kind), kind, random.nextInt(4));
            OutgoingFrame frame = queue.first();
            if (frame == null) continue;
            queue.removeFirst();
            assertThat(frame.number).isGreaterThan(newest[frame.bytes[0]]);
            newest[frame.bytes[0]] = frame.number;
            taken++;
        }
        assertThat(taken).isEqualTo(added);
        assertThat(queue.cost()).isZero();
    }

    private void add(Flow flow, int kind, int count) {
        for (int i = 0; i < count; i++) {
            var frame = new OutgoingFrame(1);
            frame.bytes[0] = (byte) kind;
            frame.length = Link.MAX_FRAME;
            frame.number = ++added;
            queue.add(frame, flow);
        }
    }

    private List<Integer> take(int count) {
        var kinds = new ArrayList<Integer>();
        for (; count > 0; count--, queue.removeFirst()) kinds.add((int) requireNonNull(queue.first()).bytes[0]);
        return kinds;
    }
}
