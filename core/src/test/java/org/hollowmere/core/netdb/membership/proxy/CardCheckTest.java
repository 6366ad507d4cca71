package org.hollowmere.core.netdb.membership.proxy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.netdb.membership.rpc.CallProxy;
import org.hollowmere.core.netdb.membership.rpc.SignedCall;
import org.hollowmere.core.netdb.record.NetDbFrame;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.router.App;
import org.hollowmere.core.router.Intruder;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.tunnel.path.RelayRoles;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A source with a short list of cards, among fourteen relays. Those of ranks 7 to 13 may be far ends. */
@Tag("slow")
class CardCheckTest {
    private static final int RELAYS = 14;

    private final VirtualNetwork network = new VirtualNetwork(RELAYS, 0);
    private final List<Machine> lowestFirst = network.floodfillsByPosition();
    private final List<VirtualNetwork.Packet> packets = network.capture();

    @Test
    void oneLowCardIsEnoughToCall() throws Refused {
        Machine server = network.join(network.bootstrap());
        server.becomeHiddenServer();
        App host = server.host();
        for (int low = 0; low < RELAYS / 2; low++) {
            Machine laptop = laptop(cards(low, 7 + low % 4, 11, 13));
            App source = laptop.hostUnpublished();

            assertThat(source.destination().lacksSafeRoute()).isFalse();
            source.tell(host, new byte[100]);
            assertThat(dialledBy(laptop)).doesNotContainAnyElementsOf(endpoints(7, 8, 9, 10, 11, 12, 13));
            network.evict(laptop.endpoint);
        }
    }

    @Test
    void aCardThatIsNoFarEndIsUsedItself() {
        Machine laptop = laptop(cards(0, 6, 11, 13));
        network.run(400);

        assertThat(dialledBy(laptop)).startsWith(endpoints(0, 6).toArray(Endpoint[]::new));
    }

    /** Among thirteen it is the last below the midpoint, so one relay that seemed dead would prevent all calls. */
    @Test
    void butNotOneAtTheEdge() {
        network.evict(lowestFirst.getLast().endpoint);
        network.run(200_000);
        Machine laptop = laptop(cards(0, 6, 11, 12));
        laptop.hostUnpublished();

        assertThat(dialledBy(laptop)).doesNotContainAnyElementsOf(endpoints(6));
    }

    @Test
    void deadCardsCostOnlySeconds() {
        network.evict(lowestFirst.getFirst().endpoint);
        for (List<RouterInfo> list : List.of(cards(0, 1, 11, 13), cards(0, 1, 2, 10, 11, 12, 13))) {
            long start = network.now();

            assertThat(laptop(list).hostUnpublished().destination().lacksSafeRoute())
                    .isFalse();
            assertThat(network.now() - start).isLessThan(15_000);
        }
    }

    /** It passes on the referral of one card only, as it would for an accomplice. */
    @Test
    void theLowestCardIsAskedNothingElseUntilEveryCardIsAProxy() {
        var gate = new Gate(lowestFirst.get(1).contact());
        var list = new ArrayList<>(cards(1, 2, 10, 11, 12, 13));
        list.add(RouterInfo.introduction(gate.seed, gate.endpoint, network.crypto));
        Machine laptop = laptop(list);
        network.runUntil(() -> dialledBy(laptop).containsAll(endpoints(1, 2)));

        assertThat(gate.asked).containsExactly(NetDbFrame.REFERRAL, NetDbFrame.REFERRAL);
        assertThat(laptop.hostUnpublished().destination().lacksSafeRoute()).isFalse();
    }

    private Machine laptop(List<RouterInfo> cards) {
        Machine laptop = network.join(cards);
        laptop.becomeClient();
        return laptop;
    }

    private List<Endpoint> dialledBy(Machine laptop) {
        return packets.stream()
                .filter(packet -> packet.from().equals(laptop.endpoint))
                .map(VirtualNetwork.Packet::to)
                .distinct()
                .toList();
    }

    private List<RouterInfo> cards(Integer... ranks) {
        return Stream.of(ranks).map(lowestFirst::get).map(Machine::introduction).toList();
    }

    private List<Endpoint> endpoints(Integer... ranks) {
        return Stream.of(ranks).map(rank -> lowestFirst.get(rank).endpoint).toList();
    }

    private Endpoint belowTheSecondLowest() {
        Contact second = lowestFirst.get(1).contact();
        return Stream.generate(() -> new Contact(second.id(), network.newSubnet(), null))
                .filter(other -> RelayRoles.unlikelyFarEnds(List.of(other, second), 1, Internet.PUBLIC)
                        .contains(other))
                .findFirst()
                .orElseThrow()
                .endpoint();
    }

    /** A proxy that forwards calls to one router only. */
    private final class Gate extends Intruder {
        /** The types of all calls, whether direct or to be forwarded. */
        final List<Integer> asked = new ArrayList<>();

        private final CallProxy proxy = new CallProxy(env.timers(), Internet.PUBLIC, links);
        private final Contact passed;

        Gate(Contact passed) {
            super(CardCheckTest.this.network, belowTheSecondLowest());
            this.passed = passed;
        }

        @Override
        protected void onFrame(Link link, int type, WireReader body) throws Malformed {
            if (type == NetDbFrame.RETURN) {
                proxy.onReturn(link, body.i64(), body);
            } else if (type == NetDbFrame.FORWARD) {
                byte[] request = body.rest();
                var in = new WireReader(request);
                long id = in.i64();
                boolean passes = Contact.read(in).id().equals(passed.id());
                asked.add(SignedCall.read(id, in).type());
                if (passes) proxy.onForward(link, new WireReader(request));
            } else {
                asked.add(type);
            }
        }
    }
}
