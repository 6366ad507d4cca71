package org.hollowmere.core.tunnel;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.hollowmere.core.router.App;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.Pieces;
import org.hollowmere.core.router.Town;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.wire.Bytes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the far end of a tunnel can do by saying things that it should not. */
class HostileFarEndTest {
    private final Town town = new Town(4, 16);
    private final App victim = town.relays.getFirst().host();

    @Test
    void anEndpointCannotBounceWhatAnotherTunnelCarries() throws Exception {
        App peer = town.relays.getLast().host();
        Stream chat = victim.connect(peer);
        chat.send(new Message(new byte[1]));
        town.run(45_000);
        List<EndpointHop> bystanders = new ArrayList<>(all(EndpointHop.class));
        var leases = new Pieces();
        for (Lease lease : peer.leaseSet().leases()) leases.add(Bytes.of(lease.id()));
        for (Machine machine : machines()) {
            machine.conduct = new RelayInstruments() {
                @Override
                public void forward(Onward onward, byte[] buffer, int offset, int length) {
                    boolean toPeer = leases.occurIn(Arrays.copyOfRange(buffer, offset, offset + length));
                    if (toPeer && onward instanceof EndpointHop carrier) bystanders.remove(carrier);
                    onward.send(buffer, offset, length);
                }
            };
        }
        long calm = send(chat, peer);
        for (int i = 0; i < 10; i++) {
            for (Lease lease : peer.leaseSet().leases())
                bystanders.forEach(hop -> hop.bounce(Bounce.UNKNOWN, lease.id(), 0));
            town.run(100);
            assertThat(send(chat, peer)).isLessThanOrEqualTo(calm + 10);
        }
    }

    /** The guard cannot read these, but it can count them. */
    @ParameterizedTest
    @ValueSource(ints = {TunnelFrame.NOTICE, TunnelFrame.CELL, TunnelFrame.BOUNCE})
    void aGatewayThatSignalsToTheGuardLosesItsTunnel(int kind) throws Exception {
        town.run(10_000);
        Tunnel.Inbound tunnel = victim.tunnels().inbound().getFirst();
        Hop gateway = gatewayOf(tunnel);
        for (int i = 0; i < 5; i++) {
            assertThat(tunnel.isInService() || i > 1)
                    .as("one or two may be accidents")
                    .isTrue();
            if (kind == TunnelFrame.BOUNCE) {
                gateway.tell(Notice.of(Bounce.BUSY, 1, 0));
            } else {
                int size = kind == TunnelFrame.CELL ? CellFormat.MAX_SIZE : Notice.SIZE;
                gateway.terms
                        .near()
                        .send(TunnelFrame.start(kind, gateway.terms.nearId())
                                .zeros(size)
                                .toBytes());
            }
            town.run(200);
        }
        town.run(1_000);
        assertThat(tunnel.isInService()).isFalse();
    }

    @Test
    void aGatewayThatSignalsWithTheSizesOfItsCellsLosesItsTunnel() throws Exception {
        town.run(10_000);
        Tunnel.Inbound tunnel = victim.tunnels().inbound().getFirst();
        Hop gateway = gatewayOf(tunnel);
        int size = CellFormat.MAX_SIZE;
        for (int i = 0; i < 5; i++) {
            byte[] emptyButLarge = TunnelFrame.start(TunnelFrame.CELL, gateway.terms.nearId())
                    .zeros(size)
                    .toBytes();
            gateway.terms.cipher().startInward(emptyButLarge, TunnelFrame.HEADER, size);
            gateway.terms.near().send(emptyButLarge);
        }
        town.run(1_000);
        assertThat(tunnel.isInService()).isFalse();
    }

    private Hop gatewayOf(Tunnel.Inbound tunnel) throws ReflectiveOperationException {
        return all(GatewayHop.class).stream()
                .filter(hop -> hop.leaseId == tunnel.lease().id())
                .findFirst()
                .orElseThrow();
    }

    /** Of every relay: the attacker may be any. */
    private <T extends Hop> List<T> all(Class<T> kind) throws ReflectiveOperationException {
        var found = new ArrayList<T>();
        for (Machine machine : machines()) {
            for (Object hop : (Set<?>) field(field(machine.router(), "relay"), "hops")) {
                if (kind.isInstance(hop)) found.add(kind.cast(hop));
            }
        }
        return found;
    }

    private List<Machine> machines() {
        var machines = new ArrayList<>(town.relays);
        machines.addAll(town.floodfills);
        return machines;
    }

    private static Object field(Object owner, String name) throws ReflectiveOperationException {
        Field field = owner.getClass().getDeclaredField(name);
        field.setAccessible(true);
        return field.get(owner);
    }

    /** How long the peer's application waits for a message. */
    private long send(Stream chat, App peer) throws Refused {
        long start = town.now();
        int before = peer.received.size();
        chat.send(new Message(new byte[1]));
        town.runUntil(() -> peer.received.size() > before);
        return town.now() - start;
    }
}
