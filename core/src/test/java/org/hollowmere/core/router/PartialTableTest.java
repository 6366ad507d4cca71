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
    void theFloodfillsThatItAsksInsteadDoNotDenyTheAddress() throws Refused {
        App owner = network.relays.getFirst().host();
        network.run(60_000);
        FloodfillTable table = readersRouter.netDb().floodfills();
        List<RouterInfo> replicas = replicasOf(owner);
        reader.connect(owner).send(new Message(new byte[1]));
        for (int step = 0; step < 1_000; step++, network.run(10)) replicas.forEach(table::remove);
        network.run(50_000);

        assertThat(reader.failureReasons).isEmpty();
        assertThat(owner.received).hasSize(1);
    }

    @Test
    void norIsAPersonToldThatItIsNotFound() throws Refused, ReflectiveOperationException {
        App owner = network.relays.getFirst().host();
        network.run(60_000);
        FloodfillTable table = readersRouter.netDb().floodfills();
        List<RouterInfo> replicas = replicasOf(owner);
        replicas.forEach(table::remove);
        // A table that never had them has seen no change, and so counts as steady.
        Field census = FloodfillTable.class.getDeclaredField("census");
        census.setAccessible(true);
        census.set(table, null);
        for (int step = 0; step < 2_500; step++, network.run(10)) {
            replicas.forEach(table::remove);
            if (step == 1_000) reader.visit(owner.destination().address());
        }

        assertThat(reader.failureReasons).containsExactly(Reason.NO_RECORD);
    }

    @Test
    void aPersonWhoWaitsIsSoonToldOfAnAddressThatIsOffline() throws Refused {
        network.run(60_000);
        for (int i = 0; i < 10; i++) reader.visit(Seed.generate(network.random).address(network.crypto));
        network.run(2_000);

        assertThat(reader.failureReasons).hasSize(10).containsOnly(Reason.NOT_FOUND);
    }

    private List<RouterInfo> replicasOf(App owner) {
        List<RouterInfo> replicas = readersRouter.netDb().floodfills().all().stream()
                .filter(floodfill -> owner.replicas.contains(floodfill.contact()))
                .toList();
        assertThat(replicas).hasSize(8);
        return replicas;
    }
}
