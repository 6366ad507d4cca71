package org.hollowmere.daemon.bytes;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import org.hollowmere.daemon.fixture.FreePorts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class LocalPortsTest {
    @RegisterExtension
    final Bench bench = new Bench();

    /** The kernel may pick the port of a service that is down as the source. Here the test picks it. */
    @Test
    void aSocketThatConnectsToItselfFailsAndLeavesThePortFree() throws IOException {
        var service = new InetSocketAddress(LocalPorts.LOOPBACK, FreePorts.next());
        var outcomes = new ArrayList<String>();
        try (SocketChannel channel = SocketChannel.open().bind(service)) {
            bench.ports.dial(channel, service, _ -> outcomes.add("connected"), () -> outcomes.add("failed"));
            bench.reactor.runUntil(() -> !outcomes.isEmpty());
            bench.reactor.runFor(100);

            assertThat(outcomes).containsExactly("failed");
            bench.ports.listen(service.getPort(), new byte[0], LocalSocket::close);
        }
    }
}
