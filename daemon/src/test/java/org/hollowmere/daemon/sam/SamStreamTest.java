package org.hollowmere.daemon.sam;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.daemon.sam.SamClient.field;

import java.io.IOException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Base64;
import org.hollowmere.core.wire.Base32;
import org.hollowmere.daemon.bytes.Bench;
import org.hollowmere.daemon.bytes.TcpApp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class SamStreamTest {
    private static final String OK = "STREAM STATUS RESULT=OK";

    @RegisterExtension
    final Bench bench = new Bench();

    private final SamClient sam = new SamClient(bench);
    private final SamClient.Created alice = sam.create("STYLE=STREAM ID=alice");
    private final SamClient.Created bob = sam.create("STYLE=STREAM ID=bob");

    SamStreamTest() throws IOException {}

    @Test
    void dataAfterConnectIsSentInTheFirstMessage() throws IOException {
        Bench.Server service = bench.server();
        assertThat(sam.hello().ask("STREAM FORWARD ID=bob SILENT=true PORT=" + service.port()))
                .isEqualTo(OK);
        TcpApp caller = sam.hello().write(connect(bob) + "\nearly\n");

        assertThat(service.accept().readLine()).isEqualTo("early");
        assertThat(caller.readLine()).isEqualTo(OK);
        assertThat(bench.network.messages).hasSize(1);
    }

    @Test
    void manyClientsThatWriteMuchEarlyAreAllServed() throws Exception {
        assertThat(sam.hello()
                        .ask("STREAM FORWARD ID=bob SILENT=true PORT="
                                + bench.server().port()))
                .isEqualTo(OK);
        var callers = new ArrayList<TcpApp>();
        for (int i = 0; i < 120; i++) callers.add(sam.hello());
        for (TcpApp caller : callers)
            caller.write("STREAM CONNECT ID=alice DESTINATION=" + nameOf(bob) + "\n" + "x".repeat(50_000));

        for (TcpApp caller : callers) assertThat(caller.readLine()).isEqualTo(OK);
    }

    @Test
    void aClientThatWritesEarlyIsToldAsSoonAsThePeerIsFoundAndARefusalIsThenAReset() throws IOException {
        String nobody = field(sam.hello().ask("DEST GENERATE"), "PUB");
        assertThat(result("STREAM CONNECT ID=alice DESTINATION=" + nobody + "\nearly"))
                .isEqualTo("CANT_REACH_PEER");

        TcpApp caller = sam.hello();
        assertThat(caller.ask(connect(bob) + "\nearly")).isEqualTo(OK);
        assertThat(caller.ending()).isEqualTo(TcpApp.Ending.RESET);
    }

    @Test
    void aNameThatTheClientComputedCanBeConnectedToAndLookedUp() throws Exception {
        String name = nameOf(bob);
        assertThat(field(sam.hello().ask("NAMING LOOKUP NAME=" + name), "VALUE"))
                .isEqualTo(bob.destination());
        assertThat(alice.control().ask("NAMING LOOKUP NAME=" + "a".repeat(52) + ".b32.i2p"))
                .contains("KEY_NOT_FOUND");

        TcpApp acceptor = sam.hello().write("STREAM ACCEPT ID=bob SILENT=true\n");
        sam.hello().write("STREAM CONNECT ID=alice DESTINATION=" + name + "\nby name\n");
        assertThat(acceptor.readLine()).isEqualTo("by name");
    }

    @Test
    void severalAcceptsWaitAndOnlyNewClientsAreToldThePorts() throws IOException {
        TcpApp old = sam.hello("3.1");
        TcpApp recent = sam.hello("3.2");
        assertThat(old.ask("STREAM ACCEPT ID=bob")).isEqualTo(OK);
        assertThat(recent.ask("STREAM ACCEPT ID=bob")).isEqualTo(OK);

        assertThat(sam.hello().ask(connect(bob) + " FROM_PORT=5 TO_PORT=6")).isEqualTo(OK);
        assertThat(sam.hello().ask(connect(bob) + " FROM_PORT=7 TO_PORT=8")).isEqualTo(OK);
        assertThat(old.readLine()).isEqualTo(alice.destination());
        assertThat(recent.readLine()).isEqualTo(alice.destination() + " FROM_PORT=7 TO_PORT=8");
    }

    @Test
    void aStatusLineArrivesAloneEvenWhenMoreIsWaiting() throws IOException {
        TcpApp caller = sam.hello().write(connect(bob) + "\n");
        bench.reactor.runFor(2_000);
        TcpApp acceptor = sam.hello();
        assertThat(acceptor.ask("STREAM ACCEPT ID=bob")).isEqualTo(OK);
        assertThat(acceptor.poll()).isZero();
        acceptor.write("the server speaks first\n");

        assertThat(caller.readLine()).isEqualTo(OK);
        assertThat(caller.poll()).isZero();
        assertThat(caller.readLine()).isEqualTo("the server speaks first");
    }

    @Test
    void anAcceptThatWasAbandonedTakesNoStream() throws IOException {
        TcpApp gone = sam.hello();
        gone.ask("STREAM ACCEPT ID=bob");
        gone.close();
        TcpApp silent = sam.hello().write("STREAM ACCEPT ID=bob SILENT=true\n");
        sam.hello().write(connect(bob) + " SILENT=true\nhello\n");

        assertThat(silent.readLine()).isEqualTo("hello");
    }

    @Test
    void eachFailureHasItsResultCode() throws IOException {
        String nobody = field(sam.hello().ask("DEST GENERATE"), "PUB");
        assertThat(result("STREAM CONNECT ID=alice DESTINATION=" + nobody)).isEqualTo("CANT_REACH_PEER");
        assertThat(result(connect(bob))).as("nobody accepts").isEqualTo("CANT_REACH_PEER");
        assertThat(result("STREAM CONNECT ID=alice DESTINATION=AAAA")).isEqualTo("INVALID_KEY");
        assertThat(result("STREAM CONNECT ID=carol DESTINATION=" + nobody)).isEqualTo("INVALID_ID");
        assertThat(result("STREAM FORWARD ID=bob PORT=80 HOST=192.0.2.1")).isEqualTo("I2P_ERROR");
        assertThat(result("STREAM FORWARD ID=bob PORT=80 HOST=example.org")).isEqualTo("I2P_ERROR");
    }

    @Test
    void whatAClientWroteBeforeLeavingStillArrivesWhole() throws IOException {
        TcpApp acceptor = sam.hello().write("STREAM ACCEPT ID=bob SILENT=true\n");
        TcpApp caller = sam.hello();
        assertThat(caller.ask(connect(bob))).isEqualTo(OK);
        acceptor.write(new byte[100_000]).close();
        bob.control().close();

        assertThat(caller.ending()).isEqualTo(TcpApp.Ending.CLOSED);
        assertThat(caller.poll()).isEqualTo(100_000);
        bench.reactor.runUntil(() -> bench.network.online().size() == 1);
    }

    @Test
    void alsoIfTheClientComesBackAtOnceWithTheSameKeys() throws IOException {
        TcpApp acceptor = sam.hello().write("STREAM ACCEPT ID=bob SILENT=true\n");
        TcpApp caller = sam.hello();
        assertThat(caller.ask(connect(bob))).isEqualTo(OK);
        TcpApp again = sam.hello();
        acceptor.write(new byte[100_000]).close();
        bob.control().close();
        bench.reactor.runFor(1);
        again.write("SESSION CREATE STYLE=STREAM ID=bob DESTINATION=" + bob.privateKey() + "\n");

        assertThat(caller.ending()).isEqualTo(TcpApp.Ending.CLOSED);
        assertThat(caller.poll()).isEqualTo(100_000);
        assertThat(again.readLine()).startsWith("SESSION STATUS RESULT=OK");
    }

    @Test
    void alsoIfTheClientLeavesWhileTheNameIsLookedUp() throws Exception {
        TcpApp acceptor = sam.hello().write("STREAM ACCEPT ID=bob SILENT=true\n");
        sam.hello()
                .write("STREAM CONNECT ID=alice SILENT=true DESTINATION=" + bob.name() + "\nhello\n")
                .close();
        bench.reactor.runFor(20);
        alice.control().close();

        assertThat(acceptor.readLine()).isEqualTo("hello");
        assertThat(acceptor.ending()).isEqualTo(TcpApp.Ending.CLOSED);
        bench.reactor.runFor(2_000);
        assertThat(bench.network.online()).hasSize(1);
    }

    @Test
    void theEndOfASessionResetsItsOpenStreams() throws IOException {
        TcpApp acceptor = sam.hello().write("STREAM ACCEPT ID=bob SILENT=true\n");
        TcpApp caller = sam.hello();
        assertThat(caller.ask(connect(bob))).isEqualTo(OK);
        bob.control().close();

        assertThat(acceptor.ending()).isEqualTo(TcpApp.Ending.RESET);
        assertThat(caller.ending()).isEqualTo(TcpApp.Ending.RESET);
    }

    @Test
    void aPrimarySessionDispatchesStreamsByPort() throws IOException {
        var primary = sam.create("STYLE=MASTER ID=main");
        assertThat(primary.control().ask("SESSION ADD STYLE=STREAM ID=web FROM_PORT=80"))
                .contains("RESULT=OK");
        assertThat(primary.control().ask("SESSION ADD STYLE=STREAM ID=rest")).contains("RESULT=OK");
        assertThat(primary.control().ask("SESSION ADD STYLE=STREAM ID=duplicate LISTEN_PORT=80"))
                .contains("I2P_ERROR");
        assertThat(bob.control().ask("SESSION ADD STYLE=STREAM ID=extra")).contains("I2P_ERROR");
        TcpApp web = sam.hello().write("STREAM ACCEPT ID=web SILENT=true\n");
        TcpApp rest = sam.hello().write("STREAM ACCEPT ID=rest SILENT=true\n");

        sam.hello().write(connect(primary) + " TO_PORT=25\nmail\n");
        sam.hello().write(connect(primary) + " TO_PORT=80\npage\n");
        assertThat(web.readLine()).isEqualTo("page");
        assertThat(rest.readLine()).isEqualTo("mail");

        assertThat(primary.control().ask("SESSION REMOVE ID=bob")).contains("INVALID_ID");
        assertThat(primary.control().ask("SESSION REMOVE ID=web")).contains("RESULT=OK");
        assertThat(result("STREAM ACCEPT ID=web")).isEqualTo("INVALID_ID");
    }

    private String result(String command) throws IOException {
        return field(sam.hello().ask(command), "RESULT");
    }

    private static String connect(SamClient.Created to) {
        return "STREAM CONNECT ID=alice DESTINATION=" + to.destination();
    }

    private static String nameOf(SamClient.Created session) throws Exception {
        byte[] blob = Base64.getDecoder()
                .decode(session.destination().replace('-', '+').replace('~', '/'));
        return Base32.encode(MessageDigest.getInstance("SHA-256").digest(blob)) + ".b32.i2p";
    }
}
