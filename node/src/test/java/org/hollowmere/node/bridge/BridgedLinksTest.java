package org.hollowmere.node.bridge;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.LinkListener;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.node.bridge.VirtualBridges.Site;
import org.hollowmere.node.bridge.VirtualBridges.User;
import org.junit.jupiter.api.Test;

/** A router sends to four guards through bridges. Each reset once looked like the death of all four. */
class BridgedLinksTest implements LinkListener {
    private final VirtualBridges network = new VirtualBridges();
    private final Site first = network.new Site();
    private final Site second = network.new Site();
    private final User user = network.new User(first, second);
    private final List<Link> guards;
    private final List<Link> suspected = new ArrayList<>();

    BridgedLinksTest() throws Malformed {
        network.run(1_000);
        Links links = user.links(this);
        guards = Stream.generate(() -> requireNonNull(links.dialApart(network.relay())))
                .limit(4)
                .toList();
        guards.forEach(Link::hold);
        sendFor(3_000);
        suspected.clear();
    }

    @Test
    void resetsPutNoGuardUnderSuspicion() {
        for (int i = 0; i < 20; i++) {
            first.resetConnections();
            sendFor(1_000);
        }
        network.run(1_000);

        assertThat(suspected).isEmpty();
        assertThat(guards).allMatch(guard -> guard.isAlive() && guard.queued() == 0);
    }

    @Test
    void aMachineThatIsSlowToConnectKeepsItsBridgeAndItsLinks() {
        network.dialMillis = 1_500;
        first.resetConnections();
        sendFor(5_000);
        int triedAtFirst = second.wires.size();
        for (int i = 0; i < 10; i++) {
            first.resetConnections();
            sendFor(4_000);
        }
        network.run(1_000);

        assertThat(second.wires).hasSize(triedAtFirst);
        assertThat(suspected).isEmpty();
        assertThat(guards).allMatch(guard -> guard.isAlive() && guard.queued() == 0);
    }

    @Test
    void withEveryBridgeGoneItsLinksStillFail() {
        first.kill();
        second.kill();
        sendFor(7_000);

        assertThat(guards).noneMatch(Link::isAlive);
    }

    private void sendFor(int millis) {
        for (int passed = 0; passed < millis; passed += 100) {
            guards.forEach(guard -> guard.send(new byte[1_000]));
            network.run(100);
        }
    }

    @Override
    public void onFrame(Link link, byte[] buffer, int offset, int length) {}

    @Override
    public void onSuspected(Link link) {
        suspected.add(link);
    }

    @Override
    public void onClosed(Link link, boolean failed) {}
}
