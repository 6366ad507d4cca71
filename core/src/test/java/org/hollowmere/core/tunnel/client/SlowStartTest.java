package org.hollowmere.core.tunnel.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.tunnel.cell.CellFormat;
import org.hollowmere.core.tunnel.cell.Notice;
import org.junit.jupiter.api.Test;

/** Data that is sent into a long queue only delays the lookups and publications behind it. */
class SlowStartTest {
    private final VirtualNetwork network = new VirtualNetwork(4, 16);
    private final TunnelOwner owner = new TunnelOwner(network, 8_000);
    private final OutboundTunnel out = (OutboundTunnel) owner.pool.outbound().getFirst();

    @Test
    void aLongQueueAtAHopPausesTheTunnelWhichThenSpeedsUpAgain() {
        report(1_000);

        assertThat(datagramsSentIn(900)).isZero();
        assertThat(datagramsSentIn(1_000)).isBetween(1, 3);
        datagramsSentIn(5_000);
        assertThat(datagramsSentIn(1_000)).isGreaterThan(30);
    }

    @Test
    void aShortQueueDoesNot() {
        report(400);

        assertThat(datagramsSentIn(900)).isGreaterThan(30);
    }

    @Test
    void aHopThatKeepsReportingCannotStopTheTunnel() {
        int sent = 0;
        for (int i = 0; i < 9; i++) {
            report(1_000);
            sent += datagramsSentIn(150);
        }

        assertThat(sent).isPositive();
    }

    @Test
    void underOverloadATunnelWithAQueueKeepsToItsReservation() {
        overload();
        int sent = 0;
        for (int second = 0; second < 20; second++) {
            report(400);
            sent += datagramsSentIn(1_000);
        }

        assertThat(sent).isBetween(8, 12);
    }

    @Test
    void butASoundOneIsSoonFree() {
        overload();
        datagramsSentIn(20_000);

        assertThat(datagramsSentIn(1_000)).isGreaterThan(30);
        assertThat(owner.pool.load().isOverloaded()).isTrue();
    }

    @Test
    void aCrowdOfEndsDoesNotStopAnOverloadedTunnelForLong() {
        overload();
        sendEndsOfManyStreams();

        assertThat(datagramsSentIn(9_000)).isPositive();
    }

    @Test
    void norOneThatIsStartingSlowly() {
        report(1_000);
        sendEndsOfManyStreams();

        assertThat(datagramsSentIn(9_000)).isPositive();
    }

    /** An END does not wait for room. */
    private void sendEndsOfManyStreams() {
        for (int i = 0; i < 300; i++) send(100);
    }

    private void overload() {
        CongestionState load = owner.pool.load();
        load.onRequestsFailed();
        load.setQueueDelays(2_000, 2_000, 2_000, 2_000);
        load.onQueueOfOthers(true, 2_000);
        load.onQueueOfOthers(false, 2_000);
    }

    private void report(long queueMillis) {
        out.onNotice(Notice.congested(queueMillis), out.circuit.hops.get(1));
    }

    private int datagramsSentIn(long millis) {
        int sent = 0;
        for (long end = network.now() + millis; network.now() < end; network.run(10)) {
            if (!out.hasRoom()) continue;
            send(CellFormat.MAX_DATAGRAM);
            sent++;
        }
        return sent;
    }

    private void send(int bytes) {
        var lease = owner.pool.inbound().stream()
                .map(Tunnel.Inbound::lease)
                .filter(each -> !out.hasInnerHop(each.gateway()))
                .findFirst()
                .orElseThrow();
        out.send(lease, new byte[bytes], TraceTag.of(TraceTag.Purpose.DIRECTORY));
    }
}
