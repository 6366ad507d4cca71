package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.time.RestartTimers;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A reader's table lacks the floodfills around a key, for ten seconds. */
@Tag("slow")
class PartialTableTest {
    private final VirtualNetwork network = new VirtualNetwork(96, 12);
    private final Machine readersRouter = network.relays.getLast();
    private final App reader = readersRouter.hostUnpublished();

    @Test
    void theFloodfillsThatItAsksInsteadDoNotDenyTheAddress() throws Refused {
        App owner = network.relays.getFirst().host();
        network.run(60_000);
        FloodfillTable table = readersRouter.netDb().floodfills();
        List<RouterInfo> replicas = table.all().stream()
                .filter(floodfill -> owner.replicas.contains(floodfill.contact()))
                .toList();
        assertThat(replicas).hasSize(8);
        reader.connect(owner).send(new Message(new byte[1]));
        for (int step = 0; step < 1_000; step++, network.run(10)) replicas.forEach(table::remove);
        network.run(50_000);

        assertThat(reader.failureReasons).isEmpty();
        assertThat(owner.received).hasSize(1);
    }

    @Test
    void aPersonWhoWaitsIsSoonToldOfAnAddressThatIsOffline() throws Refused {
        network.run(60_000);
        for (int i = 0; i < 10; i++) reader.visit(Seed.generate(network.random).address(network.crypto));
        network.run(RestartTimers.BRIEF_PATIENCE + RestartTimers.MAX_LOOKUP_PAUSE + 2_000);

        assertThat(reader.failureReasons).hasSize(10).containsOnly(Reason.NOT_FOUND);
    }
}
