package org.hollowmere.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.Pipe;
import java.nio.channels.SelectionKey;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.link.PacketSink;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.router.Instruments;
import org.hollowmere.core.router.RouterConfig;
import org.hollowmere.core.router.RouterSetup;
import org.hollowmere.core.wire.Internet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(60)
class RouterLoopTest {
    private static final String BUG = "a bug that this test plants";

    /** Every way in which the loop comes to run code. */
    enum Site {
        PACKET,
        TASK,
        SUBMITTED_TASK,
        TIMER,
        DEFERRED,
        LOCAL_SOCKET
    }

    @ParameterizedTest
    @EnumSource
    void aBugAnywhereEndsTheLoopAndClosesItsChannels(Site site) throws Exception {
        UdpSocket socket = UdpSocket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        var address = (InetSocketAddress) socket.channel().getLocalAddress();
        RouterLoop loop = newLoop(socket, address, Long.MAX_VALUE, (_, _, _) -> fail());
        Pipe local = Pipe.open();
        loop.register(local.source(), SelectionKey.OP_READ, _ -> fail());
        try (var stranger = DatagramChannel.open();
                var application = local.sink()) {
            switch (site) {
                case PACKET -> stranger.send(ByteBuffer.allocate(1), address);
                case TASK -> loop.execute(RouterLoopTest::fail);
                case SUBMITTED_TASK -> {
                    var _ = loop.submit(RouterLoopTest::fail);
                }
                case TIMER -> loop.after(1, RouterLoopTest::fail);
                case DEFERRED -> loop.defer(RouterLoopTest::fail);
                case LOCAL_SOCKET -> application.write(ByteBuffer.allocate(1));
            }
            loop.start();
            assertThatThrownBy(loop.stopped()::get).cause().hasMessage(BUG);
            assertThatThrownBy(loop.submit(loop::counters)::get).cause().hasMessage(BUG);
            assertThat(socket.channel().isOpen()).isFalse();
            assertThat(local.source().isOpen()).isFalse();
        } finally {
            loop.stop();
        }
    }

    /** After a pause of the whole machine, only the later packets show that the first are old. */
    @Test
    void aBacklogIsReadToItsEndBeforeAnyTimerRuns() throws Exception {
        int backlog = 2 * MmsghdrArray.COUNT + 1;
        assertThat(readBeforeATimer(backlog, Duration.ZERO, Long.MAX_VALUE)).isEqualTo(backlog);
    }

    @Test
    void butNotByARouterSoShortOfCpuThatItsOutcomesWouldBeLate() throws Exception {
        assertThat(readBeforeATimer(2 * MmsghdrArray.COUNT + 1, Duration.ofSeconds(3), RouterLoop.MAX_READING_MILLIS))
                .isOne();
    }

    /** Each packet takes at least 5 ms, and a turn may read for a fifth of a second. */
    @Test
    void aLoopThatStaysBehindReadsOnlyItsQuotaInEachTurn() throws Exception {
        UdpSocket socket = UdpSocket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        int backlog = 100;
        var read = new AtomicInteger();
        var readByTurn = new LinkedBlockingQueue<Integer>();
        var loop = new CompletableFuture<RouterLoop>();
        loop.complete(newLoop(socket, socket.address(), 200, (_, _, _) -> {
            new CompletableFuture<>()
                    .completeOnTimeout(true, 5, TimeUnit.MILLISECONDS)
                    .join();
            if (read.incrementAndGet() == 1) loop.join().after(0, () -> readByTurn.add(read.getAndSet(0)));
        }));
        try (var stranger = DatagramChannel.open()) {
            for (int i = 0; i < backlog; i++) stranger.send(ByteBuffer.allocate(1), socket.address());
            loop.join().start();

            readByTurn.take();
            assertThat(readByTurn.take()).isLessThanOrEqualTo(5);
        } finally {
            loop.join().stop();
        }
    }

    /** A link takes the shortest transit that it has seen for that of an empty path. */
    @Test
    void aPacketThatComesDuringALongTurnIsNotReadBeforeItWasSent() throws Exception {
        UdpSocket socket = UdpSocket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        int backlog = 2 * MmsghdrArray.COUNT;
        var read = new AtomicInteger();
        var sentAt = new CompletableFuture<Long>();
        var readAt = new CompletableFuture<Long>();
        var loop = new CompletableFuture<RouterLoop>();
        var began = new CompletableFuture<Boolean>();
        loop.complete(newLoop(socket, socket.address(), Long.MAX_VALUE, (_, _, _) -> {
            began.complete(true);
            sentAt.join();
            if (read.incrementAndGet() > backlog) readAt.complete(loop.join().now());
        }));
        try (var stranger = DatagramChannel.open()) {
            for (int i = 0; i < backlog; i++) stranger.send(ByteBuffer.allocate(1), socket.address());
            loop.join().start();
            began.get();
            Thread.sleep(100);
            long time = Deadline.monotonicClock();
            stranger.send(ByteBuffer.allocate(1), socket.address());
            sentAt.complete(time);

            assertThat(readAt.get()).isGreaterThan(time - 10);
        } finally {
            loop.join().stop();
        }
    }

    /** Neither callback would come, and the job's caller would wait for good in a process that looks well. */
    @Test
    void anErrorOnAWorkerEndsTheLoop() throws Exception {
        UdpSocket socket = UdpSocket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        RouterLoop loop = newLoop(socket, socket.address(), Long.MAX_VALUE, (_, _, _) -> {});
        var worker = new Worker("disk", loop);
        worker.run(
                () -> {
                    throw new StackOverflowError();
                },
                _ -> {});
        worker.execute(() -> loop.execute(loop::stop));
        loop.start();

        assertThat(loop.stopped().handle((_, failure) -> failure).get()).isInstanceOf(StackOverflowError.class);
    }

    /** With no time at all for reading, each packet ends its turn. */
    @Test
    void applicationsAreServedInTheMiddleOfASlowBatchAndNoPacketIsLost() throws Exception {
        UdpSocket socket = UdpSocket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        var served = new LinkedBlockingQueue<String>();
        Pipe local = Pipe.open();
        var request = new CompletableFuture<SelectionKey>();
        RouterLoop loop = newLoop(socket, socket.address(), 0, (_, packet, _) -> {
            served.add("packet " + packet[0]);
            if (packet[0] == 0) request.join().interestOps(SelectionKey.OP_READ);
        });
        request.complete(loop.register(local.source(), 0, key -> {
            served.add("application");
            key.interestOps(0);
        }));
        try (var stranger = DatagramChannel.open();
                var application = local.sink()) {
            application.write(ByteBuffer.allocate(1));
            for (byte i = 0; i < 3; i++) stranger.send(ByteBuffer.wrap(new byte[] {i}), socket.address());
            loop.start();

            assertThat(List.of(served.take(), served.take(), served.take(), served.take()))
                    .containsExactly("packet 0", "application", "packet 1", "packet 2");
        } finally {
            loop.stop();
        }
    }

    private static int readBeforeATimer(int backlog, Duration firstPacketTakes, long maxReadingMillis)
            throws Exception {
        UdpSocket socket = UdpSocket.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        var address = (InetSocketAddress) socket.channel().getLocalAddress();
        var read = new AtomicInteger();
        var readBeforeTimer = new CompletableFuture<Integer>();
        RouterLoop loop = newLoop(socket, address, maxReadingMillis, (_, _, _) -> {
            if (read.incrementAndGet() == 1)
                new CompletableFuture<>()
                        .completeOnTimeout(true, firstPacketTakes.toMillis(), TimeUnit.MILLISECONDS)
                        .join();
        });
        try (var stranger = DatagramChannel.open()) {
            for (int i = 0; i < backlog; i++) stranger.send(ByteBuffer.allocate(1), address);
            loop.after(0, () -> readBeforeTimer.complete(read.get()));
            loop.start();
            return readBeforeTimer.get();
        } finally {
            loop.stop();
        }
    }

    private static Void fail() {
        throw new IllegalStateException(BUG);
    }

    private static RouterLoop newLoop(
            UdpSocket socket, InetSocketAddress address, long maxReadingMillis, PacketSink packets) throws IOException {
        var config = new RouterConfig(UdpSocket.endpointOf(address), Internet.TESTNET, FloodfillPolicy.NEVER, 8_000, 4);
        var random = new SecureRandom();
        Harness harness = new Harness() {
            @Override
            public PacketSink incoming(PacketSink router, RouterLoop loop) {
                return packets;
            }
        };
        return new RouterLoop(
                socket,
                harness,
                maxReadingMillis,
                network -> new RouterSetup(
                        config,
                        Seed.generate(random),
                        List.of(),
                        new byte[0],
                        new SodiumCrypto(),
                        random,
                        network,
                        Instruments.NONE));
    }
}
