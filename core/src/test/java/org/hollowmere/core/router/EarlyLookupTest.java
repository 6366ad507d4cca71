package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Resolver;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A lookup begins while its router's table lacks the replicas. They have come by the time that it has tunnels. */
@Tag("slow")
class EarlyLookupTest {
    @Test
    void itAsksTheReplicasOfTheWholeTable() {
        var network = new VirtualNetwork(24, 12);
        App owner = network.relays.getFirst().host();
        Machine router = network.relays.getLast();
        FloodfillTable table = router.netDb().floodfills();
        List<RouterInfo> replicas = table.all().stream()
                .filter(floodfill -> owner.replicas.contains(floodfill.contact()))
                .toList();
        assertThat(replicas).hasSizeGreaterThanOrEqualTo(8);
        var answers = new ArrayList<Object>();

        replicas.forEach(table::remove);
        App reader = router.open(Seed.generate(network.random));
        reader.destination().resolve(owner.destination().address(), Resolver.UNCACHED, new Resolver.Answer() {
            @Override
            public void onFound(LeaseSet leaseSet) {
                answers.add(leaseSet);
            }

            @Override
            public void onFailed(Reason reason) {
                answers.add(reason);
            }
        });
        router.router().finishTurn();
        replicas.forEach(table::put);
        network.run(10_000);

        assertThat(answers).singleElement().isInstanceOf(LeaseSet.class);
    }
}
