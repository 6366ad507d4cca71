package org.hollowmere.daemon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.client.Fields;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.daemon.browse.LoginProxy;
import org.hollowmere.daemon.fixture.Events;
import org.hollowmere.daemon.fixture.FreePorts;
import org.hollowmere.daemon.fixture.RealNetwork;
import org.hollowmere.daemon.fixture.Run;
import org.hollowmere.daemon.fixture.Wire;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two real routers serve one address, to everyone or to invited readers. */
@Timeout(400)
class SlotsIT {
    private static final int VISITOR = 9;

    @RegisterExtension
    static final RealNetwork NETWORK = new RealNetwork(12);

    @Test
    void newStreamsGoToTheSlotThatIsLeft(@TempDir Path work) throws Exception {
        try (Client first = NETWORK.connect(10);
                Client second = NETWORK.connect(11);
                Client visitor = NETWORK.connect(VISITOR)) {
            String address = Client.await(first.request("open", "name", "desk", "slot", 2))
                    .text("address");
            Run.hollowmere("keys", "export", "--plain", "desk", work.resolve("keys"), "--data", NETWORK.data(10))
                    .succeeded();
            Run.hollowmere("keys", "import", "desk", work.resolve("keys"), "--data", NETWORK.data(11))
                    .succeeded();
            assertThat(Client.await(second.request("open", "name", "desk", "slot", 7))
                            .text("address"))
                    .isEqualTo(address);
            visitor.openThrowaway();
            Run.await(
                    "both slots",
                    () -> List.of(2L, 7L).equals(visitor.lookup(address).all().get("slots")));

            NETWORK.signal(10, "STOP");
            try {
                for (byte number = 0; number < 6; number++) {
                    Client.await(visitor.send("s" + number, address, new byte[] {number}));
                    Event.Message message = Events.next(second, Event.Message.class);
                    assertThat(message.data()).containsExactly(number);
                    Client.await(second.ack(message.stream(), message.seq()));
                    Events.next(visitor, Event.Delivered.class);
                }
                assertThat(Client.await(visitor.request("ping", "address", address))
                                .number("slot"))
                        .isEqualTo(7);
            } finally {
                NETWORK.signal(10, "CONT");
            }
        }
    }

    @Test
    void anInvitationStandsForTheAddressUntilTheListIsFoundDamaged() throws Exception {
        try (Client site = NETWORK.connect(7);
                Client reader = NETWORK.connect(VISITOR)) {
            String invitation = Client.await(site.request("invite", "name", "club", "reader", "ada"))
                    .text("invitation");
            site.open("club");
            reader.openThrowaway();
            assertThat(reader.lookup(invitation).objects("leases")).isNotEmpty();
            Client.await(reader.request("ping", "address", invitation));
            Client.await(reader.send("s", invitation, new byte[1]));
            assertThat(site.reader(Events.next(site, Event.Message.class))).isEqualTo("ada");

            Files.writeString(NETWORK.data(7).resolve("destinations/club.readers"), "damage");
            assertThat(Run.hollowmere("keys", "revoke", "club", "ada", "--data", NETWORK.data(7))
                            .err())
                    .contains("is damaged");
            Events.next(reader, Event.Failed.class);
        }
    }

    @Test
    void aBrowsersReaderIsNamedToTheServerUntilTheInvitationIsRevoked() throws Exception {
        int socks = FreePorts.next();
        NETWORK.restart(VISITOR, "--socks", Integer.toString(socks));
        try (Client site = NETWORK.connect(8);
                var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            String target = "proxy:localhost:" + server.getLocalPort();
            Client.await(site.request("serve", "name", "wiki", "target", target, "slot", 3));
            Fields invited = Client.await(site.request("invite", "name", "wiki", "reader", "ada"));
            try (LoginProxy proxy = LoginProxy.start(socks, invited.text("invitation"));
                    Socket elsewhere = through(proxy);
                    Socket browser = through(proxy)) {
                String other = Seed.generate(new SecureRandom())
                        .address(new SodiumCrypto())
                        .revealText();
                assertThatThrownBy(() -> elsewhere.connect(InetSocketAddress.createUnresolved(other, 70)))
                        .hasMessageContaining("not allowed");

                browser.connect(InetSocketAddress.createUnresolved(invited.text("address"), 70));
                try (Socket accepted = server.accept()) {
                    assertThat(new String(accepted.getInputStream().readNBytes(58), StandardCharsets.ISO_8859_1))
                            .startsWith("\r\n\r\n\0\r\nQUIT\n!!\0*")
                            .endsWith("\340\0\3ada");
                    Run.hollowmere("keys", "revoke", "wiki", "ada", "--data", NETWORK.data(8))
                            .succeeded();
                    assertThatThrownBy(() -> accepted.getInputStream().read()).isInstanceOf(IOException.class);
                }
            }
        }
    }

    private static Socket through(LoginProxy proxy) {
        return new Socket(
                new Proxy(Proxy.Type.SOCKS, new InetSocketAddress(InetAddress.getLoopbackAddress(), proxy.port())));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'name':'box','mailbox':true,'one_copy':true,'slot':0 | A mailbox cannot have a slot
            'slot':1                                             | needs a name
            'name':'n','slot':8                                  | from 0 to 7
            'name':'n','slot':'1'                                | from 0 to 7
            """)
    void whatCannotHaveThatSlotIsRefused(String fields, String hint) throws IOException {
        try (var wire = new Wire(NETWORK.data(VISITOR))) {
            Map<String, Object> reply =
                    wire.say("{'id':1,'op':'open'," + fields + "}").readLine();
            assertThat(reply).containsEntry("error", "bad_request");
            assertThat(reply.get("hint")).asString().contains(hint);
        }
    }
}
