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

/** All replicas of a record are on the small side of a partition. Readers may learn of their return before its owner. */
@Tag("slow")
class HealedPartitionTest {
    private VirtualNetwork network = new VirtualNetwork(20, 14);
    private final Set<Endpoint> minority = new HashSet<>();
    private final List<Reason> failures = new ArrayList<>();

    @Test
    void floodfillsThatWereCutOffDenyNothingUntilOwnersHaveLearntOfTheirReturn() {
        Stream.concat(network.floodfills.stream(), network.relays.stream()).forEach(this::obeyPartition);
        App owner = network.relays.getFirst().host();
        owner.replicas.forEach(replica -> minority.add(replica.endpoint()));
        network.run(100_000);
        List<Machine> majority = network.floodfills.stream()
                .filter(floodfill -> !minority.contains(floodfill.endpoint))
                .toList();
        List<List<App>> readers = Stream.generate(() ->
                        majority.stream().limit(2).map(Machine::hostUnpublished).toList())
                .limit(8)
                .toList();

        minority.clear();
        for (List<App> firstTime : readers) {
            network.run(2_000);
            firstTime.forEach(reader -> lookUp(reader, owner.destination().address()));
        }
        network.run(5_000);
        assertThat(failures).doesNotContain(Reason.NOT_FOUND);

        network.run(50_000);
        lookUp(readers.getFirst().getFirst(), Seed.generate(network.random).address(network.crypto));
        network.run(5_000);
        assertThat(failures).endsWith(Reason.NOT_FOUND);
    }

    /** The other way round: the owner is cut off with too few floodfills to unsettle its key, and is the last to return. */
    @Test
    void norDoTheOthersUntilOwnersThatWereCutOffHavePublishedAgain() {
        network = new VirtualNetwork(40, 14);
        Stream.concat(network.floodfills.stream(), network.relays.stream()).forEach(this::obeyPartition);
        Machine home = network.relays.getFirst();
        App owner = home.host();
        App reader = network.relays.getLast().hostUnpublished();
        network.floodfills.stream()
                .filter(floodfill -> !owner.replicas.contains(floodfill.contact()))
                .limit(6)
                .forEach(floodfill -> minority.add(floodfill.endpoint));
        minority.add(home.endpoint);
        network.run(100_000);

        minority.retainAll(Set.of(home.endpoint));
        network.run(20_000);
        for (int ask = 0; ask < 2; ask++, network.run(10_000))
            lookUp(reader, owner.destination().address());
        assertThat(failures).isNotEmpty().doesNotContain(Reason.NOT_FOUND);

        network.run(50_000);
        lookUp(reader, Seed.generate(network.random).address(network.crypto));
        network.run(5_000);
        assertThat(failures).endsWith(Reason.NOT_FOUND);
    }

    private void lookUp(App reader, Address address) {
        reader.destination().resolve(address, -1, new Resolver.Answer() {
            @Override
            public void onFound(LeaseSet leaseSet) {}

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
                if (minority.contains(packet.from()) == minority.contains(packet.to())) machine.hear(packet);
            }

            @Override
            public void turn() {
                machine.turn();
            }
        });
    }
}
