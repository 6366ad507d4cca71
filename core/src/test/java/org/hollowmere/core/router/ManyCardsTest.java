package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.stream.Refused;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A server's list has the cards of all floodfills. */
@Tag("slow")
class ManyCardsTest {
    private static final int ADDRESSES = 3;

    private final VirtualNetwork network = new VirtualNetwork(66, 0);
    private final App visitor = network.floodfills.getFirst().hostUnpublished();

    @Test
    void itsAddressesAreFoundOnceTheyAreReady() throws Refused {
        assertFoundOnceReady(Stream.generate(this::newServer).limit(4).toList());
    }

    /** It takes its guards for dead, and dials all of its peers. */
    @Test
    void soAreTheyAfterARestartOnASlowLine() throws Refused {
        Machine server = newServer();
        network.run(30_000);
        network.uplinkDelays.put(server.endpoint, 4_200);
        server.restart();
        network.run(20_000);
        network.uplinkDelays.clear();

        assertFoundOnceReady(List.of(server));
    }

    @Test
    void andWhileThatLineStaysSlow() throws Refused {
        Machine server = newServer();
        network.run(30_000);
        network.uplinkDelays.put(server.endpoint, 4_200);
        server.restart();
        network.run(20_000);
        App site = server.open(Seed.generate(network.random));
        network.runUntil(site.destination()::isReady);

        visitor.sendWhenThereIsRoom(visitor.connect(site), new byte[1]);
        network.run(50_000);

        assertThat(visitor.failureReasons).isEmpty();
        assertThat(site.received).hasSize(1);
    }

    private Machine newServer() {
        Machine server = network.join(network.bootstrap());
        server.becomeHiddenServer();
        return server;
    }

    private void assertFoundOnceReady(List<Machine> servers) throws Refused {
        List<App> sites = servers.stream()
                .flatMap(server -> Stream.generate(() -> server.open(Seed.generate(network.random)))
                        .limit(ADDRESSES))
                .toList();
        for (App site : sites) {
            network.runUntil(site.destination()::isReady);
            visitor.visit(site.destination().address());
        }
        network.run(15_000);
        assertThat(visitor.failureReasons).isEmpty();
        assertThat(sites).allMatch(site -> !site.received.isEmpty());
    }
}
