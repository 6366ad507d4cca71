package org.hollowmere.core.netdb.floodfill;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.router.App;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Resolver;
import org.hollowmere.core.wire.Endpoint;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Floodfills are away for a while, and a reader keeps asking for an address whose owner is online throughout. */
@Tag("slow")
class ReturningFloodfillsTest {
    private final VirtualNetwork network = new VirtualNetwork(8, 12);
    private final Machine home = network.relays.getFirst();
    private final App owner = home.host();
    private App reader = network.relays.getLast().hostUnpublished();
    private final Set<Endpoint> apart = new HashSet<>();
    private final List<Reason> failures = new ArrayList<>();
    private int found;

    ReturningFloodfillsTest() {
        network.run(60_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {40_000, 95_000})
    void afterAPauseTheyDenyNothingUntilTheyHaveCaughtUp(long millis) {
        network.floodfills.forEach(floodfill -> network.evict(floodfill.endpoint));
        keepAsking(millis);
        network.floodfills.forEach(floodfill -> network.settle(floodfill.endpoint, floodfill));
        assertNoFalseDenialWhileTheOwnerIsSlowToLearn();
    }

    @ParameterizedTest
    @ValueSource(longs = {8_000, 40_000, 95_000, 700_000})
    void norIfTheyWereCutOffTogether(long millis) {
        Stream.concat(network.floodfills.stream(), network.relays.stream()).forEach(this::obeyPartition);
        network.floodfills.forEach(floodfill -> apart.add(floodfill.endpoint));
        keepAsking(millis);
        apart.clear();
        assertNoFalseDenialWhileTheOwnerIsSlowToLearn();
    }

    @Test
    void notEvenToAReaderThatStartsAfterwards() {
        Stream.concat(network.floodfills.stream(), network.relays.stream()).forEach(this::obeyPartition);
        network.floodfills.forEach(floodfill -> apart.add(floodfill.endpoint));
        network.run(95_000);
        apart.clear();
        reader = network.join(network.bootstrap()).open(Seed.generate(network.random));
        assertNoFalseDenialWhileTheOwnerIsSlowToLearn();
    }

    @Test
    void aLateRenewalIsNoProofThatTheOwnerHasGone() {
        network.evict(home.endpoint);
        keepAsking(35_000);
        assertThat(failures).contains(Reason.NO_RECORD).doesNotContain(Reason.NOT_FOUND);
    }

    private void assertNoFalseDenialWhileTheOwnerIsSlowToLearn() {
        network.settle(home.endpoint, new VirtualNetwork.Resident() {
            private final long deafUntil = network.now() + 20_000;

            @Override
            public void hear(VirtualNetwork.Packet packet) {
                boolean fromFloodfill =
                        network.floodfills.stream().anyMatch(floodfill -> floodfill.endpoint.equals(packet.from()));
                if (!fromFloodfill || network.now() >= deafUntil) home.hear(packet);
            }

            @Override
            public void turn() {
                home.turn();
            }
        });
        keepAsking(70_000);
        assertThat(failures).doesNotContain(Reason.NOT_FOUND);

        found = 0;
        keepAsking(20_000);
        assertThat(found).isPositive();
        lookUp(Seed.generate(network.random).address(network.crypto));
        network.run(5_000);
        assertThat(failures).endsWith(Reason.NOT_FOUND);
    }

    private void keepAsking(long millis) {
        for (long end = network.now() + millis; network.now() < end; network.run(500)) {
            lookUp(owner.destination().address());
        }
    }

    private void lookUp(Address address) {
        reader.destination().resolve(address, -1, new Resolver.Answer() {
            @Override
            public void onFound(LeaseSet leaseSet) {
                found++;
            }

            @Override
            public void onFailed(Reason reason) {
                failures.add(reason);
            }
        });
    }

    private void obeyPartition(Machine machine) {
        network.settle(machine.endpoint, new VirtualNetwork.Resident() {
            @Override
            public void hear(VirtualNetwork.Packet packet) {
                if (apart.contains(packet.from()) == apart.contains(packet.to())) machine.hear(packet);
            }

            @Override
            public void turn() {
                machine.turn();
            }
        });
    }
}
