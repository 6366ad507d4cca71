package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.util.List;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A reader's table lacks the floodfills around a key, for ten seconds. */
@Tag("slow")
class PartialTableTest {
    private final VirtualNetwork network = new VirtualNetwork(96, 12);
    private final Machine readersRouter = network.relays.getLast();
    private final App reader = readersRouter.hostUnpublished();

    @Test
    void theFloodfillsThatItAsksInsteadDoNotDenyTheAddress() throws Refused, ReflectiveOperationException {
        App owner = network.relays.getFirst().host();
        network.run(60_000);
        FloodfillTable table = readersRouter.netDb().floodfills();
        List<RouterInfo> replicas = table.all().stream()
                .filter(floodfill -> owner.replicas.contains(floodfill.contact()))
                .toList();
        assertThat(replicas).hasSize(8);
        // A table that never had them has seen no change, and so does not count as unsettled.
        Field changes = FloodfillTable.class.getDeclaredField("recentChanges");
        changes.setAccessible(true);
        changes.set(table, null);
        reader.connect(owner).send(new Message(new byte[1]));
        for (int step = 0; step < 1_000; step++, network.run(10)) replicas.forEach(table::remove);
        network.run(50_000);

        assertThat(reader.failureReasons).isEmpty();
    }

    @Test
    void anAddressThatIsOfflineIsStillDeniedAtOnce() throws Refused {
        network.run(60_000);
        for (int i = 0; i < 10; i++) {
            reader.destination()
                    .connect(Seed.generate(network.random).address(network.crypto))
                    .send(new Message(new byte[1]));
        }
        network.run(2_000);

        assertThat(reader.failureReasons).hasSize(10).containsOnly(Reason.NOT_FOUND);
    }
}
