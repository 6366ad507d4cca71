package org.hollowmere.daemon.sam;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.util.ArrayDeque;
import org.hollowmere.daemon.bytes.Bench;
import org.hollowmere.daemon.bytes.FakeRouter;
import org.hollowmere.daemon.bytes.LocalPorts;
import org.hollowmere.daemon.bytes.TcpApp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SamDatagramTest {
    @RegisterExtension
    final Bench bench = new Bench();

    private final SamClient sam = new SamClient(bench);
    private final DatagramChannel udp = DatagramChannel.open().bind(new InetSocketAddress(LocalPorts.LOOPBACK, 0));
    private final String toUdp = " PORT=" + udp.socket().getLocalPort();
    private final ArrayDeque<String> forwarded = new ArrayDeque<>();

    SamDatagramTest() throws IOException {
        bench.reactor.register(udp, SelectionKey.OP_READ, _ -> {
            var packet = ByteBuffer.allocate(1 << 16);
            if (udp.receive(packet) != null) {
                forwarded.add(US_ASCII.decode(packet.flip()).toString());
            }
        });
    }

    @Test
    void aRepliableDatagramNamesItsSenderAndCanBeAnswered() throws IOException {
        var alice = sam.create("STYLE=DATAGRAM ID=alice" + toUdp);
        var bob = sam.create("STYLE=DATAGRAM ID=bob");

        send("3.2 alice " + bob.destination() + " TO_PORT=9\nping\n");
        assertThat(bob.control().readLine())
                .isEqualTo("DATAGRAM RECEIVED DESTINATION=" + alice.destination() + " SIZE=5 FROM_PORT=0 TO_PORT=9");
        assertThat(bob.control().readLine()).isEqualTo("ping");

        bob.control().write("DATAGRAM SEND DESTINATION=" + alice.destination() + " SIZE=4\npo");
        bench.reactor.runFor(10);
        bob.control().write("ng");
        assertThat(receive()).isEqualTo(bob.destination() + "\npong");
    }

    @Test
    void aPrimarySessionDispatchesDatagramsByProtocolAndPort() throws IOException {
        var server = sam.create("STYLE=PRIMARY ID=server");
        add(server.control(), "STYLE=DATAGRAM ID=signed" + toUdp);
        add(server.control(), "STYLE=RAW ID=dns LISTEN_PORT=53" + toUdp);
        add(server.control(), "STYLE=RAW ID=anything LISTEN_PROTOCOL=0 HEADER=true" + toUdp);
        var client = sam.create("STYLE=PRIMARY ID=client");
        add(client.control(), "STYLE=RAW ID=raw");
        add(client.control(), "STYLE=DATAGRAM ID=named FROM_PORT=4");

        send("3.3 raw " + server.destination() + " TO_PORT=53\none");
        assertThat(receive()).isEqualTo("one");
        send("3.3 raw " + server.destination() + " TO_PORT=53 PROTOCOL=99\ntwo");
        assertThat(receive()).isEqualTo("FROM_PORT=0 TO_PORT=53 PROTOCOL=99\ntwo");
        send("3.3 named " + server.destination() + "\nthree");
        assertThat(receive()).isEqualTo(client.destination() + " FROM_PORT=4 TO_PORT=0\nthree");
    }

    @Test
    void whatCannotBeSentIsDroppedAndThePortStillWorks() throws IOException {
        var bob = sam.create("STYLE=RAW ID=bob" + toUdp);
        sam.create("STYLE=RAW ID=alice");
        String head = "3.0 alice " + bob.destination();

        send("no line");
        send("3.0 nobody " + bob.destination() + "\nlost");
        send(head + " PROTOCOL=6\nnot a stream");
        send(head + "\n" + "x".repeat(DatagramSubsession.MAX_PAYLOAD + 1));
        send(head + "\nfine");
        assertThat(receive()).isEqualTo("fine");
    }

    @Test
    void noneComesBeforeTheAnswerToSessionCreate() throws IOException {
        sam.create("STYLE=RAW ID=alice");
        var bob = sam.hello();
        String keys = bob.ask("DEST GENERATE");
        bench.network.storesAliases = false;
        bob.write("SESSION CREATE STYLE=RAW ID=bob DESTINATION=" + SamClient.field(keys, "PRIV") + "\n");
        bench.reactor.runFor(FakeRouter.BUILD_MILLIS + 1_000);

        send("3.0 alice " + SamClient.field(keys, "PUB") + "\nearly\n");

        assertThat(bob.readLine()).startsWith("SESSION STATUS RESULT=OK");
        assertThat(bob.readLine()).startsWith("RAW RECEIVED");
        assertThat(bob.readLine()).isEqualTo("early");
    }

    @Test
    void aDatagramToANameArrivesThoughItsSenderLeavesAtOnce() throws Exception {
        var alice = sam.create("STYLE=DATAGRAM ID=alice");
        var bob = sam.create("STYLE=DATAGRAM ID=bob");
        alice.control()
                .write("DATAGRAM SEND SIZE=3 DESTINATION=" + bob.name() + "\nhi\n")
                .close();

        assertThat(bob.control().readLine()).startsWith("DATAGRAM RECEIVED");
        assertThat(bob.control().readLine()).isEqualTo("hi");
    }

    @Test
    void aClientWhoseLocalhostIsIpv6SendsAndReceivesThere() throws IOException {
        try (var own = DatagramChannel.open().bind(new InetSocketAddress(Bench.IPV6_LOOPBACK, 0))) {
            own.configureBlocking(false);
            TcpApp control = bench.connect(Bench.IPV6_LOOPBACK, sam.port);
            control.ask("HELLO VERSION");
            control.ask("SESSION CREATE DESTINATION=TRANSIENT STYLE=RAW ID=six HOST=localhost PORT="
                    + own.socket().getLocalPort());
            String six = SamClient.field(control.ask("NAMING LOOKUP NAME=ME"), "VALUE");
            String four = sam.create("STYLE=RAW ID=four" + toUdp).destination();

            send("3.0 four " + six + "\nping");
            own.send(
                    US_ASCII.encode("3.0 six " + four + "\npong"),
                    new InetSocketAddress(Bench.IPV6_LOOPBACK, sam.port - 1));
            assertThat(receive()).isEqualTo("pong");
            bench.reactor.runFor(5_000);
            var packet = ByteBuffer.allocate(16);
            own.receive(packet);
            assertThat(US_ASCII.decode(packet.flip()).toString()).isEqualTo("ping");
        }
    }

    private static void add(TcpApp control, String options) {
        assertThat(control.ask("SESSION ADD " + options)).startsWith("SESSION STATUS RESULT=OK");
    }

    private void send(String packet) throws IOException {
        udp.send(US_ASCII.encode(packet), new InetSocketAddress(LocalPorts.LOOPBACK, sam.port - 1));
    }

    private String receive() {
        bench.reactor.runUntil(() -> !forwarded.isEmpty());
        return forwarded.remove();
    }
}
