package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.membership.Awaited;
import org.hollowmere.core.router.VirtualNetwork.Packet;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.time.NetworkTime;
import org.hollowmere.core.wire.Endpoint;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A device that sleeps, and a published address that it writes to. */
@Tag("slow")
class SleepTest {
    private static final long MEAN_MILLIS = 76_000;
    private static final long DAY_MILLIS = 86_400_000;

    private final VirtualNetwork network = new VirtualNetwork(4, 16);
    private final App host = network.floodfills.getLast().host();
    private final Machine device = network.join(network.bootstrap());
    private final App app;

    SleepTest() {
        device.becomeSleepingDevice(MEAN_MILLIS);
        app = device.hostUnpublished();
    }

    @Test
    void betweenCallsItHasNoTunnelNoLinkAndNoPacket() throws Refused {
        sendWhenPossible();
        network.runUntil(() -> app.deliveredAt.size() == 1);
        host.destination().close();

        fallAsleep();
        network.run(100);
        List<Packet> packets = network.capture();
        assertThat(device.router().status().links()).isZero();
        assertThat(network.relays).allMatch(relay -> relay.router().status().relayedTunnels() == 0);
        network.runUntil(() -> !sleep().isAsleep());

        assertThat(packets)
                .filteredOn(packet -> packet.sentAt() < network.now())
                .noneMatch(packet ->
                        packet.from().equals(device.endpoint) || packet.to().equals(device.endpoint));
        assertThat(app.closeReasons).containsExactly(Reason.STREAM_CLOSED);
    }

    @Test
    void callsComeAtRandomLastEquallyLongAndGoOnlyToTheSameGuards() throws Refused {
        fallAsleep();
        List<Contact> guards = device.guards();
        List<Packet> packets = network.capture();
        var starts = new ArrayList<Long>();

        for (int call = 0; call < 4; call++) {
            if (call == 1) sendWhenPossible();
            if (call == 3) app.destination().close();
            network.runUntil(() -> !sleep().isAsleep());
            starts.add(network.now());
            long built = tunnelsBuilt();
            fallAsleep();
            assertThat(network.now() - starts.getLast()).isBetween(13_000L, 14_000L);
            assertThat(tunnelsBuilt() - built).isGreaterThanOrEqualTo(4);
        }

        List<Long> gaps = List.of(1, 2, 3).stream()
                .map(i -> starts.get(i) - starts.get(i - 1))
                .toList();
        assertThat(gaps)
                .doesNotHaveDuplicates()
                .allMatch(gap -> gap >= MEAN_MILLIS / 2 && gap <= MEAN_MILLIS * 3 / 2 + 5);
        assertThat(device.guards()).isEqualTo(guards);
        assertThat(dialled(packets))
                .isSubsetOf(guards.stream().map(Contact::endpoint).toList());
        assertThat(app.closeReasons).containsExactly(Reason.NOT_READY);
        assertThat(host.received).hasSize(1);
    }

    @Test
    void aMessageWaitsUnacceptedUntilItIsToldToSendNow() throws Refused {
        fallAsleep();
        Stream stream = sendWhenPossible();
        network.run(3_000);
        assertThat(sleep().isAsleep()).isTrue();
        assertThatThrownBy(() -> stream.send(new Message(new byte[1]))).isInstanceOf(Refused.class);

        sleep().wake();
        network.run(4_000);

        assertThat(app.deliveredAt).hasSize(1);
    }

    @Test
    void itSleepsOnlyOnceEveryAcceptedMessageHasItsOutcome() throws Refused {
        Stream stream = sendWhenPossible();
        network.runUntil(() -> app.deliveredAt.size() == 1);
        network.cutOff.add(device.endpoint);
        stream.send(new Message(new byte[1]));
        long acceptedAt = network.now();

        network.runUntil(() -> !app.failures.isEmpty() || !sleep().isOnline());

        assertThat(app.failureReasons).containsExactly(Reason.TIMEOUT);
        assertThat(network.now() - acceptedAt).isLessThan(Stream.OUTCOME_WITHIN_MILLIS);
        fallAsleep();
    }

    @Test
    void aCallWithoutANetworkAcceptsNothingAndCostsNoGuard() throws Refused {
        fallAsleep();
        List<Contact> guards = device.guards();
        network.cutOff.add(device.endpoint);
        sendWhenPossible();
        sleep().wake();
        fallAsleep();
        assertThat(device.router().status().awaited()).isEqualTo(Awaited.PEERS);

        network.cutOff.clear();
        List<Packet> packets = network.capture();
        network.runUntil(() -> app.deliveredAt.size() == 1);
        fallAsleep();

        assertThat(app.failures).isEmpty();
        assertThat(device.guards()).isEqualTo(guards);
        assertThat(dialled(packets))
                .isSubsetOf(guards.stream().map(Contact::endpoint).toList());
        assertThat(device.router().status().ready()).isTrue();
    }

    @Test
    void itAsksTheTimeAgainSinceItsClocksMayHaveStoodStill() throws Refused {
        fallAsleep();
        device.pause(40_000);
        sendWhenPossible();

        sleep().wake();
        network.runUntil(sleep()::isOnline);

        assertThat(Math.abs(device.router().networkTime() - network.wallClock()))
                .isLessThan(NetworkTime.MAX_ERROR_MILLIS);
        network.runUntil(() -> app.deliveredAt.size() == 1);
    }

    @Test
    void aCallThatFellDueDuringASuspendIsNotMadeUp() {
        fallAsleep();
        network.evict(device.endpoint);
        network.run(2 * MEAN_MILLIS);

        device.turn();

        assertThat(sleep().isAsleep()).isTrue();
    }

    @Test
    void itFindsNewGuardsIfAllHaveDiedSinceItsLastCall() throws Refused {
        assertThatItSendsAfterLosingItsGuards(0);
    }

    @Test
    void afterDaysAwayItFetchesTheTableAnew() throws Refused {
        assertThatItSendsAfterLosingItsGuards(3 * DAY_MILLIS);
    }

    @Test
    void aGuardThatIsLongDeadIsNotDialledAtEveryCall() {
        fallAsleep();
        Endpoint dead = device.guards().getFirst().endpoint();
        network.evict(dead);
        int dials = 0;

        for (int call = 0; call < 20; call++) {
            List<Packet> packets = network.capture();
            network.suspend(SleepingRouter.STALE_AFTER_MILLIS / 2);
            device.skip(SleepingRouter.STALE_AFTER_MILLIS / 2);
            sleep().wake();
            fallAsleep();
            if (call >= 14 && dialled(packets).contains(dead)) dials++;
        }

        assertThat(dials).isBetween(1, 3);
    }

    @Test
    void nobodyCanKeepItAwake() throws Refused {
        network.runUntil(sleep()::isOnline);
        sleep().hold();

        network.run(Calls.LONGEST_MILLIS - 1_000);
        assertThat(sleep().isOnline()).isTrue();
        network.run(Calls.STEP_MILLIS);
        assertThat(sleep().isOnline()).isFalse();
        sendWhenPossible();
        long overdueAt = network.now();
        fallAsleep();

        assertThat(app.deliveredAt).as("what the holder had begun").hasSize(1);
        assertThat(network.now() - overdueAt).isLessThan(Stream.OUTCOME_WITHIN_MILLIS);
    }

    @Test
    void itPublishesNothingAndBoundsWhatWaits() throws Refused {
        assertThatThrownBy(() -> device.router().open(Seed.generate(network.random), true, app))
                .isInstanceOf(Refused.class);
        for (int i = 0; i < SleepingDestination.MAX_WAITING; i++) app.connect(host);
        assertThatThrownBy(() -> app.connect(host)).isInstanceOf(Refused.class);

        app.destination().close();
        network.run(5);

        assertThat(app.closeReasons).hasSize(SleepingDestination.MAX_WAITING);
    }

    @Test
    void aClockThatWasTakenBeforeALongAbsenceGoesOnAfterIt() {
        fallAsleep();
        NetworkTime kept = device.router().clock();
        network.suspend(2 * SleepingRouter.STALE_AFTER_MILLIS);

        sleep().wake();
        network.run(10_000);

        assertThat(kept.isSynchronised()).isTrue();
        assertThat(kept.now()).isEqualTo(device.router().networkTime());
    }

    private void assertThatItSendsAfterLosingItsGuards(long awayMillis) throws Refused {
        fallAsleep();
        Object table = device.netDb().floodfills();
        long built = tunnelsBuilt();
        device.guards().forEach(guard -> network.evict(guard.endpoint()));
        network.addFloodfill();
        network.suspend(awayMillis);
        device.suspend(60_000);
        sendWhenPossible();

        sleep().wake();
        network.run(45_000);

        assertThat(app.deliveredAt).hasSize(1);
        assertThat(device.netDb().floodfills() != table).isEqualTo(awayMillis > SleepingRouter.STALE_AFTER_MILLIS);
        assertThat(device.netDb()
                        .floodfills()
                        .holds(network.floodfills.getLast().contact()))
                .isTrue();
        assertThat(tunnelsBuilt()).isGreaterThan(built + 1);
    }

    @Test
    void aDestinationWhoseTunnelsAnUploadHasTakenWaitsForTheNextCall() throws Refused {
        var others = new ArrayList<App>();
        for (int i = 1; i < RouterConfig.DEFAULT_MAX_TUNNELS / 4; i++) others.add(device.hostUnpublished());
        Stream upload = app.connect(host);
        network.runUntil(() -> {
            app.sendWhenThereIsRoom(upload, new byte[30_000]);
            return app.destination().status().outboundTunnels() > 4;
        });

        for (App other : others) other.sendWhenThereIsRoom(other.connect(host), new byte[100]);
        fallAsleep();
        sleep().wake();

        network.runUntil(() -> others.stream().allMatch(other -> other.deliveredAt.size() == 1));
    }

    private Stream sendWhenPossible() throws Refused {
        Stream stream = app.connect(host);
        app.sendWhenThereIsRoom(stream, new byte[100]);
        return stream;
    }

    private Sleep sleep() {
        return device.router().sleep();
    }

    private void fallAsleep() {
        network.runUntil(sleep()::isAsleep);
    }

    private long tunnelsBuilt() {
        return device.router().status().counters().getOrDefault("own_builds_built", 0L);
    }

    private Set<Endpoint> dialled(List<Packet> packets) {
        return packets.stream()
                .filter(packet -> packet.from().equals(device.endpoint))
                .map(Packet::to)
                .collect(Collectors.toSet());
    }
}
