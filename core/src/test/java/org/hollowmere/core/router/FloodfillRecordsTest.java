package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.hollowmere.core.tunnel.relay.Relay;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * An honest floodfill must not have both an unlisted router's IP address and the record of its destination. The two
 * appear and fall silent together, which links them. Here only one router publishes, so any record is that one's.
 */
@Tag("slow")
class FloodfillRecordsTest {
    private static final int CARDS = 3;

    @ParameterizedTest
    @CsvSource({"9, 0", "14, 0", "12, 8", "16, 24"})
    void noneThatHoldsItsBackupHasItsRecordWhenItStops(int floodfills, int relays) {
        var network = new VirtualNetwork(floodfills, relays);
        Machine server = start(network);
        network.run(120_000);
        network.evict(server.endpoint);
        network.run(30_000);

        assertThat(network.floodfills).anyMatch(FloodfillRecordsTest::hasARecord);
        assertThat(withBoth(network.floodfills, "peer_backup", server)).isEmpty();
    }

    @Test
    void norOneThatHeldItBeforeTheRolesMoved() {
        var network = new VirtualNetwork(14, 0);
        Machine server = start(network);
        network.run(60_000);
        List<Machine> holders = network.floodfills.stream()
                .filter(floodfill -> names(floodfill, "peer_backup", server))
                .toList();
        network.floodfills.stream()
                .filter(floodfill -> !holders.contains(floodfill))
                .skip(2)
                .forEach(floodfill -> network.evict(floodfill.endpoint));
        network.run(60_000);

        assertThat(holders).anyMatch(FloodfillRecordsTest::hasARecord);
        assertThat(withBoth(holders, "peer_backup", server)).isEmpty();
        network.run(900_000);
        assertThat(withBoth(holders, "link", server)).isEmpty();
    }

    /** A backup can be taken back only on the link that brought it, and is kept for five minutes if that fails. */
    @Test
    @ExpectedToFail("journal/bugs/floodfill-links-address-and-record.md")
    void norOneThatWasCutOffMeanwhile() {
        var network = new VirtualNetwork(14, 0);
        Machine server = start(network);
        network.run(60_000);
        List<Machine> lowestFirst = network.floodfillsByPosition();
        List<Machine> cutOff = lowestFirst.subList(4, 5);
        cutOff.forEach(holder -> network.cutOff.add(holder.endpoint));
        lowestFirst.subList(7, 14).forEach(floodfill -> network.evict(floodfill.endpoint));
        network.run(20_000);
        network.cutOff.clear();
        network.run(120_000);

        assertThat(withBoth(cutOff, "peer_backup", server)).isEmpty();
    }

    @Test
    void noneButItsCardsHasALinkWithItWhenItsRecordFirstComes() {
        var network = new VirtualNetwork(14, 0);
        Machine server = start(network);

        assertThat(withBoth(network.floodfills.subList(CARDS, 14), "link", server))
                .isEmpty();
    }

    @Test
    @ExpectedToFail("journal/bugs/floodfill-links-address-and-record.md")
    void norDoItsCards() {
        var network = new VirtualNetwork(14, 0);
        Machine server = start(network);

        assertThat(withBoth(network.floodfills, "link", server)).isEmpty();
    }

    private static Machine start(VirtualNetwork network) {
        Machine server = network.join(network.bootstrap().subList(0, CARDS));
        server.becomeHiddenServer();
        server.host();
        return server;
    }

    private static List<Machine> withBoth(List<Machine> floodfills, String kind, Machine server) {
        return floodfills.stream()
                .filter(floodfill -> hasARecord(floodfill) && names(floodfill, kind, server))
                .toList();
    }

    private static boolean hasARecord(Machine floodfill) {
        return floodfill.router().status().storedRecords() > 0;
    }

    private static boolean names(Machine relay, String kind, Machine server) {
        Map<String, String> wanted = Map.of("kind", kind, "address", Relay.describe(server.endpoint));
        return relay.router().relayRecords().stream()
                .anyMatch(record -> record.entrySet().containsAll(wanted.entrySet()));
    }
}
