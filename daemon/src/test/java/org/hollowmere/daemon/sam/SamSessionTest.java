package org.hollowmere.daemon.sam;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.daemon.sam.SamClient.field;

import java.io.IOException;
import java.util.Arrays;
import java.util.Base64;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.daemon.bytes.Bench;
import org.hollowmere.daemon.bytes.I2pKeys;
import org.hollowmere.daemon.bytes.TcpApp;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SamSessionTest {
    @RegisterExtension
    final Bench bench = new Bench();

    private final SamClient sam = new SamClient(bench);

    SamSessionTest() throws IOException {}

    @ParameterizedTest
    @CsvSource({
        "HELLO VERSION, RESULT=OK VERSION=3.3",
        "HELLO VERSION MIN=3.0 MAX=3.0, RESULT=OK VERSION=3.0",
        "HELLO VERSION MIN=3 MAX=3.2, RESULT=OK VERSION=3.2",
        "HELLO VERSION MIN=1 MAX=4.0, RESULT=OK VERSION=3.3",
        "HELLO VERSION MIN=3.4, RESULT=NOVERSION",
        "HELLO VERSION MAX=2.0, RESULT=NOVERSION"
    })
    void theNewestCommonVersionIsAgreed(String hello, String reply) throws IOException {
        assertThat(bench.connect(sam.port).ask(hello)).startsWith("HELLO REPLY " + reply);
    }

    @Test
    void commandsAfterAnHttpRequestAreNotExecuted() throws IOException {
        TcpApp page = bench.connect(sam.port)
                .write(
                        "POST / HTTP/1.1\r\n\r\nHELLO VERSION\nSESSION CREATE STYLE=STREAM ID=a DESTINATION=TRANSIENT\n");
        assertThat(page.readLine()).contains("I2P_ERROR");
        assertThat(page.ending()).isEqualTo(TcpApp.Ending.CLOSED);
        assertThat(bench.network.online()).isEmpty();
    }

    @Test
    void aClientWithManyCommandsLetsOthersHaveTheirTurnAndGetsEveryReply() throws IOException {
        TcpApp busy = sam.hello();
        int commands = 20 * SamConnection.COMMANDS_PER_TURN;
        busy.write("PING\n".repeat(commands)).shutOutput();

        assertThat(sam.hello().ask("PING")).isEqualTo("PONG");
        assertThat(busy.poll()).isLessThan(commands * "PONG\n".length());
        assertThat(busy.ending()).isEqualTo(TcpApp.Ending.CLOSED);
        assertThat(busy.poll()).isEqualTo(commands * "PONG\n".length());
    }

    /** Together these are 16 MB, and the bridge takes forty times as many connections. */
    @Test
    void notEveryConnectionMayHoldAnUnfinishedDatagram() throws IOException {
        String unfinished = "DATAGRAM SEND SIZE=32768 " + "x".repeat(8_000) + "\n" + "x".repeat(32_000);
        TcpApp last = sam.hello();
        for (int i = 0; i < 400; i++) last = sam.hello().write(unfinished);
        assertThat(last.ending()).isEqualTo(TcpApp.Ending.RESET);
    }

    @Test
    void connectionsThatHoardDoNotCostAnotherItsHalfWrittenCommand() throws IOException {
        TcpApp modest = sam.hello().write("PI");
        String unfinished = "DATAGRAM SEND SIZE=32768\n" + "x".repeat(32_000);
        for (int i = 0; i < 200; i++) sam.hello().write(unfinished);
        assertThat(modest.ask("NG")).isEqualTo("PONG");
        assertThat(sam.hello().ask("PING")).isEqualTo("PONG");
    }

    @Test
    void soDoesOneThatShutsItsOutputAndReadsLate() throws IOException {
        TcpApp late = sam.hello();
        int commands = 5_000; // Their replies are more than the kernel holds.
        int reply = late.ask("DEST GENERATE").length() + 1;
        late.write("DEST GENERATE\n".repeat(commands)).shutOutput();
        bench.reactor.runFor(60_000);

        assertThat(late.ending()).isEqualTo(TcpApp.Ending.CLOSED);
        assertThat(late.poll()).isEqualTo(commands * reply);
    }

    @Test
    void anUnterminatedLineClosesTheConnection() throws IOException {
        assertThat(sam.hello().write("x".repeat(SamConnection.MAX_LINE)).ending())
                .isEqualTo(TcpApp.Ending.RESET);
    }

    @Test
    void generatedKeysHaveTheLayoutThatClientsParse() throws IOException {
        String reply = sam.hello().ask("DEST GENERATE SIGNATURE_TYPE=EdDSA_SHA512_Ed25519");
        byte[] destination = decode(field(reply, "PUB"));
        byte[] privateKey = decode(field(reply, "PRIV"));

        assertThat(field(reply, "PUB")).matches("[A-Za-z0-9~=-]{516,528}");
        assertThat(field(reply, "PRIV").length()).isGreaterThanOrEqualTo(884);
        assertThat(destination).hasSize(387 + Bytes.u16(destination, 385));
        assertThat(Arrays.copyOf(privateKey, destination.length)).isEqualTo(destination);
    }

    @Test
    void aSavedKeyReopensTheSameDestinationAtOnceEvenWithoutItsPadding() throws IOException {
        var first = sam.create("STYLE=STREAM ID=a");
        String create = "SESSION CREATE STYLE=STREAM ID=b DESTINATION="
                + first.privateKey().replace("=", "");
        assertThat(sam.hello().ask(create)).contains("RESULT=DUPLICATED_DEST");
        assertThat(sam.hello().ask("SESSION CREATE STYLE=STREAM ID=a DESTINATION=TRANSIENT"))
                .contains("RESULT=DUPLICATED_ID");

        first.control().close();
        TcpApp again = sam.hello();
        assertThat(again.ask(create))
                .isEqualTo("SESSION STATUS RESULT=OK DESTINATION="
                        + first.privateKey().replace("=", ""));
        assertThat(field(again.ask("NAMING LOOKUP NAME=ME"), "VALUE")).isEqualTo(first.destination());
        assertThat(bench.network.online()).hasSize(1);
    }

    @Test
    void aSessionEndsWithItsConnectionEvenBeforeItIsReady() throws IOException {
        TcpApp closedEarly = sam.hello().write("SESSION CREATE STYLE=STREAM ID=a DESTINATION=TRANSIENT\n");
        bench.reactor.runUntil(() -> !bench.network.online().isEmpty());
        closedEarly.close();
        bench.reactor.runFor(500);
        assertThat(bench.network.online()).isEmpty();
    }

    @Test
    void aKeyFromARealI2pRouterIsRefusedRatherThanGivenAnotherName() throws IOException {
        String key = field(sam.hello().ask("DEST GENERATE"), "PRIV");
        String foreign = (key.startsWith("A") ? "B" : "A") + key.substring(1);
        assertThat(sam.hello().ask("SESSION CREATE STYLE=STREAM ID=a DESTINATION=" + foreign))
                .contains("RESULT=INVALID_KEY");
    }

    @ParameterizedTest
    @CsvSource({
        "i2cp.dontPublishLeaseSet=true, false",
        "i2cp.dontpublishleaseset=TRUE, false",
        "i2cp.dontPublishLeaseSet=false, true"
    })
    void aSessionThatAsksNotToBePublishedCanCallButCannotBeFound(String option, boolean isFound)
            throws IOException, Malformed {
        SamClient.Created server = sam.create("STYLE=STREAM ID=server");
        SamClient.Created shy = sam.create("STYLE=STREAM ID=shy " + option);

        assertThat(server.control().ask("NAMING LOOKUP NAME=" + shy.name()).contains("RESULT=OK"))
                .isEqualTo(isFound);
        assertThat(sam.hello().ask("STREAM ACCEPT ID=shy")).contains("RESULT=OK");
        assertThat(sam.hello()
                        .ask("STREAM CONNECT ID=server DESTINATION=" + shy.destination())
                        .contains("RESULT=OK"))
                .isEqualTo(isFound);
        assertThat(sam.hello().ask("STREAM ACCEPT ID=server")).contains("RESULT=OK");
        assertThat(sam.hello().ask("STREAM CONNECT ID=shy DESTINATION=" + server.destination()))
                .contains("RESULT=OK");
    }

    @Test
    void namesAreLookedUpAndPipelinedCommandsAnsweredInOrder() throws IOException, Malformed {
        TcpApp client = sam.hello();
        client.write("""
                SESSION CREATE STYLE=STREAM ID="my app" DESTINATION=TRANSIENT inbound.length=0
                NAMING LOOKUP NAME=ME
                PING one two
                NAMING LOOKUP NAME=forum.i2p
                """);
        assertThat(client.readLine()).startsWith("SESSION STATUS RESULT=OK DESTINATION=");
        String me = field(client.readLine(), "VALUE");
        assertThat(client.readLine()).isEqualTo("PONG one two");
        assertThat(client.readLine()).isEqualTo("NAMING REPLY RESULT=KEY_NOT_FOUND NAME=forum.i2p");

        Address address = I2pKeys.parseDestination(me);
        assertThat(field(sam.hello().ask("NAMING LOOKUP NAME=" + address.revealText()), "VALUE"))
                .isEqualTo(me);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "i2cp.enableAccessList=true",
                "i2cp.enableBlackList=TRUE i2cp.accessList=abc",
                "i2cp.leaseSetAuthType=2",
                "i2cp.leaseSetType=5",
                "i2cp.encryptLeaseSet=true",
                "i2cp.leaseSetSecret=abc",
                "i2cp.leaseSetClient.psk.0=a:b"
            })
    void aSessionThatAsksToKeepVisitorsOutIsRefused(String options) throws IOException {
        assertThat(sam.hello().ask("SESSION CREATE STYLE=STREAM ID=a DESTINATION=TRANSIENT " + options))
                .contains("RESULT=I2P_ERROR", "not supported");
        assertThat(bench.network.online()).isEmpty();

        String harmless =
                "i2cp.enableAccessList=false i2cp.leaseSetAuthType=0 i2cp.leaseSetType=3 i2cp.leaseSetEncType=4,0";
        assertThat(sam.create("STYLE=PRIMARY ID=b " + harmless)
                        .control()
                        .ask("SESSION ADD STYLE=STREAM ID=c " + options))
                .contains("RESULT=I2P_ERROR");
    }

    @Test
    void theUnusedBytesOfAPrivateKeyMayBeAnything() throws IOException {
        String generated = sam.hello().ask("DEST GENERATE");
        byte[] key = decode(field(generated, "PRIV"));
        Arrays.fill(key, 391, 391 + 256, (byte) 7);
        String changed =
                Base64.getEncoder().encodeToString(key).replace('+', '-').replace('/', '~');

        TcpApp control = bench.connect(Bench.IPV6_LOOPBACK, sam.port);
        control.ask("HELLO VERSION");
        assertThat(control.ask("SESSION CREATE STYLE=STREAM ID=a DESTINATION=" + changed))
                .contains("RESULT=OK");
        assertThat(field(control.ask("NAMING LOOKUP NAME=ME"), "VALUE")).isEqualTo(field(generated, "PUB"));
    }

    @Test
    void aNewSessionWaitsForThePlaceOfOneThatIsClosing() throws IOException {
        bench.network.maxDestinations = 1;
        var first = sam.create("STYLE=STREAM ID=a");
        String create = "SESSION CREATE STYLE=STREAM ID=b DESTINATION=TRANSIENT";
        TcpApp again = sam.hello();
        assertThat(again.ask(create)).contains("no_capacity");

        first.control().close();
        bench.reactor.runFor(1);
        assertThat(again.ask(create)).contains("RESULT=OK");
    }

    @Test
    void aClientThatLeavesWhileItWaitsGetsNoSession() throws IOException {
        var first = sam.create("STYLE=STREAM ID=a");
        TcpApp again = sam.hello();
        first.control().close();
        bench.reactor.runFor(1);
        again.write("SESSION CREATE STYLE=STREAM ID=a DESTINATION=" + first.privateKey() + "\n")
                .close();

        bench.reactor.runFor(500);
        assertThat(bench.network.online()).isEmpty();
    }

    private static byte[] decode(String text) {
        return Base64.getDecoder().decode(text.replace('-', '+').replace('~', '/'));
    }
}
