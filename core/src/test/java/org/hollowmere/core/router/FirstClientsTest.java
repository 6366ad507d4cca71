package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.link.Contact;
import org.junit.jupiter.api.Test;

/** Clients that started with a new network drew its few floodfills as guards, filled them, and kept them for a day. */
class FirstClientsTest {
    private final VirtualNetwork network = new VirtualNetwork(12, 0);

    @Test
    void aClientLeavesTheFullGuardsOfANewNetworkOnceOthersAreListed() throws ReflectiveOperationException {
        for (Machine floodfill : network.floodfills) floodfill.fillWithTunnels();
        Machine laptop = client();
        App app = laptop.open(Seed.generate(network.random));
        network.run(10_000);
        List<Contact> full = laptop.guards();
        assertThat(full).hasSize(4);

        addRelays();

        assertThat(app.destination().isReady()).isTrue();
        assertThat(laptop.guards()).hasSize(4).doesNotContainAnyElementsOf(full);
    }

    /** Floodfills can make the list seem to grow, by withholding it at first. Here most of them also claim to be new. */
    @Test
    void oneOlderFloodfillIsEnoughToPreventASecondDraw() {
        network.run(120_000);
        network.floodfills.stream().skip(1).forEach(Machine::restart);
        network.run(30_000);
        Machine laptop = client();
        laptop.hostUnpublished();
        List<Contact> first = laptop.guards();

        addRelays();
        laptop.hostUnpublished();

        assertThat(laptop.netDb().knownRelays()).isGreaterThan(36);
        assertThat(laptop.guards()).hasSize(4).isEqualTo(first);
    }

    private Machine client() {
        Machine laptop = network.join(network.bootstrap());
        laptop.becomePersonalRouter();
        return laptop;
    }

    private void addRelays() {
        for (int i = 0; i < 30; i++) network.join(network.bootstrap());
        network.run(60_000);
    }
}
