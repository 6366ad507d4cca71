package org.hollowmere.core.link;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.link.Network.Packet;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;
import org.junit.jupiter.api.Test;

/** A stranger completes a real handshake, and then writes its packets by hand. */
class HostileDiallerTest {
    private final Network network = new Network();
    private final Node victim = network.add();
    private final Node honest = network.add();
    private final InitiatorHandshake dial = new InitiatorHandshake(
            network.crypto, network.random, honest, victim.contact().withoutZeroRttKey());
    private final PacketKeys keys;
    private Endpoint from = Endpoint.ipv4(0x0b000001, 1);
    private long sent;

    HostileDiallerTest() throws Malformed {
        keys = dial.finish(exchange(dial.initiation()), network.now).keys();
    }

    /** Each move resends what is in flight. The last uses up a frame's retries, which closes the link once already. */
    @Test
    void aMoveThatAlsoSaysCloseRemovesOnlyItsOwnLink() {
        Link bystander = victim.connect(honest);
        network.inject(
                from,
                victim.endpoint,
                seal(0, new WireWriter().u16(0).u16(4).u32(1).toBytes()));
        network.runUntil(() -> !victim.received.isEmpty());
        victim.lastHeardOn().send(Node.frame(2, 4));
        network.run(1);

        while (victim.counter("link_resends") < SendQueue.MAX_ATTEMPTS - 1) move(0);
        assertThat(victim.closings).isEmpty();
        move(Packets.CLOSE);

        assertThat(victim.closings).hasSize(1);
        assertThat(bystander.isAlive()).isTrue();
        assertThat(victim.links.neighbours()).containsExactly(honest.endpoint);
    }

    /** It may be read with a clock that is far behind, against which an expired message or record would pass. */
    @Test
    void aFrameInADeferrablePacketIsDeliveredOnlyAsTheTurnEnds() {
        byte[] frame = new WireWriter().u16(0).u16(4).u32(1).toBytes();
        byte[] packet = seal(Packets.DEFERRABLE, 0, frame);
        assertThat(victim.links.receive(from, packet, packet.length)).isTrue();
        assertThat(victim.received).isEmpty();

        network.inject(from, victim.endpoint, seal(0, frame));
        network.run(10);
        assertThat(victim.received).hasSize(1);
    }

    /** Goes to the next port, and answers the victim's challenge there with these further flags. */
    private void move(int flags) {
        from = new Endpoint(from.high(), from.low(), from.port() + 1);
        byte[] challenge = exchange(seal(0, new byte[0]));
        int end = challenge.length - Crypto.TAG;
        long number = Packets.number(challenge, Packets.AFTER_ID, 0);
        assertThat(keys.open(network.crypto, number, challenge, 0, end - Packets.CLEAR_SIZE))
                .isTrue();
        byte[] token = Arrays.copyOfRange(challenge, end - Long.BYTES, end);
        network.inject(from, victim.endpoint, seal(Packets.PATH_TOKEN | flags, token));
        network.run(2);
    }

    private byte[] seal(int flags, byte[] body) {
        return seal(0, flags, body);
    }

    private byte[] seal(int typeBits, int flags, byte[] body) {
        byte[] packet = new WireWriter()
                .u8(Packets.TRANSPORT | Packets.FROM_DIALLER | typeBits)
                .i64(dial.id())
                .u16((int) sent)
                .u8(flags)
                .bytes(body)
                .zeros(Crypto.TAG)
                .toBytes();
        keys.seal(network.crypto, sent++, packet, 0, 1 + body.length, network.now);
        return packet;
    }

    /** Sends a packet, and returns the victim's answer. */
    private byte[] exchange(byte[] packet) {
        network.log.clear();
        network.inject(from, victim.endpoint, packet);
        network.run(1);
        return network.log.stream()
                .filter(answer -> answer.to().equals(from))
                .map(Packet::bytes)
                .findFirst()
                .orElseThrow();
    }
}
