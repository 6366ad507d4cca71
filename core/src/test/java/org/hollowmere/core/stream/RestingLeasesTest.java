package org.hollowmere.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** While a stream backs off from all of its peer's leases it sends nothing, so no timeout makes it look for others. */
class RestingLeasesTest {
    private final FakeNetwork world = new FakeNetwork(1);
    private final FakeDestination alice = world.destination();
    private final FakeDestination bob = world.destination();

    @Test
    void aMessageThatIsStuckLooksItsPeerUpEveryFewSeconds() {
        bob.tunnels().ins.removeLast();
        bob.onTunnelsChanged();
        Stream stream = alice.app().connect(bob.address);
        alice.app().send(stream, 100);
        world.run(5_000);
        bob.tunnels().ins.forEach(in -> world.gateways.remove(in.id));
        alice.app().send(stream, 100);

        long lookedUpAt = world.now();
        long longestGap = 0;
        for (int step = 0; step < 500; step++) {
            int before = alice.lookups;
            world.run(100);
            if (alice.lookups > before) lookedUpAt = world.now();
            longestGap = Math.max(longestGap, world.now() - lookedUpAt);
        }
        assertThat(longestGap).isLessThan(6_000);
    }
}
