package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Resolver;
import org.hollowmere.core.time.NetworkTime;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A virtual machine is paused: both of its clocks stand still, and nothing sets them afterwards. */
@Tag("slow")
class PausedMachineTest {
    private final VirtualNetwork network = new VirtualNetwork(12, 8);
    private final Machine machine = network.relays.getFirst();
    private final App paused = machine.host();
    private final App other = network.relays.getLast().host();

    @ParameterizedTest
    @ValueSource(longs = {40_000, 900_000})
    void itSoonHasTheTimeAgainAndCanBeReached(long pause) throws Refused {
        network.run(120_000);
        machine.pause(pause);
        long wokeAt = network.now();
        paused.connect(other).send(new Message(new byte[1]));
        network.run(3_000);
        assertThat(trustsAWrongTime(pause)).isFalse();

        network.runUntil(() -> machine.router().status().clockSynchronised());
        assertThat(trustsAWrongTime(pause)).isFalse();
        network.runUntil(paused.destination()::isReady);
        network.run(10_000);
        other.tell(paused, new byte[1]);
        assertThat(network.now() - wokeAt).isLessThan(45_000);
    }

    @Test
    void itNoticesWithNothingToSend() {
        machine.pause(64_000);
        network.run(12_000);
        assertThat(trustsAWrongTime(64_000)).isFalse();
    }

    @Test
    void itDoubtsItsTimeIfItWakesWithoutANetwork() {
        machine.pause(64_000);
        network.cutOff.add(machine.endpoint);
        network.run(20_000);
        assertThat(machine.router().status().clockSynchronised()).isFalse();
    }

    @Test
    void aLookupOnWakingIsNotAnsweredFromBeforeThePause() {
        paused.resolve(other);
        machine.pause(900_000);
        var found = new ArrayList<LeaseSet>();
        paused.destination().resolve(other.destination().address(), Resolver.UNCACHED, new Resolver.Answer() {
            @Override
            public void onFound(LeaseSet leaseSet) {
                found.add(leaseSet);
            }

            @Override
            public void onFailed(Reason reason) {
                assertThat(reason).isNotEqualTo(Reason.NOT_FOUND);
            }
        });
        network.run(15_000);
        assertThat(found).flatMap(LeaseSet::leases).allMatch(lease -> lease.expiresAt() > network.wallClock());
    }

    @Test
    void itNoticesAPauseThatItsLinksSurvive() {
        machine.becomeClient();
        machine.hostUnpublished();
        network.run(30_000);
        List<VirtualNetwork.Packet> socket = pause(4_000);
        socket.forEach(machine::hear);
        network.run(22_000);
        assertThat(trustsAWrongTime(4_000)).isFalse();
    }

    @Test
    void aMessageThatWaitedInItsSocketIsNotHandedOverLate() throws Refused {
        App receiver = sendToAClient();
        pause(64_000).forEach(machine::hear);
        network.run(30_000);
        assertThat(receiver.received).hasSize(1);
    }

    @Test
    @ExpectedToFail("A1: nothing on the machine shows the pause, unless later packets have reached its socket too")
    void norIsOneThatWasTheLastToReachIt() throws Refused {
        App receiver = sendToAClient();
        List<VirtualNetwork.Packet> socket = pause(64_000);
        socket.stream()
                .filter(packet -> packet.sentAt() < network.now() - 63_300)
                .forEach(machine::hear);
        network.run(30_000);
        assertThat(receiver.received).hasSize(1);
    }

    /** One message has been delivered, and a second is on its way. */
    private App sendToAClient() throws Refused {
        machine.becomeClient(); // So that it is no hop of the sender's.
        App receiver = machine.host();
        network.run(30_000);
        var stream = other.connect(receiver);
        stream.send(new Message(new byte[1]));
        network.runUntil(() -> other.deliveredAt.size() == 1);
        stream.send(new Message(new byte[1]));
        return receiver;
    }

    /** Returns what is then in its socket. */
    private List<VirtualNetwork.Packet> pause(long millis) {
        List<VirtualNetwork.Packet> sent = network.capture();
        machine.pause(millis);
        return sent.stream()
                .filter(packet -> packet.to().equals(machine.endpoint))
                .toList();
    }

    private boolean trustsAWrongTime(long pause) {
        RouterStatus status = machine.router().status();
        return status.clockSynchronised()
                && Math.abs(status.wallClockErrorMillis() + pause) > NetworkTime.MAX_ERROR_MILLIS;
    }
}
