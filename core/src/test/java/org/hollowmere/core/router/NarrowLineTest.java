package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client whose own line is the only narrow place sends a file in parts, each to two hosts. */
@Tag("slow")
class NarrowLineTest {
    private static final int PART_BYTES = 30 << 10;
    private static final int PARTS = 12;
    private static final int HOSTS = 2;

    private final VirtualNetwork network = new VirtualNetwork(4, 10);

    @ParameterizedTest
    @ValueSource(ints = {128, 512})
    void aFileGetsHalfOfTheLine(int kbit) throws Refused {
        var machine = new Machine(
                network, Seed.generate(network.random), network.newSubnet(), false, kbit, network.bootstrap());
        machine.becomeHiddenServer();
        App sender = machine.host();
        var streams = new ArrayList<Stream>();
        for (Machine host : network.relays.subList(0, HOSTS)) streams.add(sender.connect(host.host()));
        long began = network.now();

        for (int part = 1; part <= PARTS; part++) {
            for (Stream stream : streams) {
                network.runUntil(() -> stream.hasRoomFor(PART_BYTES));
                stream.send(new Message(new byte[PART_BYTES]));
            }
            int due = part * HOSTS;
            network.runUntil(() -> sender.deliveredAt.size() == due);
        }

        long millisOfTheLine = 8L * PARTS * HOSTS * PART_BYTES / kbit;
        assertThat(network.now() - began).isLessThan(2 * millisOfTheLine);
    }
}
