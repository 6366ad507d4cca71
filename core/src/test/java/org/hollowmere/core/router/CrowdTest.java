package org.hollowmere.core.router;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.garlic.PreKey;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.tunnel.cell.Lease;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireWriter;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whole routers, and a destination that is flooded with openings. */
@Tag("slow")
class CrowdTest {
    private static final int DATAGRAM_FRAME = 9;

    @Test
    void noiseAtTheGatewaysAndASmallFloodBarNoHonestSender() throws Malformed, Refused {
        var network = new VirtualNetwork(4, 16, 4_000);
        App journalist = network.relays.getLast().host();
        List<App> sources =
                network.relays.subList(0, 10).stream().map(Machine::host).toList();
        var flooders = List.of(new HandshakeFlooder(network), new HandshakeFlooder(network));
        var noise = new Intruder(network);
        for (int step = 0; step < 20 * 80; step++) {
            for (HandshakeFlooder flooder : flooders) flooder.knock(journalist);
            for (Lease lease : journalist.leaseSet().leases()) {
                Link link = requireNonNull(noise.links.dial(lease.gateway()));
                for (int i = 0; i < 6 && link.queued() < 200; i++) {
                    link.send(noiseFor(lease));
                }
            }
            if (step % 80 == 0) sources.get(step / 80 % 10).connect(journalist).send(new Message(new byte[9]));
            network.run(step % 2 == 0 ? 10 : 15);
        }
        network.run(5_000);
        assertThat(journalist.published).allMatch(leaseSet -> leaseSet.preKey().share() == PreKey.FULL_SHARE);
        assertThat(sources).allMatch(source -> source.deliveredAt.size() == 2);
    }

    /** A gateway takes turns by subnet, and each of these is as good as an endpoint of the flooder's tunnels. */
    @ParameterizedTest
    @ValueSource(ints = {12, 48})
    void noiseFromManySubnetsFailsNoMessage(int subnets) throws Refused {
        var network = new VirtualNetwork(4, 16, 4_000);
        App journalist = network.relays.getLast().host();
        List<App> sources =
                network.relays.subList(0, 10).stream().map(Machine::host).toList();
        List<Intruder> noise =
                Stream.generate(() -> new Intruder(network)).limit(subnets).toList();
        for (int step = 0; step < 200; step++, network.run(100)) {
            for (Lease lease : journalist.leaseSet().leases()) {
                for (Intruder intruder : noise) {
                    Link link = requireNonNull(intruder.links.dial(lease.gateway()));
                    for (int i = 0; i < 60 / subnets && link.queued() < 200; i++) link.send(noiseFor(lease));
                }
            }
            if (step % 10 == 0 && step < 100)
                sources.get(step / 10).connect(journalist).send(new Message(new byte[9]));
        }
        assertThat(sources).allMatch(source -> source.deliveredAt.size() == 1);
    }

    private static byte[] noiseFor(Lease lease) {
        return new WireWriter().u8(DATAGRAM_FRAME).i64(lease.id()).zeros(900).toBytes();
    }

    @Test
    void aFloodThatHoldsTheShareLowBarsNoSenderWhoPays() throws Malformed, Refused {
        assertThat(keysUnderWhichAllAreServedInAFlood(400))
                .hasSize(10)
                .allMatch(key -> key.share() < PreKey.FULL_SHARE);
    }

    @Test
    void norDoesOneWhoseAnswersTheLineJustCarries() throws Malformed, Refused {
        assertThat(keysUnderWhichAllAreServedInAFlood(1_000)).hasSize(10);
    }

    private static List<PreKey> keysUnderWhichAllAreServedInAFlood(int kbit) throws Malformed, Refused {
        var network = new VirtualNetwork(4, 16);
        var keys = new ArrayList<PreKey>();
        Machine thin = network.join(network.bootstrap(), kbit);
        network.run(10_000);
        App journalist = thin.host();
        List<App> sources =
                network.relays.subList(0, 10).stream().map(Machine::host).toList();
        List<HandshakeFlooder> flooders = Stream.generate(() -> new HandshakeFlooder(network))
                .filter(member -> journalist.tunnels().mayBeGateway(member.contact()))
                .limit(4)
                .toList();
        for (int step = 0; step < 3_000; step++, network.run(10)) {
            for (HandshakeFlooder flooder : flooders) flooder.knock(journalist);
            if (step >= 1_000 && step < 2_000 && step % 100 == 0) {
                keys.add(journalist.leaseSet().preKey());
                sources.get(step / 100 % 10).connect(journalist).send(new Message(new byte[9]));
            }
        }
        assertThat(sources).allMatch(source -> source.deliveredAt.size() == 1);
        return keys;
    }

    @Test
    void onALineTooThinForItsAnswersSendersReadALowerShareAndTheFullOneAfterwards() throws Malformed, Refused {
        var network = new VirtualNetwork(4, 16);
        Machine thin = network.join(network.bootstrap(), 300);
        network.run(10_000);
        App journalist = thin.host();
        App source = network.relays.getFirst().host();
        source.tell(journalist, new byte[1]);
        // The journalist answers only at a reply lease whose subnet may hold a gateway.
        List<HandshakeFlooder> crowd = Stream.generate(() -> new HandshakeFlooder(network))
                .filter(member -> journalist.tunnels().mayBeGateway(member.contact()))
                .limit(4)
                .toList();
        for (long end = network.now() + 10_000; network.now() < end; network.run(10)) {
            for (HandshakeFlooder member : crowd) member.knock(journalist);
        }
        assertThat(journalist.leaseSet().preKey().share()).isLessThan(PreKey.FULL_SHARE);
        App reader = network.relays.get(1).host();
        network.runUntil(() -> reader.resolve(journalist).preKey().share() < PreKey.FULL_SHARE);
        network.runUntil(() -> journalist.leaseSet().preKey().share() == PreKey.FULL_SHARE);
        network.run(4_000);
        assertThat(reader.resolve(journalist).preKey().share()).isEqualTo(PreKey.FULL_SHARE);
    }
}
