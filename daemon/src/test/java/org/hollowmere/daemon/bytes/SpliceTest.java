package org.hollowmere.daemon.bytes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.daemon.bytes.FakeRouter.ONE_WAY_MILLIS;
import static org.hollowmere.daemon.bytes.TcpApp.Ending.CLOSED;
import static org.hollowmere.daemon.bytes.TcpApp.Ending.RESET;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.WireWriter;
import org.hollowmere.daemon.fixture.FreePorts;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.node.SocketOwners;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Two TCP connections joined by a byte stream. Times are virtual, so they count round trips and not speed. */
class SpliceTest {
    @RegisterExtension
    final Bench bench = new Bench();

    private final TestReactor reactor = bench.reactor;
    private final List<ByteStream> calls = new ArrayList<>();
    private final ByteDestination visitor = bench.byteDestinations.throwaway();
    private final Bench.Server server = bench.server();
    private final Address site = bench.site(server.port(), calls);
    private final int port = FreePorts.next();

    SpliceTest() throws IOException, Refused {
        bench.ports.listen(port, new byte[0], socket -> {
            try {
                Splice.call(socket, visitor.connect(site, new Ports(7, 80)), null, reactor);
            } catch (Refused e) {
                throw new AssertionError(e);
            }
        });
    }

    @Test
    void aRequestAndItsAnswerAreTwoMessagesAndOneRoundTrip() throws IOException {
        long start = reactor.now();
        TcpApp client = bench.connect(port).write("question\n");
        TcpApp service = server.accept();
        assertThat(service.readLine()).isEqualTo("question");
        service.write("answer\n");

        assertThat(client.readLine()).isEqualTo("answer");
        assertThat(reactor.now() - start).isLessThan(3 * ONE_WAY_MILLIS);
        reactor.runFor(10_000);
        assertThat(bench.network.messages).hasSize(2);
        assertThat(calls.getFirst().ports()).isEqualTo(new Ports(7, 80));
    }

    @Test
    void oneDirectionClosesWhileTheOtherStaysOpen() throws IOException {
        TcpApp client = bench.connect(port).write("all of it\n");
        client.shutOutput();
        TcpApp service = server.accept();
        assertThat(service.ending()).isEqualTo(CLOSED);
        assertThat(service.readLine()).isEqualTo("all of it");

        reactor.runFor(200_000);
        service.write("late answer\n").close();
        assertThat(client.ending()).isEqualTo(CLOSED);
        assertThat(client.readLine()).isEqualTo("late answer");
        reactor.runUntil(visitor::isIdle);
    }

    /** On a line of 512 kbit/s, what six streams had been allowed took over 45 s, and all were reset. */
    @Test
    void downloadsThatBeginTogetherOfferNoMoreThanTheRouterAdmits() throws IOException {
        var clients = new ArrayList<TcpApp>();
        var services = new ArrayList<TcpApp>();
        for (int i = 0; i < 20; i++) {
            clients.add(bench.connect(port));
            services.add(server.accept());
        }
        reactor.runFor(10 * ONE_WAY_MILLIS);
        IntSupplier offered =
                () -> bench.network.messages.stream().mapToInt(it -> it.length).sum();
        bench.network.admitsLength = bytes -> bytes <= 4_000 || offered.getAsInt() + bytes <= 256 << 10;

        for (TcpApp service : services) service.write(new byte[60_000]);
        reactor.runFor(ONE_WAY_MILLIS);

        assertThat(offered.getAsInt()).isBetween(200_000, 400_000);
        bench.network.admitsLength = _ -> true;
        for (TcpApp client : clients) assertThat(client.readBytes(60_000)).containsOnly(0);
    }

    /** It was closed, and the kernel then gave up on the rest of the answer after five minutes. */
    @Test
    void aSocketStaysOpenUntilItsPausedReaderHasTakenTheEnd() throws Exception {
        try (SocketChannel channel = SocketChannel.open().setOption(StandardSocketOptions.SO_RCVBUF, 2048)) {
            channel.connect(new InetSocketAddress(LocalPorts.LOOPBACK, port));
            channel.shutdownOutput();
            server.accept().write(new byte[12_000]).close();
            reactor.runUntil(visitor::isIdle);
            reactor.runFor(60_000);
            assertThat(SocketOwners.isConnected((InetSocketAddress) channel.getRemoteAddress(), (InetSocketAddress)
                            channel.getLocalAddress()))
                    .isTrue();

            assertThat(Channels.newInputStream(channel).readAllBytes()).hasSize(12_000);
            // The kernel's last ack takes real time.
            Run.await("the sockets to close", () -> {
                reactor.runFor(5_000);
                return bench.ports.sockets() == 0;
            });
        }
    }

    @Test
    void aResetArrivesAsAResetAfterWhatWasWritten() throws IOException {
        TcpApp client = bench.connect(port);
        server.accept().write("half a page\n").reset();

        assertThat(client.readLine()).isEqualTo("half a page");
        assertThat(client.ending()).isEqualTo(RESET);
    }

    @Test
    void aReaderIsResetWhenTheWritersRouterDiesSilently() throws IOException {
        TcpApp client = bench.connect(port);
        server.accept().write("half a page\n");
        assertThat(client.readLine()).isEqualTo("half a page");

        bench.network.kill(site);
        assertThat(client.ending()).isEqualTo(RESET);
    }

    @Test
    void aSiteWhoseLineIsFullResetsItsReaderWithinTwoMinutesOfTheVisitorsDeath() throws IOException {
        bench.connect(port).write("question\n");
        TcpApp service = server.accept();
        assertThat(service.readLine()).isEqualTo("question");
        reactor.runFor(10 * ONE_WAY_MILLIS);
        bench.network.admitsLength = _ -> false;

        long killedAt = reactor.now();
        bench.network.online().stream().filter(address -> !address.equals(site)).forEach(bench.network::kill);

        assertThat(service.ending()).isEqualTo(RESET);
        assertThat(reactor.now() - killedAt).isLessThan(120_000);
    }

    @Test
    void aReaderThatStallsForMinutesBlocksTheWriterAndLosesNothing() throws IOException {
        byte[] file = Bytes.random(new SplittableRandom(Seeds.of(2)), 40 << 20);
        TcpApp client = bench.connect(port);
        TcpApp service = server.accept();
        ByteBuffer rest = ByteBuffer.wrap(file);
        long resume = reactor.now() + 290_000;
        reactor.runUntil(() -> offerSome(service, rest, resume));
        assertThat(bytesSent()).isLessThan(file.length / 2);

        reactor.runUntil(() -> client.poll() >= 0 && offerSome(service, rest, Long.MAX_VALUE));
        service.close();
        assertThat(client.ending()).isEqualTo(CLOSED);
        assertThat(client.readBytes(client.poll())).isEqualTo(file);
    }

    /** The kernel takes the first megabytes at once, so the window is at its widest when the reading slows. */
    @Test
    void anUploadToASlowButSteadyReaderIsNotReset() throws IOException {
        TcpApp client = bench.connect(port);
        TcpApp service = server.accept();
        ByteBuffer rest = ByteBuffer.allocate(20 << 20);
        for (int second = 0; second < 1_200; second++) {
            offerSome(client, rest, 0);
            service.pollAtMost(1_000);
            reactor.runFor(1_000);
        }

        reactor.runUntil(() -> service.poll() >= 0 && offerSome(client, rest, Long.MAX_VALUE));
        client.close();
        assertThat(service.ending()).isEqualTo(CLOSED);
        assertThat(service.poll()).isEqualTo(rest.capacity());
    }

    /** Half of that speed, in the steps in which a kernel with large buffers shows it. */
    @Test
    void norIsOneToAReaderOf500BytesASecond() throws IOException {
        TcpApp client = bench.connect(port);
        TcpApp service = server.accept();
        ByteBuffer rest = ByteBuffer.allocate(20 << 20);
        for (int second = 1; second <= 1_200; second++) {
            offerSome(client, rest, 0);
            for (int piece = 0; second % 400 == 0 && piece < 4; piece++) service.pollAtMost(50_000);
            reactor.runFor(1_000);
        }

        reactor.runUntil(() -> service.poll() >= 0 && offerSome(client, rest, Long.MAX_VALUE));
        client.close();
        assertThat(service.ending()).isEqualTo(CLOSED);
        assertThat(service.poll()).isEqualTo(rest.capacity());
    }

    @Test
    void anUploadThatNobodyReadsEndsWithinFiveMinutesOfItsApplication() throws IOException {
        TcpApp client = bench.connect(port);
        var _ = server.accept();
        ByteBuffer rest = ByteBuffer.allocate(40 << 20);
        for (int second = 0; second < 1_000; second++) {
            offerSome(client, rest, 0);
            reactor.runFor(1_000);
        }
        assertThat(visitor.isIdle()).isFalse();

        client.close();
        reactor.runFor(310_000);
        assertThat(visitor.isIdle()).isTrue();
    }

    /** The buffers on the way take all of it at once, so the half-close comes long before the reader is done. */
    @Test
    void aHalfClosedUploadToASlowButSteadyReaderGetsItsAnswer() throws IOException {
        TcpApp client = bench.connect(port);
        TcpApp service = server.accept();
        ByteBuffer rest = ByteBuffer.allocate(1_000_000);
        reactor.runUntil(() -> offerSome(client, rest, Long.MAX_VALUE));
        client.shutOutput();
        for (int second = 0; second < 1_000; second++) {
            service.pollAtMost(1_000);
            reactor.runFor(1_000);
        }

        assertThat(service.ending()).isEqualTo(CLOSED);
        service.write("received\n").close();
        assertThat(client.ending()).isEqualTo(CLOSED);
        assertThat(client.readLine()).isEqualTo("received");
    }

    @Test
    void theWaitForAnAnswerEndsWithinHoursHoweverLongTheUpload() throws IOException {
        TcpApp client = bench.connect(port);
        TcpApp service = server.accept();
        ByteBuffer rest = ByteBuffer.allocate(20 << 20);
        reactor.runUntil(() -> service.poll() >= 0 && offerSome(client, rest, Long.MAX_VALUE));
        client.shutOutput();
        assertThat(service.ending()).isEqualTo(CLOSED);

        reactor.runFor(126 * 60_000);
        assertThat(visitor.isIdle()).isTrue();
    }

    @Test
    void creditLetsAMegabyteThroughInEachRoundTrip() throws IOException {
        int megabytes = 24;
        TcpApp client = bench.connect(port);
        TcpApp service = server.accept();
        ByteBuffer rest = ByteBuffer.allocate(megabytes << 20);
        long start = reactor.now();
        reactor.runUntil(() -> {
            offerSome(service, rest, 0);
            return client.poll() == rest.capacity();
        });
        assertThat((reactor.now() - start) / (2 * ONE_WAY_MILLIS)).isLessThan(megabytes);
    }

    @Test
    void withNoRoomForLongMessagesOneShortOneGoesInEachRoundTrip() throws IOException {
        bench.network.admitsLength = bytes -> bytes <= 4_000;
        TcpApp client = bench.connect(port).write("question\n");
        TcpApp service = server.accept();
        assertThat(service.readLine()).isEqualTo("question");
        long start = reactor.now();
        String answer = "a".repeat(10_000);
        service.write(answer + "\n");

        assertThat(client.readLine()).isEqualTo(answer);
        assertThat((reactor.now() - start) / (2 * ONE_WAY_MILLIS)).isBetween(9L, 12L);
    }

    /** A congested router favours a long message that shorter ones have overtaken. */
    @Test
    void roomForAFullFrameIsNotTakenForRoomForAShorterOne() throws IOException {
        bench.network.admitsLength = bytes -> bytes <= 4_000 || bytes > 8_100;
        TcpApp client = bench.connect(port).write("question\n");
        TcpApp service = server.accept();
        assertThat(service.readLine()).isEqualTo("question");
        String answer = "a".repeat(8_000);
        service.write(answer + "\n").close();

        assertThat(client.ending()).isEqualTo(CLOSED);
        assertThat(client.readLine()).isEqualTo(answer);
    }

    /** Transfers and short messages are admitted apart. The end of an upload was refused, which reset it. */
    @Test
    void norForRoomForTheEndOfTheInput() throws IOException {
        TcpApp client = bench.connect(port).write("question\n");
        TcpApp service = server.accept();
        assertThat(service.readLine()).isEqualTo("question");
        long until = reactor.now() + 2 * ONE_WAY_MILLIS;
        bench.network.admitsLength = bytes -> bytes > 4_000 || reactor.now() >= until;
        String answer = "a".repeat(8_000);
        service.write(answer + "\n").close();

        assertThat(client.ending()).isEqualTo(CLOSED);
        assertThat(client.readLine()).isEqualTo(answer);
    }

    @Test
    void aPeerThatSendsBeyondItsCreditIsDisconnected() throws Refused {
        Stream hostile = visitor.destination().connect(site);
        WireWriter opening = new StreamHeader(StreamHeader.STREAM, Ports.NONE).write(new WireWriter());
        hostile.send(
                new Message(new ByteFrame(false, 0, new byte[1]).write(opening).toBytes()));
        TcpApp service = server.accept();
        hostile.send(new Message(new ByteFrame(false, 0, new byte[ReceiveWindow.FIRST])
                .write(new WireWriter())
                .toBytes()));

        assertThat(service.ending()).isEqualTo(RESET);
        assertThat(service.poll()).isEqualTo(1);
    }

    @Test
    void aFirstMessageWithoutAHeaderNeverReachesTheService() throws Refused {
        Stream stranger = visitor.destination().connect(site);
        stranger.send(new Message(Bytes.ascii("GET / HTTP/1.0\r\n\r\n")));

        reactor.runFor(3 * ONE_WAY_MILLIS);
        assertThat(stranger.hasRoom()).isFalse();
        assertThat(calls).isEmpty();
    }

    /** Whether everything is written, or it is time to stop. Small writes keep the JDK from copying the whole buffer each time. */
    private boolean offerSome(TcpApp writer, ByteBuffer rest, long stopAt) {
        ByteBuffer piece = rest.slice(rest.position(), Math.min(rest.remaining(), 256 << 10));
        writer.offer(piece);
        rest.position(rest.position() + piece.position());
        return !rest.hasRemaining() || reactor.now() >= stopAt;
    }

    private int bytesSent() {
        return bench.network.messages.stream()
                .mapToInt(message -> message.length)
                .sum();
    }
}
