package org.hollowmere.mail;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.daemon.Daemon;
import org.hollowmere.daemon.bytes.LocalPorts;
import org.hollowmere.daemon.config.Settings;
import org.hollowmere.daemon.fixture.FreePorts;
import org.hollowmere.daemon.fixture.RealNetwork;
import org.hollowmere.node.Harness;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class WrongClockIT {
    @RegisterExtension
    static final RealNetwork NETWORK = new RealNetwork(10);

    @Test
    void aKeyCountsOnceEvenIfTheMachinesClockIsSetInBetween(@TempDir Path data) throws Exception {
        sendThroughARouterWhoseClockIs(Duration.ofDays(-30), data);
        sendThroughARouterWhoseClockIs(Duration.ZERO, data);

        try (var store = Mail.open(data.resolve("mail/box.db"))) {
            assertThat(Mail.read(store)).hasSize(1);
        }
    }

    private static void sendThroughARouterWhoseClockIs(Duration off, Path data) throws Exception {
        var listen = new InetSocketAddress(LocalPorts.LOOPBACK, FreePorts.next());
        Path bootstrap = NETWORK.testnet().directory().resolve("bootstrap");
        var clock = new Harness() {
            @Override
            public long wallClock() {
                return System.currentTimeMillis() + off.toMillis();
            }
        };
        try (Daemon _ = Daemon.start(Settings.testnet(data, listen, bootstrap, false, 200_000), clock);
                Client reader = Client.connect(data);
                Client sender = Client.connect(data)) {
            String address = reader.openOneCopyMailbox("box");
            Client.await(sender.request("open", "name", "payer", "publish", false));
            Event outcome = pay(sender, "s", address);
            // For 30 s a lookup may give the record of the router's last run. A keyed message is then sent again.
            if (outcome instanceof Event.Failed failed && failed.reason().equals("peer_restarted"))
                outcome = pay(sender, "again", address);
            assertThat(outcome).isInstanceOf(Event.Delivered.class);
        }
    }

    private static Event pay(Client sender, String stream, String address) throws Exception {
        Client.await(sender.send(stream, address, new byte[1], "pay 100"));
        Event event = sender.next();
        while (event instanceof Event.Closed || event instanceof Event.Published) event = sender.next();
        return event;
    }
}
