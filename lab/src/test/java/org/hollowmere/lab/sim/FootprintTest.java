package org.hollowmere.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class FootprintTest {
    private record Pair(Object left, Object right) {}

    private record Fence(Object beyond) {}

    private final Footprint footprint = new Footprint(type -> type != Fence.class);
    private final byte[] routerInfo = new byte[100];

    @Test
    void whatIsSharedCountsOnceForEachOwner() {
        assertThat(footprint.bytesOf(new Pair(routerInfo, routerInfo))).isEqualTo(16 + 112);
        assertThat(footprint.bytesOf(new Object[] {routerInfo, new long[2]})).isEqualTo(24 + 112 + 32);
    }

    @Test
    void itNamesWhatHoldsAnObject() {
        var root = new Pair(new Fence(routerInfo), new Object[] {new Pair(routerInfo, routerInfo)});

        assertThat(footprint.pathTo(routerInfo, root))
                .containsExactly(Pair.class.getName(), Object[].class.getName(), Pair.class.getName(), "[B");
        assertThat(footprint.pathTo(routerInfo, root.left())).isNotEmpty();
        assertThat(footprint.pathTo(routerInfo, new Object[] {root.left()})).isEmpty();
    }

    @Test
    void itFollowsLambdasAndRingsButStopsAtAFence() {
        var ring = new Object[1];
        Supplier<Object> lambda = () -> ring;
        ring[0] = new Pair(lambda, new Fence(routerInfo));
        assertThat(footprint.bytesOf(lambda)).isEqualTo(16 + 16 + 16);
    }
}
