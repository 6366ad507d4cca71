package org.hollowmere.core.tunnel;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.EarlyKey;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.router.Intruder;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.Pieces;
import org.hollowmere.core.router.Town;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.junit.jupiter.api.Test;

/** What the owner of a tunnel can, and cannot, make an honest relay send. */
class AbusedRelayTest {
    private final Town town = new Town(4, 2);
    private final Machine relay = town.relays.getFirst();
    private final HostileOwner owner = new HostileOwner(town, relay);
    private final Accomplice accomplice = new Accomplice();

    /** Stands beyond the relay, and says yes to any build. */
    private final class Accomplice extends Intruder {
        final List<Integer> heard = new ArrayList<>();

        Accomplice() {
            super(AbusedRelayTest.this.town);
        }

        Contact contact() {
            return new Contact(links.id(), endpoint, null);
        }

        @Override
        protected void onFrame(Link link, int type, WireReader body) throws Malformed {
            heard.add(type);
            if (type == TunnelFrame.BUILD) {
                link.send(TunnelFrame.start(TunnelFrame.ANSWER, body.i64())
                        .zeros(BuildAnswer.SIZE)
                        .toBytes());
            }
        }
    }

    @Test
    void aReplayedBuildGoesNoFurther() throws Malformed {
        owner.request(accomplice.contact());
        assertThat(owner.awaitAnswer()).isInstanceOf(BuildAnswer.Accepted.class);
        // The second time, the relay has forgotten it, and knows it by its age.
        for (long wait : new long[] {1_000, 210_000}) {
            town.run(wait);
            owner.requestAgain();
            assertThat(owner.awaitAnswer()).isEqualTo(new BuildAnswer.Refused(Refusal.STALE, 1));
        }
        assertThat(accomplice.heard).containsOnlyOnce(TunnelFrame.BUILD);
    }

    /** The refusal's text is known, so its keystream would open the acceptance, and its tag help to forge one. */
    @Test
    void theAnswerToAReplayedBuildSharesNoKeystreamWithTheFirst() throws Malformed {
        owner.request(null);
        owner.awaitAnswer();
        Pieces first = Pieces.of(owner.sealedAnswer);
        owner.requestAgain();
        owner.awaitAnswer();
        assertThat(first.occurIn(owner.sealedAnswer)).isFalse();
    }

    @Test
    void aChangedShortenedLengthenedOrReplayedCellGoesNoFurther() throws Malformed {
        owner.request(accomplice.contact());
        owner.awaitAnswer();
        byte[] cell = owner.cell(List.of());
        owner.send(TunnelFrame.CELL, CellCryptoTest.flipped(cell, 500));
        owner.send(TunnelFrame.CELL, Arrays.copyOf(cell, cell.length - 1));
        owner.send(TunnelFrame.CELL, Arrays.copyOf(cell, cell.length + 1));
        town.run(1_000);
        assertThat(accomplice.heard).containsExactly(TunnelFrame.BUILD);
        owner.send(TunnelFrame.CELL, cell);
        owner.send(TunnelFrame.CELL, cell);
        town.run(1_000);
        assertThat(accomplice.heard).containsExactly(TunnelFrame.BUILD, TunnelFrame.CELL);
    }

    @Test
    void nothingIsSentToLoopbackOrPrivateAddresses() throws Malformed {
        List<Endpoint> forbidden = List.of(
                        "127.0.0.1",
                        "0.0.0.0",
                        "10.1.2.3",
                        "172.16.0.1",
                        "192.168.1.1",
                        "169.254.169.254",
                        "100.64.0.1",
                        "224.0.0.1",
                        "255.255.255.255",
                        "::1",
                        "fe80::1",
                        "fd00::1",
                        "ff02::1",
                        "64:ff9b::7f00:1",
                        "2002:7f00:1::1")
                .stream()
                .map(literal -> Endpoint.of(InetAddress.ofLiteral(literal).getAddress(), 7117))
                .toList();
        List<Town.Packet> sent = town.capture();
        for (Endpoint target : forbidden) {
            owner.request(nobodyAt(target));
            assertThat(owner.awaitAnswer()).isInstanceOf(BuildAnswer.NextUnreachable.class);
        }
        owner.request(null);
        owner.awaitAnswer();
        Endpoint allowed = town.newSubnet();
        for (Endpoint target : forbidden) deliver(List.of(new Delivery(nobodyAt(target), 1, new byte[8])));
        deliver(List.of(new Delivery(nobodyAt(allowed), 1, new byte[8])));
        town.run(5_000);
        assertThat(sent.stream().map(Town.Packet::to).distinct())
                .contains(allowed)
                .doesNotContainAnyElementsOf(forbidden);
    }

    /** Not 1: a dial is repeated for two seconds, since most silence is loss. */
    @Test
    void aBystanderGetsAFewTimesWhatTheOwnerSentAtMost() throws Malformed {
        owner.request(null);
        owner.awaitAnswer();
        for (int size : new int[] {8, 250, Tunnel.Outbound.MAX_PARCEL}) {
            Endpoint bystander = town.newSubnet();
            List<Town.Packet> sent = town.capture();
            deliver(IntStream.range(0, 24)
                    .mapToObj(host -> nobodyAt(new Endpoint(0, bystander.low() + host, 53)))
                    .map(to -> new Delivery(to, Delivery.TO_FLOODFILL, new byte[size]))
                    .toList());
            town.run(25_000);
            long reflected = sent.stream()
                    .filter(packet -> packet.to().port() == 53)
                    .mapToLong(packet -> packet.bytes().length + 28)
                    .sum();
            double gain = reflected / 1230.0;
            System.out.printf("One cell of %d-byte parcels makes an endpoint send %.1f times as much%n", size, gain);
            assertThat(gain).isBetween(1.0, 10.0);
        }
    }

    private void deliver(List<Delivery> deliveries) {
        owner.send(TunnelFrame.CELL, owner.cell(deliveries));
    }

    private Contact nobodyAt(Endpoint endpoint) {
        var id = new RouterId(town.crypto.signer(owner.essentials.randomKey()).publicKey());
        return new Contact(id, endpoint, new EarlyKey(town.crypto.agreementPublic(owner.essentials.randomKey())));
    }
}
