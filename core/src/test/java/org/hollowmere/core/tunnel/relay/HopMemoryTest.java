package org.hollowmere.core.tunnel.relay;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.hollowmere.core.env.MemoryPlan;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.tunnel.cell.CellFormat;
import org.hollowmere.core.tunnel.cell.DeliveryInstruction;
import org.hollowmere.core.tunnel.cell.InstructionEncoder;
import org.hollowmere.core.tunnel.cell.RateClass;
import org.hollowmere.core.tunnel.cell.TunnelFrame;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;
import org.junit.jupiter.api.Test;

class HopMemoryTest {
    /** Of the shortest datagrams, which then take most of a megabyte of the heap. */
    private static final int DATAGRAMS_TO_FILL = 20_000;

    private static final int BYTES_PER_DATAGRAM = 56;
    private static final int FILLED_TUNNELS = 64;

    private final VirtualNetwork network = new VirtualNetwork(0, 0, 100_000, FloodfillPolicy.NEVER);
    private final Machine relay = network.join(List.of());

    @Test
    void gatewaysThatAreFilledAndNeverEmptiedStayWithinTheirMemoryAndNoTunnelIsEnded() throws Malformed {
        var next = new ScriptedHop(network);
        var honest = new HostileOwner(network, relay);
        honest.dial(relay).hold();
        honest.request(next.contact());
        honest.awaitAnswer();
        var attacker = new HostileOwner(network, relay);
        Link link = attacker.dial(relay);
        link.hold();
        var leases = new ArrayList<Long>();
        while (leases.size() < FILLED_TUNNELS) leases.add(attacker.buildGateway());

        int cells = RateClass.CHAT.burst + 15;
        for (int i = 0; i < cells; i++) {
            honest.send(TunnelFrame.CELL, honest.cell(List.of()));
            network.run(20);
        }
        for (long lease : leases) fill(link, lease);
        next.send(TunnelFrame.CREDIT, new WireWriter().u32(1).u32(cells).toBytes());
        network.run(1_000);

        long gateways = relay.router().relayRecords().stream()
                .filter(record -> record.containsKey("lease_id"))
                .count();
        assertThat(gateways).isEqualTo(FILLED_TUNNELS);
        assertThat(relay.router().status().counters()).containsEntry("cells_dropped_in_reservation", 0L);
        long held = (long) FILLED_TUNNELS * DATAGRAMS_TO_FILL
                - relay.router().status().counters().getOrDefault("cells_dropped_over_reservation", 0L);
        assertThat(held * BYTES_PER_DATAGRAM).isLessThan(MemoryPlan.SHIPPED.bytes(MemoryPlan.Use.TUNNELS) / 2);
        assertThat(Collections.frequency(next.received, TunnelFrame.CELL)).isEqualTo(cells);
    }

    @Test
    void aClosedEndpointHoldsNoDatagram() throws Malformed {
        var endpoints = new ArrayList<EndpointHop>();
        relay.conduct = new RelayInstruments() {
            @Override
            public void forward(Onward onward, byte[] buffer, int offset, int length) {
                endpoints.add((EndpointHop) onward);
                onward.send(buffer, offset, length);
            }
        };
        var encoder = new InstructionEncoder(RateClass.CHAT);
        var receipt = new DeliveryInstruction(relay.contact(), 7, new byte[CellFormat.SMALL_DATAGRAM]);
        encoder.encode(receipt, 7, true, 0);
        var owner = new HostileOwner(network, relay);
        owner.request(null);
        owner.awaitAnswer();
        owner.send(TunnelFrame.CELL, owner.cellOf(List.of(encoder.encode(receipt, 7, true, 0))));
        network.run(500);
        assertThat(endpoints.getFirst().queued()).isOne();

        owner.send(TunnelFrame.CLOSE, new byte[0]);
        network.run(500);
        assertThat(endpoints.getFirst().queued()).isZero();
    }

    private void fill(Link link, long lease) {
        byte[] datagram =
                TunnelFrame.start(TunnelFrame.DATAGRAM, lease).zeros(Long.BYTES).toBytes();
        for (int i = 0; i < DATAGRAMS_TO_FILL; i++) {
            link.send(datagram);
            network.runUntil(() -> link.queued() < DATAGRAMS_TO_FILL / 2);
        }
    }
}
