package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.netdb.LyingFloodfill;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.tunnel.relay.HostileOwner;
import org.hollowmere.core.wire.Malformed;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A conversation goes on during each kind of flood. Time is virtual, so this shows queues and tables, but not CPU. */
@Tag("slow")
class FloodTest {
    private static final int STEP_MILLIS = 25;

    private final VirtualNetwork network = new VirtualNetwork(4, 16);
    private final Machine host = network.relays.getLast();
    private final App journalist = host.host();
    private final App source = network.relays.getFirst().host();
    private final Stream conversation = source.connect(journalist);
    private final long calmP99;

    private interface Flood {
        void step() throws Malformed, Refused;
    }

    FloodTest() throws Malformed, Refused {
        conversation.expectPromptReceipts();
        talk(1_000, () -> {});
        calmP99 = talk(3_000, () -> {});
    }

    @Test
    void handshakes() throws Malformed, Refused {
        var intruder = new Intruder(network);
        Contact target = host.contact();
        withstand("handshakes, 2,000 a second", 3_000, () -> {
            for (int i = 0; i < 2 * STEP_MILLIS; i++) {
                Link link = intruder.links.dialApart(target);
                if (link != null) link.send(new byte[9]);
            }
        });
        assertThat(host.router().status().links()).isBetween(1_000, 5_000);
    }

    @Test
    void builds() throws Malformed, Refused {
        var owner = new HostileOwner(network, host);
        withstand("builds, 1,000 a second", 3_000, () -> {
            for (int i = 0; i < STEP_MILLIS; i++) owner.request(null);
        });
        assertThat(host.router().status().counters().get("builds_refused")).isGreaterThan(2_000);
        assertThat(host.router().status().reservedShare()).isLessThan(0.3);
    }

    @Test
    void storesAndLookups() throws Malformed, Refused {
        var liar = new LyingFloodfill(network, network.newSubnet());
        Machine replica = network.floodfills.getFirst();
        Contact target = replica.contact();
        withstand("stores and lookups, 1,400 a second each", 7_000, () -> {
            for (int i = 0; i < 35; i++) liar.pester(target);
        });
        assertThat(replica.router().status().storedRecords()).isBetween(4_000, 8_192);
        network.relays.get(1).host().tell(journalist, new byte[1]);
    }

    @Test
    void openings() throws Malformed, Refused {
        List<App> mob = network.relays.subList(1, 9).stream().map(Machine::host).toList();
        withstand("openings, 320 a second", 5_000, () -> {
            for (App member : mob) {
                Stream stream = member.connect(journalist);
                if (stream.hasRoom()) stream.send(new Message(new byte[1]));
            }
        });
        assertThat(journalist.destination().status().streams()).isGreaterThan(500);
        network.relays.get(9).host().tell(journalist, new byte[1]);
    }

    @Test
    void openingsStraightAtTheGateways() throws Malformed, Refused {
        List<HandshakeFlooder> mob = IntStream.range(0, 8)
                .mapToObj(_ -> new HandshakeFlooder(network))
                .toList();
        withstand("openings, 1,920 a second", 2_500, () -> {
            for (int i = 0; i < 6; i++) {
                for (HandshakeFlooder member : mob) member.knock(journalist);
            }
        });
        assertThat(journalist.destination().status().streams()).isGreaterThan(1_000);
    }

    private void withstand(String name, long millis, Flood flood) throws Malformed, Refused {
        long p99 = talk(millis, flood);
        System.out.printf("%s: p99 %d ms, against %d ms%n", name, p99, calmP99);
        assertThat(p99).isLessThanOrEqualTo(2 * calmP99);
    }

    /** Sends a message at each step, and gives the p99 of the waits. */
    private long talk(long millis, Flood flood) throws Malformed, Refused {
        source.deliveredAt.clear();
        var sentAt = new ArrayList<Long>();
        for (long end = network.now() + millis; network.now() < end; network.run(STEP_MILLIS)) {
            flood.step();
            conversation.send(new Message(new byte[100]));
            sentAt.add(network.now());
        }
        network.runUntil(() -> source.deliveredAt.size() == sentAt.size());
        long[] waits = IntStream.range(0, sentAt.size())
                .mapToLong(i -> source.deliveredAt.get(i) - sentAt.get(i))
                .sorted()
                .toArray();
        return waits[waits.length * 99 / 100];
    }
}
