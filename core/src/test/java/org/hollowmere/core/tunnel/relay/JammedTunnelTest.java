package org.hollowmere.core.tunnel.relay;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.tunnel.cell.BuildReply;
import org.hollowmere.core.tunnel.cell.CellFormat;
import org.hollowmere.core.tunnel.cell.Notice;
import org.hollowmere.core.tunnel.cell.RateClass;
import org.hollowmere.core.tunnel.cell.TunnelFrame;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;
import org.junit.jupiter.api.Test;

/** A relay with a narrow line, between an owner and a next hop that the test controls. */
class JammedTunnelTest {
    private static final int BURST = RateClass.CHAT.burst;

    private final VirtualNetwork network = new VirtualNetwork(0, 0, 200, FloodfillPolicy.NEVER);
    private final Machine relay = network.join(List.of());
    private final ScriptedHop next = new ScriptedHop(network);

    @Test
    void aFullRelayDoesNotTakeBackATunnelWhoseCellsAreWaiting() throws Malformed {
        HostileOwner owner = buildTunnel();
        sendCells(owner, BURST);
        network.run(3_000);
        sendCells(owner, 15);

        // For longer than traffic keeps a tunnel active, and with just enough credit that it has not stalled.
        for (int credits = 1; credits <= 10; credits++) {
            giveCredit(credits, BURST + credits);
            network.run(15_000);
            if (credits >= 8) fillRelay();
        }
        giveCredit(11, 2 * BURST);
        network.run(3_000);

        assertThat(counter("builds_refused")).isPositive();
        assertThat(counter("cells_dropped_in_reservation")).isZero();
        assertThat(Collections.frequency(next.received, TunnelFrame.CELL)).isEqualTo(BURST + 15);
    }

    @Test
    void anIdleTunnelAtAFullRelayLosesNoCell() throws Malformed {
        HostileOwner owner = buildTunnel();
        fillRelay();
        network.run(500_000);
        fillRelay();
        assertThat(counter("builds_refused")).isPositive();

        sendCells(owner, 5);
        network.run(5_000);

        assertThat(Collections.frequency(next.received, TunnelFrame.CELL)).isEqualTo(5);
        assertThat(counter("cells_dropped_in_reservation")).isZero();
    }

    /** They need no credit and go ahead of cells, so without a limit they could take the whole line. */
    @Test
    void anOwnerAndItsAccompliceCannotSendNoticesWithoutLimit() throws Malformed {
        HostileOwner owner = buildTunnel();
        for (int second = 0; second < 20; second++) {
            for (int i = 0; i < 200; i++) next.send(TunnelFrame.NOTICE, new byte[Notice.SIZE]);
            network.run(1_000);
        }
        long reservedBytes = (long) ((BURST + 20 * RateClass.CHAT.cellsPerSecond) * CellFormat.MAX_SIZE);
        assertThat((long) owner.notices * Notice.SIZE).isBetween(1L, reservedBytes);
    }

    private HostileOwner buildTunnel() throws Malformed {
        var owner = new HostileOwner(network, relay);
        requireNonNull(owner.links.dial(relay.contact())).hold();
        owner.request(next.contact());
        assertThat(owner.awaitAnswer()).isInstanceOf(BuildReply.Accepted.class);
        return owner;
    }

    private void fillRelay() throws Malformed {
        for (int subnet = 0; subnet < 5; subnet++) {
            var squatter = new HostileOwner(network, relay);
            for (int tunnel = 0; tunnel < 5; tunnel++) squatter.request(null);
        }
        network.run(1_000);
    }

    private void giveCredit(int number, int limit) {
        next.send(TunnelFrame.CREDIT, new WireWriter().u32(number).u32(limit).toBytes());
    }

    private static void sendCells(HostileOwner owner, int count) {
        for (int i = 0; i < count; i++) owner.send(TunnelFrame.CELL, owner.cell(List.of()));
    }

    private long counter(String name) {
        return relay.router().status().counters().getOrDefault(name, 0L);
    }
}
