package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class ClientOnlyTest {
    @Test
    void aClientOnAPublicAddressSendsButIsNeverListedAndCarriesNothing() throws Exception {
        var town = new Town(6, 24);
        Machine client = town.join(town.bootstrap());
        client.becomeClient();
        Machine relay = town.join(town.bootstrap());
        town.run(120_000);

        App recipient = town.relays.getFirst().host();
        client.hostUnpublished().tell(recipient, new byte[] {1});
        town.run(5_000);

        assertThat(recipient.received).hasSize(1);
        assertThat(isListed(town, relay)).isTrue();
        assertThat(isListed(town, client)).isFalse();
        assertThat(client.router().status().relayedTunnels()).isZero();
    }

    private static boolean isListed(Town town, Machine machine) {
        String id = HexFormat.of().formatHex(machine.contact().id().reveal());
        return town.floodfills.stream()
                .flatMap(floodfill -> floodfill.router().relayRecords().stream())
                .anyMatch(record -> record.containsValue(id));
    }
}
