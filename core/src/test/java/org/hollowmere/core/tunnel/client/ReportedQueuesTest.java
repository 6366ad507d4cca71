package org.hollowmere.core.tunnel.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.hollowmere.core.garlic.LeaseSet;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.router.App;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Resolver;
import org.hollowmere.core.tunnel.cell.Notice;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a whole destination does while hops of all its tunnels report queues, be they real or invented. */
@Tag("slow")
class ReportedQueuesTest {
    private static final int MESSAGES = 240;
    private static final int BURST = 60;

    private final VirtualNetwork network = new VirtualNetwork(4, 16);
    private final App sender = network.relays.getFirst().hostUnpublished();
    private final List<LeaseSet> found = new ArrayList<>();

    @Test
    void lookupsAreQuickSoonAfterTheQueuesHaveGone() {
        List<App> peers = hostPeers();
        overload();
        network.run(20_000);

        peers.forEach(this::lookUp);
        network.run(4_000);
        assertThat(found).hasSameSizeAs(peers);
    }

    @Test
    void queuesTooShortToPauseATunnelCostNoShortMessageWhileLookupsWork() throws Exception {
        assertThat(messagesDeliveredWhileMiddleHopsReport(600)).isEqualTo(MESSAGES);
    }

    @Test
    void norDoLongOnesThatAFewRelaysInvent() throws Exception {
        assertThat(messagesDeliveredWhileMiddleHopsReport(1_900)).isEqualTo(MESSAGES);
    }

    @Test
    void aSurgeThatLookupsPassCostsAConversationNothing() throws Exception {
        assertThat(messagesDeliveredInASurge(false)).isEqualTo(BURST);
    }

    @Test
    void norDoesOneInWhichASingleLookupHasTimedOut() throws Exception {
        assertThat(messagesDeliveredInASurge(true)).isEqualTo(BURST);
    }

    private List<App> hostPeers() {
        return Stream.generate(network.relays.getLast()::host).limit(12).toList();
    }

    private void overload() {
        App peer = network.relays.getLast().host();
        network.floodfills.forEach(floodfill -> network.cutOff.add(floodfill.endpoint));
        lookUp(peer);
        report(_ -> true, 600, 20_000);
        network.cutOff.clear();
        report(_ -> true, 600, 5_000);
    }

    /** Four a second, each on a new stream. */
    private int messagesDeliveredWhileMiddleHopsReport(long queueMillis) throws Refused {
        App peer = network.relays.getLast().host();
        List<Contact> liars =
                tunnels().map(tunnel -> tunnel.circuit.hops.get(1)).toList();
        report(liars::contains, 100, 1_000); // Or the first tunnels to report would be replaced.
        for (int i = 0; i < MESSAGES; i++) {
            report(liars::contains, queueMillis, 250);
            sender.connect(peer).send(new Message(new byte[100]));
        }
        report(liars::contains, queueMillis, 60_000);
        return peer.received.size();
    }

    /** The messages are short, and are sent on two streams as fast as those take them, when the floodfills can be reached again. */
    private int messagesDeliveredInASurge(boolean lookupTimesOut) throws Refused {
        App peer = network.relays.getLast().host();
        App other = network.relays.getLast().host();
        var streams = List.of(sender.connect(peer), sender.connect(peer));
        report(_ -> true, 100, 1_000);
        if (lookupTimesOut) network.floodfills.forEach(floodfill -> network.cutOff.add(floodfill.endpoint));
        lookUp(other);
        report(_ -> true, 600, 12_000);
        network.cutOff.clear();
        int sent = 0;
        for (long end = network.now() + 60_000; network.now() < end; report(_ -> true, 600, 250)) {
            for (; sent < BURST && streams.get(sent % 2).hasRoomFor(1_500); sent++)
                streams.get(sent % 2).send(new Message(new byte[1_500]));
        }
        return peer.received.size();
    }

    private void lookUp(App peer) {
        sender.destination().resolve(peer.destination().address(), -1, new Resolver.Answer() {
            @Override
            public void onFound(LeaseSet leaseSet) {
                found.add(leaseSet);
            }

            @Override
            public void onFailed(Reason reason) {}
        });
    }

    private void report(Predicate<Contact> reporters, long queueMillis, long forMillis) {
        for (long end = network.now() + forMillis; network.now() < end; network.run(250)) {
            for (OwnedTunnel tunnel : tunnels().toList()) {
                tunnel.circuit.hops.stream()
                        .filter(reporters)
                        .findFirst()
                        .ifPresent(hop -> tunnel.onNotice(Notice.congested(queueMillis), hop));
            }
        }
    }

    private Stream<OwnedTunnel> tunnels() {
        return Stream.<Tunnel>concat(sender.tunnels().inbound().stream(), sender.tunnels().outbound().stream())
                .map(OwnedTunnel.class::cast);
    }
}
