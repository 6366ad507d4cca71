package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Refused;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SmallMtuTest {
    @ParameterizedTest
    @ValueSource(ints = {1000, 1172})
    void aLineThatDropsLongPacketsIsNamedUntilItIsMended(int longest) throws Refused {
        var network = new VirtualNetwork(4, 16);
        App peer = network.relays.getLast().host();
        Machine machine = network.relays.getFirst();
        App app = machine.hostUnpublished();
        network.longestPackets.put(machine.endpoint, longest);

        app.connect(peer).send(new Message(new byte[3000]));
        network.run(55_000);
        assertThat(app.deliveredAt).isEmpty();
        assertThat(machine.router().status().losesLongPackets()).isTrue();

        network.longestPackets.clear();
        network.runUntil(() -> app.destination().isReady());
        app.tell(peer, new byte[3000]);
        assertThat(machine.router().status().losesLongPackets()).isFalse();
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/small-mtu-shows-only-in-use.md", withExceptions = AssertionError.class)
    void alsoBeforeAnyMessageIsTried() {
        var network = new VirtualNetwork(4, 16);
        Machine machine = network.join(network.bootstrap());
        machine.becomeClient();
        network.longestPackets.put(machine.endpoint, 1172);
        machine.hostUnpublished();

        network.run(120_000);

        assertThat(machine.router().status().losesLongPackets()).isTrue();
    }
}
