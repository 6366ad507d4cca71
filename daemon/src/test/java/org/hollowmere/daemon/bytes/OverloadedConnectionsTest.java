package org.hollowmere.daemon.bytes;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.daemon.bytes.FakeRouter.ONE_WAY_MILLIS;
import static org.hollowmere.daemon.bytes.TcpApp.Ending.CLOSED;
import static org.hollowmere.daemon.bytes.TcpApp.Ending.RESET;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.daemon.fixture.FreePorts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Both routers are alive, and the network has little or no room for what their applications write. */
class OverloadedConnectionsTest {
    private static final int FILE_BYTES = 60_000;

    /** Those without data are about this long, and always find room on the narrow line. */
    private static final int EMPTY_FRAME_BYTES = 16;

    @RegisterExtension
    final Bench bench = new Bench();

    private record Connection(TcpApp client, TcpApp service) {}

    private final TestReactor reactor = bench.reactor;
    private final Bench.Server server = bench.server();
    private final Address site = bench.site(server.port(), new ArrayList<>());
    private final int port = listenFor(bench.byteDestinations.throwaway());
    private long allowedBytes;
    private int messagesCounted;

    OverloadedConnectionsTest() throws IOException, Refused {}

    @Test
    void anAnswerThatFindsNoRoomResetsBothEndsWithinTwoMinutes() throws IOException {
        Connection connection = connect(port, 1).getFirst();
        bench.network.admitsLength = bytes -> bytes <= EMPTY_FRAME_BYTES;
        long start = reactor.now();

        connection.service.write(new byte[5_000]);

        assertThat(connection.client.ending()).isEqualTo(RESET);
        assertThat(connection.service.ending()).isEqualTo(RESET);
        assertThat(reactor.now() - start).isLessThan(120_000);
    }

    @Test
    void soDoesCreditThatFindsNoRoom() throws IOException {
        Connection connection = connect(port, 1).getFirst();
        bench.network.admitsLength = bytes -> bytes > EMPTY_FRAME_BYTES;
        long start = reactor.now();

        connection.client.write(new byte[ReceiveWindow.FIRST + 5_000]);

        assertThat(connection.service.ending()).isEqualTo(RESET);
        assertThat(reactor.now() - start).isLessThan(120_000);
    }

    @Test
    void anIdleConnectionNeedsNoRoom() throws IOException {
        Connection connection = connect(port, 1).getFirst();
        var asked = new ArrayList<Integer>();
        bench.network.admitsLength = bytes -> !asked.add(bytes);
        bench.network.offerRoom(site);
        assertThat(asked).isEmpty();

        reactor.runFor(300_000);
        bench.network.admitsLength = _ -> true;
        connection.service.write("still here\n");
        assertThat(connection.client.readLine()).isEqualTo("still here");
    }

    /** In equal shares, all would crawl for over ten minutes. */
    @Test
    void inALastingOverloadTheFirstFinishAndTheRestAreReset() throws IOException {
        List<Connection> all = download(200, 16_000);

        reactor.runFor(240_000);

        long end = reactor.now();
        assertThat(all).allMatch(each -> each.client.ending() == RESET || each.client.poll() == FILE_BYTES);
        assertThat(reactor.now() - end).isLessThan(ONE_WAY_MILLIS);
        assertThat(all).filteredOn(each -> each.client.ending() == CLOSED).hasSizeGreaterThanOrEqualTo(32);
    }

    @Test
    void meanwhileShortAnswersAndOtherVisitorsDoNotWaitBehindThem() throws IOException, Refused {
        Connection chat = connect(port, 1).getFirst();
        Connection other =
                connect(listenFor(bench.byteDestinations.throwaway()), 1).getFirst();
        download(200, 16_000);
        reactor.runFor(30_000);
        long start = reactor.now();

        chat.service.write("short\n");
        other.service.write(new byte[5_000]);

        assertThat(chat.client.readLine()).isEqualTo("short");
        assertThat(other.client.readBytes(5_000)).containsOnly(0);
        assertThat(reactor.now() - start).isLessThan(30_000);
    }

    @Test
    void aBrowsersConnectionsAllFinishOnTheNarrowestLine() throws IOException {
        assertThat(download(32, 8_000))
                .allMatch(each -> each.client.ending() == CLOSED && each.client.poll() == FILE_BYTES);
    }

    /** The line could carry eight of them in that time. */
    @Test
    @ExpectedToFail(value = "journal/bugs/long-connections-crawl-in-overload.md", withExceptions = AssertionError.class)
    void ofTwentyLongOnesSomeFinishEarly() throws IOException {
        int bytes = 500_000;
        List<Connection> all = download(20, bytes, 40_000);

        reactor.runFor(100_000);

        assertThat(all).filteredOn(each -> each.client.poll() == bytes).hasSizeGreaterThanOrEqualTo(4);
    }

    private List<Connection> download(int files, int bytesPerSecond) throws IOException {
        return download(files, FILE_BYTES, bytesPerSecond);
    }

    private List<Connection> download(int files, int fileBytes, int bytesPerSecond) throws IOException {
        List<Connection> all = connect(port, files);
        bench.network.admitsLength = bytes -> {
            for (; messagesCounted < bench.network.messages.size(); messagesCounted++)
                allowedBytes -= bench.network.messages.get(messagesCounted).length;
            return bytes <= EMPTY_FRAME_BYTES || bytes <= allowedBytes;
        };
        refill(bytesPerSecond);
        for (Connection each : all) each.service.write(new byte[fileBytes]).shutOutput();
        return all;
    }

    private void refill(int bytesPerSecond) {
        allowedBytes = Math.min(allowedBytes + bytesPerSecond / 10, 2L * ByteFrame.MAX_DATA);
        bench.network.offerRoom(site);
        reactor.after(100, () -> refill(bytesPerSecond));
    }

    private List<Connection> connect(int localPort, int count) throws IOException {
        var all = new ArrayList<Connection>();
        for (int i = 0; i < count; i++) all.add(new Connection(bench.connect(localPort), server.accept()));
        reactor.runFor(10 * ONE_WAY_MILLIS);
        return all;
    }

    private int listenFor(ByteDestination visitor) throws IOException {
        int free = FreePorts.next();
        bench.ports.listen(free, new byte[0], socket -> {
            try {
                Splice.call(socket, visitor.connect(site, new Ports(7, 80)), null, reactor);
            } catch (Refused e) {
                throw new AssertionError(e);
            }
        });
        return free;
    }
}
