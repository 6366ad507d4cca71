package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.tunnel.path.RelayRoles;
import org.hollowmere.core.wire.Internet;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The cut of the newsroom's harness. It leaves a desk two relays in the lower half of fourteen, which should be enough. */
@Tag("slow")
class HalvedNetworkTest {
    private static final int RELAYS = 14;
    private static final List<Integer> HIDDEN_RANKS = List.of(0, 1, 3, 4, 6, 7, 10);

    private VirtualNetwork network = new VirtualNetwork(RELAYS, 0);

    /** One in 25 is refused, where it was over half. */
    @Test
    void mostDesksThatStayOpenThroughAShortPartitionCallAfterIt() throws Refused {
        assertThat(refusedAfterTheCut()).hasSizeLessThanOrEqualTo(3);
    }

    @Test
    @ExpectedToFail("journal/bugs/partition-hides-the-lower-half.md")
    void andSoDoAll() throws Refused {
        for (int draw = 1; draw <= 20; draw++) {
            assertThat(refusedAfterTheCut()).isEmpty();
            network = new VirtualNetwork(RELAYS, 0);
            network.random.nextBytes(new byte[draw * Long.BYTES]);
        }
    }

    private List<App> refusedAfterTheCut() throws Refused {
        List<Contact> lowestFirst = RelayRoles.unlikelyFarEnds(
                network.floodfills.stream().map(Machine::contact).toList(), RELAYS, Internet.PUBLIC);
        Machine server = network.join(network.bootstrap());
        server.becomeHiddenServer();
        App host = server.host();
        List<App> desks = Stream.generate(this::desk).limit(12).toList();
        network.run(20_000);

        HIDDEN_RANKS.forEach(rank -> network.cutOff.add(lowestFirst.get(rank).endpoint()));
        for (App desk : desks) desk.connect(host).send(new Message(new byte[100]));
        network.run(20_000);
        network.cutOff.clear();
        network.run(120_000);

        return desks.stream()
                .filter(desk -> desk.destination().lacksSafeRoute())
                .toList();
    }

    private App desk() {
        Machine laptop = network.join(network.bootstrap());
        laptop.becomeClient();
        return laptop.hostUnpublished();
    }
}
