package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.netdb.record.LeaseRecord;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Resolver;
import org.junit.jupiter.api.Test;

/** A destination has restarted, and of the two floodfills that a sender asks, the quicker still has the dead run's record. */
class NewRunLookupTest {
    private final VirtualNetwork network = new VirtualNetwork(8, 32);
    private final App sender = network.relays.getLast().host();
    private final List<LeaseRecord> answers = new ArrayList<>();
    private final App newRun;

    NewRunLookupTest() {
        Machine machine = network.relays.getFirst();
        App deadRun = machine.host();
        network.run(2_000);
        for (Machine floodfill : network.floodfills) floodfill.lie = this::noted;
        sender.resolve(deadRun);
        network.run(1_000);
        LeaseRecord stale = answers.getLast();

        machine.restart();
        newRun = machine.host(deadRun.keys);
        network.run(2_000);
        answers.clear();
        for (Machine floodfill : network.floodfills) {
            floodfill.lie = held -> {
                if (answers.isEmpty()) return noted(stale);
                network.uplinkDelays.put(floodfill.endpoint, 100);
                return noted(held);
            };
        }
    }

    @Test
    void aLookupThatAvoidsTheCacheHearsBoth() {
        assertThat(sender.resolve(newRun, Resolver.UNCACHED).incarnation())
                .isEqualTo(newRun.leaseSet().incarnation());
        assertThat(answers).hasSize(2);
    }

    @Test
    void theLaterAnswerIsKeptForTheNextStream() throws Refused {
        App newcomer = network.relays.get(1).hostUnpublished();
        assertThat(newcomer.resolve(newRun).incarnation())
                .as("a stream does not wait for the second answer")
                .isNotEqualTo(newRun.leaseSet().incarnation());
        network.run(1_000);

        assertThat(newcomer.resolve(newRun).incarnation())
                .isEqualTo(newRun.leaseSet().incarnation());
        newcomer.tell(newRun, new byte[1]);
        assertThat(newRun.received).hasSize(1);
    }

    private LeaseRecord noted(LeaseRecord record) {
        answers.add(record);
        return record;
    }
}
