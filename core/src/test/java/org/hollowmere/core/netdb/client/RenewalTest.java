package org.hollowmere.core.netdb.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.hollowmere.core.netdb.record.FreshnessSignature;
import org.hollowmere.core.netdb.record.Replication;
import org.hollowmere.core.router.App;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.tunnel.relay.EndpointHop;
import org.hollowmere.core.tunnel.relay.RelayInstruments;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

@Tag("slow")
class RenewalTest {
    private final VirtualNetwork network = new VirtualNetwork(22, 40);
    private final App owner = network.relays.getFirst().host();

    @Test
    void everyReplicaStaysFreshAndAllAreRenewedTogether() {
        network.run(20_000);
        int together = 0;
        for (int second = 0; second < 60; second++) {
            network.run(1_000);
            assertThat(agesOfProofs()).hasSize(Replication.REPLICAS).allMatch(age -> age < 18_000);
            if (Set.copyOf(agesOfProofs()).size() == 1) together++;
        }
        assertThat(together).isGreaterThan(55);
    }

    @Test
    @ExpectedToFail(value = "journal/bugs/short-cut-lapses-a-record.md", withExceptions = AssertionError.class)
    void halfAreNeverMoreThanOneRoundBehind() {
        network.run(20_000);

        assertHalfStayYoungerThan(10_000);
    }

    @Test
    void thatHoldsWhileRepliesAreLate() {
        network.run(20_000);
        int delay = 1_300;
        network.uplinkDelays.put(network.relays.getFirst().endpoint, delay);
        network.run(60_000);

        assertHalfStayYoungerThan(10_000 + delay);
    }

    /** The endpoint answers its neighbours, so only the missing reply shows the loss. */
    @Test
    void aRoundThatIsLostIsRepeatedThroughAnotherTunnelBeforeAnySignatureExpires() {
        network.run(40_000);
        var swallowing = new HashSet<Machine>();
        for (Machine machine : Stream.concat(network.relays.stream(), network.floodfills.stream())
                .toList()) {
            machine.conduct = new RelayInstruments() {
                @Override
                public void forward(Onward onward, byte[] buffer, int offset, int length) {
                    if (onward instanceof EndpointHop && swallowing.isEmpty()) swallowing.add(machine);
                    if (!swallowing.contains(machine)) onward.send(buffer, offset, length);
                }
            };
        }
        for (int second = 0; second < 40; second++) {
            network.run(1_000);
            assertThat(agesOfProofs()).hasSize(Replication.REPLICAS).allMatch(age -> age < 21_000);
        }
        assertThat(swallowing).hasSize(1);
    }

    @Test
    void aReplicaThatRestartsEmptyIsSoonRefilled() {
        network.run(20_000);
        network.keepers().stream()
                .filter(keeper -> keeper.router().status().storedRecords() > 0)
                .findFirst()
                .orElseThrow()
                .restart();
        network.run(FreshnessSignature.GOOD_FOR_MILLIS);

        assertThat(agesOfProofs()).hasSize(Replication.REPLICAS);
    }

    @Test
    void readersFindVersionsThatWereSentAsUpdates() throws Exception {
        long first = owner.leaseSet().version();
        byte[] preKey = owner.leaseSet().preKey().kemPublic();
        network.evict(owner.leaseSet().leases().getFirst().gateway().endpoint());
        network.run(30_000);

        assertThat(owner.leaseSet().version()).isGreaterThan(first);
        assertThat(owner.leaseSet().preKey().kemPublic()).isEqualTo(preKey);
        network.join(network.bootstrap()).hostUnpublished().tell(owner, new byte[1]);
        assertThat(owner.received).hasSize(1);
    }

    private void assertHalfStayYoungerThan(long millis) {
        for (int second = 0; second < 60; second++) {
            network.run(1_000);
            assertThat(agesOfProofs())
                    .filteredOn(age -> age < millis)
                    .hasSizeGreaterThanOrEqualTo(Replication.REPLICAS / 2);
        }
    }

    private List<Long> agesOfProofs() {
        return network.floodfills.stream()
                .map(Machine::router)
                .flatMap(router -> router.relayRecords().stream())
                .map(record -> record.get("proved_at"))
                .filter(Long.class::isInstance)
                .map(provedAt -> VirtualNetwork.EPOCH + network.now() - (Long) provedAt)
                .toList();
    }
}
