package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Resolver;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Many readers keep asking for one address, in a network that is large enough to have fronts. */
@Tag("slow")
class DeadHotKeyTest {
    private static final long NO_VERSION = -1;

    private final VirtualNetwork network = new VirtualNetwork(96, 12);
    private final Machine host = network.relays.getFirst();
    private final App celebrity = host.host();
    private final Address address = celebrity.destination().address();
    private final List<App> readers = new ArrayList<>();

    private static final class Answers implements Resolver.Answer {
        final List<Long> versions = new ArrayList<>();
        final List<Reason> failures = new ArrayList<>();

        @Override
        public void onFound(LeaseSet leaseSet) {
            versions.add(leaseSet.version());
        }

        @Override
        public void onFailed(Reason reason) {
            failures.add(reason);
        }

        int count() {
            return versions.size() + failures.size();
        }
    }

    DeadHotKeyTest() {
        while (readers.size() < 33) {
            readers.add(network.relays.get(1 + readers.size() % 11).open(Seed.generate(network.random)));
        }
        network.runUntil(
                () -> readers.stream().allMatch(app -> app.destination().isReady()));
        network.runUntil(() -> !celebrity.replicas.isEmpty());
        network.run(5_000);
    }

    @Test
    void itsAbsenceCostsNoMoreThanItsPresenceAndItsReturnIsHeardAtOnce() {
        long known = celebrity.published.getLast().version();
        network.cutOff.add(host.endpoint);
        network.run(26_000);
        assertThat(requestsPerLookup(known)).as("for news").isLessThan(1.5);
        assertThat(allAsk(NO_VERSION).failures).hasSize(readers.size()).containsOnly(Reason.NO_RECORD);
        assertThat(requestsPerLookup(NO_VERSION)).as("after a verdict").isLessThan(1.5);

        App returned = network.relays.getLast().host(celebrity.keys);
        network.runUntil(() -> !returned.replicas.isEmpty());
        network.run(1_000);
        assertThat(allAsk(known).versions).hasSameSizeAs(readers).allMatch(version -> version > known);
    }

    @Test
    void newReadersGetTheirVerdictFromTheCacheNodesAndNoneOnceItIsBack() {
        network.cutOff.add(host.endpoint);
        network.run(26_000);
        long known = celebrity.published.getLast().version();
        for (int second = 0; second < 10; second++) allAsk(known);

        long before = requests();
        assertThat(allAsk(NO_VERSION).failures).hasSize(readers.size()).containsOnly(Reason.NO_RECORD);
        assertThat((double) (requests() - before) / readers.size())
                .as("three fronts, and not six homes")
                .isLessThan(4.5);

        App returned = network.relays.getLast().host(celebrity.keys);
        network.run(1_000);
        assertThat(allAsk(NO_VERSION).versions)
                .hasSameSizeAs(readers)
                .containsOnly(returned.leaseSet().version());
    }

    /** Such a reader sends one request at a time. */
    @Test
    void aReaderWhoseRepliesAreLateSparesTheReplicasToo() {
        Machine slow = network.join(network.bootstrap());
        App reader = slow.hostUnpublished();
        network.uplinkDelays.put(slow.endpoint, 1_300);
        for (int round = 0; round < 12; round++)
            ask(reader, celebrity.published.getLast().version());
        network.cutOff.add(host.endpoint);
        network.run(26_000);
        for (int round = 0; round < 10; round++) allAsk(NO_VERSION);

        long before = requests();
        assertThat(ask(reader, NO_VERSION).failures).containsExactly(Reason.NO_RECORD);
        network.run(3_000);
        assertThat(requests() - before).isLessThan(4);
    }

    @Test
    void cacheNodesThatPassOnTheWordOfFiveLyingReplicasDenyItToNobody() {
        replicas().subList(0, 5).forEach(liar -> liar.deniesRecords = true);
        assertThat(allAsk(NO_VERSION).versions).hasSameSizeAs(readers);
    }

    /** Honest replicas can lack the record too, and so complete a quorum. */
    @Test
    void oneReplicaThatHasTheRecordOutweighsSevenThatDenyIt() {
        Contact honest = celebrity.replicas.iterator().next();
        replicas().forEach(replica -> replica.deniesRecords = !replica.endpoint.equals(honest.endpoint()));
        readers.removeIf(reader -> reader.callingTunnels().outbound().stream().anyMatch(out -> out.hasGuard(honest)));
        assertThat(readers).isNotEmpty();
        assertThat(allAsk(NO_VERSION).versions).hasSameSizeAs(readers);
    }

    /** A saved guard that keeps records is no longer used as one. */
    @Test
    void norDoTheyDenyItToReadersWhoseSavedGuardIsAnHonestReplica() {
        List<Machine> replicas = new ArrayList<>(replicas());
        replicas.sort(Comparator.comparing(replica -> !celebrity.tunnels().mayBeGateway(replica.contact())));
        Machine machine = network.relays.getLast();
        machine.restartWithGuards(List.of(replicas.getLast().contact()));
        readers.clear();
        while (readers.size() < 12) readers.add(machine.hostUnpublished());
        network.run(5_000);

        assertThat(readers)
                .noneMatch(reader -> reader.tunnels().outbound().stream()
                        .anyMatch(out -> out.hasGuard(replicas.getLast().contact())));

        // Only three replicas tell the truth, and two of them are a second late. The third is dead.
        network.floodfills.forEach(floodfill -> floodfill.deniesRecords = true);
        replicas.subList(5, 8).forEach(honest -> honest.deniesRecords = false);
        network.evict(replicas.getLast().endpoint);
        List<Machine> late = replicas.subList(5, 7);
        late.forEach(replica -> network.evict(replica.endpoint));
        var answers = new Answers();
        for (App reader : readers) reader.destination().resolve(address, NO_VERSION, answers);
        network.run(1_000);
        late.forEach(replica -> network.settle(replica.endpoint, replica));
        network.run(5_000);
        assertThat(answers.versions).hasSameSizeAs(readers);
    }

    private List<Machine> replicas() {
        return network.floodfills.stream()
                .filter(machine -> celebrity.replicas.stream()
                        .anyMatch(replica -> replica.endpoint().equals(machine.endpoint)))
                .toList();
    }

    /** Once the floodfills have had time to notice. */
    private double requestsPerLookup(long newerThan) {
        int rounds = 5;
        for (int round = 0; round < rounds; round++) allAsk(newerThan);
        long before = requests();
        for (int round = 0; round < rounds; round++) {
            assertThat(allAsk(newerThan).failures).hasSize(readers.size()).containsOnly(Reason.NO_RECORD);
        }
        return (double) (requests() - before) / (rounds * readers.size());
    }

    private Answers ask(App reader, long newerThan) {
        var answers = new Answers();
        reader.destination().resolve(address, newerThan, answers);
        network.runUntil(() -> answers.count() == 1);
        return answers;
    }

    private Answers allAsk(long newerThan) {
        var answers = new Answers();
        for (App reader : readers) reader.destination().resolve(address, newerThan, answers);
        network.runUntil(() -> answers.count() == readers.size());
        network.run(200);
        return answers;
    }

    private long requests() {
        return network.floodfills.stream()
                .mapToLong(machine -> machine.router().status().counters().getOrDefault("floodfill_lookups", 0L))
                .sum();
    }
}
