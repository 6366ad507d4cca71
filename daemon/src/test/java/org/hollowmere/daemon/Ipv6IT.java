package org.hollowmere.daemon;

import static org.assertj.core.api.Assertions.assertThat;
import static org.hollowmere.daemon.fixture.Run.hollowmere;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.net.InetAddress;
import java.net.NetworkInterface;
import java.nio.file.Path;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.daemon.fixture.Events;
import org.hollowmere.daemon.fixture.Probe;
import org.hollowmere.daemon.fixture.Run;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class Ipv6IT {
    @Test
    void aNetworkOnIpv6AloneCarriesFullPackets(@TempDir Path net) throws Exception {
        assumeTrue(NetworkInterface.getByInetAddress(InetAddress.ofLiteral("::1")) != null, "this machine has IPv6");
        hollowmere("testnet", "up", "--routers", 10, "--ipv6", "--dir", net).succeeded();
        try (Client receiver = Client.connect(net.resolve("9"));
                Client sender = Client.connect(net.resolve("8"))) {
            String address = receiver.openOneCopyMailbox("desk");
            sender.openThrowaway();
            Client.await(sender.send("large", address, Probe.make(6, 300_000)));
            assertThat(Probe.verify(Events.next(receiver, Event.Message.class).data()))
                    .isEqualTo(6);
            Events.next(sender, Event.Delivered.class);
            assertThat(Client.await(sender.request("relay_records")).objects("records"))
                    .filteredOn(record -> record.text("kind").equals("link"))
                    .isNotEmpty()
                    .allMatch(link -> link.text("address").startsWith("["));
            aClientWithNoOptionsSends(net, address);
        } finally {
            hollowmere("testnet", "down", "--dir", net).succeeded();
        }
    }

    /** It once listened on IPv4 alone, heard nobody, and blamed blocked UDP. */
    private static void aClientWithNoOptionsSends(Path net, String address) throws Exception {
        Path data = net.resolve("client");
        try (Run router =
                Run.start("router", "--testnet", "--client", "--data", data, "--bootstrap", net.resolve("bootstrap"))) {
            router.awaitLine("Joined the network");
            hollowmere("ping", "--data", data, address).succeeded();
        }
    }
}
