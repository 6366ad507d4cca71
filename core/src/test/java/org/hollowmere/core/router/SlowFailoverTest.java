package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.stream.Refused;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One of two slots fails, while every packet waits for its router as it does on full cores. */
@Tag("slow")
class SlowFailoverTest {
    private final VirtualNetwork network = new VirtualNetwork(8, 16);

    @Test
    void everyNewStreamStillGoesRoundIt() throws Refused {
        assertAllDeliveredWithin(30_000);
    }

    /** Its 36 links alone take 6.3 s. */
    @Test
    @ExpectedToFail("journal/bugs/failover-is-slow-on-full-cores.md")
    void andWithinFiveSeconds() throws Refused {
        assertAllDeliveredWithin(5_000);
    }

    private void assertAllDeliveredWithin(long millis) throws Refused {
        Seed keys = Seed.generate(network.random);
        List<Machine> servers = List.of(network.join(network.bootstrap()), network.join(network.bootstrap()));
        var slots = new ArrayList<App>();
        for (Machine server : servers) {
            server.becomeHiddenServer();
            slots.add(server.host(keys, Slot.of(slots.size())));
        }
        List<App> senders = network.relays.subList(0, 6).stream()
                .map(Machine::hostUnpublished)
                .toList();
        for (List<Machine> machines : List.of(network.floodfills, network.relays, servers))
            machines.forEach(machine -> network.uplinkDelays.put(machine.endpoint, 150));
        network.run(20_000);

        network.cutOff.add(servers.getFirst().endpoint);
        for (App sender : senders) sender.sendWhenThereIsRoom(sender.connect(slots.getLast()), new byte[1]);
        network.run(millis);

        assertThat(senders).allMatch(sender -> sender.deliveredAt.size() == 1);
    }
}
