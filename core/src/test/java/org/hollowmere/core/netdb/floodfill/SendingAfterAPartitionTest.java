package org.hollowmere.core.netdb.floodfill;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.router.App;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.wire.Endpoint;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** All replicas of a record are on the small side of a partition. Readers may learn of their return before its owner. */
@Tag("slow")
class SendingAfterAPartitionTest {
    private VirtualNetwork network = new VirtualNetwork(20, 14);
    private final Set<Endpoint> minority = new HashSet<>();

    @Test
    void visitorsReachAnOwnerThatHasYetToLearnOfItsReplicasReturn() throws Refused {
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
            for (App reader : firstTime) reader.visit(owner.destination().address());
        }
        network.run(55_000);
        assertThat(readers.stream().flatMap(List::stream).flatMap(reader -> reader.failureReasons.stream()))
                .isEmpty();
        assertThat(owner.received).hasSize(16);
        assertThatAnOfflineAddressIsNotFound(readers.getFirst().getFirst());
    }

    /** The other way round: the owner is cut off with a few floodfills, and is the last to return. */
    @Test
    void messagesWaitUntilAnOwnerThatWasCutOffHasPublishedAgain() throws Refused {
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
            reader.connect(owner).send(new Message(new byte[1]));
        minority.clear();
        network.run(50_000);
        assertThat(reader.failureReasons).isEmpty();
        assertThat(owner.received).hasSize(2);
        assertThatAnOfflineAddressIsNotFound(reader);
    }

    private void assertThatAnOfflineAddressIsNotFound(App reader) throws Refused {
        reader.visit(Seed.generate(network.random).address(network.crypto));
        network.run(15_000);
        assertThat(reader.failureReasons).containsExactly(Reason.NOT_FOUND);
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
