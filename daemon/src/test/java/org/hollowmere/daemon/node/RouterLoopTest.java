package org.hollowmere.daemon.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.security.SecureRandom;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.link.PacketSink;
import org.hollowmere.core.router.Instruments;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.core.router.RouterSetup;
import org.hollowmere.core.wire.Internet;
import org.junit.jupiter.api.Test;

class RouterLoopTest {
    private final CountDownLatch packets = new CountDownLatch(3);

    private final Harness buggy = new Harness() {
        @Override
        public PacketSink incoming(PacketSink router, RouterLoop loop) {
            return (_, _, _) -> {
                packets.countDown();
                throw new IllegalStateException("a bug that this test plants");
            };
        }
    };

    @Test
    void aBugThatAPacketReachesIsCountedAndTheRouterGoesOn() throws Exception {
        UdpSocket socket = UdpSocket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        var address = (InetSocketAddress) socket.channel().getLocalAddress();
        var config = new RouterConfig(UdpSocket.endpointOf(address), Internet.TESTNET, false, 8_000, 4);
        var random = new SecureRandom();
        var loop = new RouterLoop(
                socket,
                buggy,
                network -> new RouterSetup(
                        config,
                        Seed.generate(random),
                        List.of(),
                        new byte[0],
                        new SodiumCrypto(),
                        random,
                        network,
                        Instruments.NONE));
        loop.start();
        try (var stranger = DatagramChannel.open()) {
            for (int i = 0; i < 3; i++) stranger.send(ByteBuffer.allocate(1), address);
            assertThat(packets.await(60, TimeUnit.SECONDS)).isTrue();
            assertThat(loop.submit(loop::counters).get()).containsEntry("internal_errors", 3L);
        } finally {
            loop.stop();
        }
    }
}
