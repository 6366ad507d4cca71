package org.hollowmere.core.netdb.floodfill;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.RawLink;
import org.hollowmere.core.netdb.LyingFloodfill;
import org.hollowmere.core.netdb.record.NetDbFrame;
import org.hollowmere.core.netdb.record.NetDbRequest;
import org.hollowmere.core.netdb.record.Parts;
import org.hollowmere.core.netdb.record.RequestEnvelope;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.tunnel.cell.DeliveryInstruction;
import org.hollowmere.core.tunnel.relay.Stranger;
import org.hollowmere.core.tunnel.relay.VirtualWorld;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Malformed;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Requests that are cheap to send arrive several times as fast as a floodfill reads them. */
@Tag("slow")
class RequestFloodTest {
    private static final int STORES = 50;
    private static final int STEP_MILLIS = 25;
    private static final int STEPS_BEFORE = 40;
    private static final byte[] JUNK =
            NetDbFrame.of(NetDbFrame.POST, Parts.split(1, new byte[1]).getFirst());

    private final VirtualNetwork network = new VirtualNetwork(2, 12);
    private final Machine floodfill = network.floodfills.getFirst();
    private final LyingFloodfill endpoint = new LyingFloodfill(network, network.newSubnet());

    @Test
    void oneAddressCannotUseUpAFloodfillsRequests() throws Malformed {
        assertThat(storedDuringAFloodFrom(network.newSubnet())).isEqualTo(STORES);
    }

    /** The stores and the flood come through tunnels that end at one relay. */
    @ParameterizedTest
    @ValueSource(ints = {1, 20})
    void norThoseThatComeThroughOneEndpoint(int floodingTunnels) throws Malformed {
        Contact farEnd = network.relays.getFirst().contact();
        var flooder = new Stranger(new VirtualWorld(network), network.newSubnet());
        List<Stranger.OneHop> flood = flooder.build(flooder.connect(farEnd), farEnd, floodingTunnels, false, null);
        var owner = new Stranger(new VirtualWorld(network), network.newSubnet());
        List<Stranger.OneHop> honest = owner.build(owner.connect(farEnd), farEnd, 10, false, null);
        // So that the floodfill is busy even if the endpoint holds all of the flood back.
        RawLink direct = flooder.connect(floodfill.contact());
        byte[] junk = post(Parts.split(1, new byte[1]).getFirst());
        int cells = 0;
        for (int step = -STEPS_BEFORE; step < STORES; step++) {
            direct.send(Collections.nCopies(12 * STEP_MILLIS, JUNK));
            for (int i = 0; i < 16; i++) {
                Stranger.OneHop tunnel = flood.get(cells++ % flood.size());
                if (tunnel.hasCredit()) tunnel.send(Collections.nCopies(19, junk));
            }
            if (step >= 0) {
                var store = new NetDbRequest.Store(endpoint.junk(600), null);
                for (byte[] part :
                        new RequestEnvelope(endpoint.env, floodfill.contact().id()).seal(store.toBytes())) {
                    honest.get(step % honest.size()).send(List.of(post(part)));
                }
            }
            network.run(STEP_MILLIS);
        }
        network.run(3_000);
        assertThat(floodfill.router().status().storedRecords()).isEqualTo(STORES);
    }

    @Test
    @ExpectedToFail("journal/bugs/shared-address.md")
    void norThoseOfAnEndpointWhoseAddressItShares() throws Malformed {
        assertThat(storedDuringAFloodFrom(new Endpoint(endpoint.endpoint.high(), endpoint.endpoint.low(), 1)))
                .isEqualTo(STORES);
    }

    private byte[] post(byte[] part) {
        return new DeliveryInstruction(floodfill.contact(), DeliveryInstruction.TO_FLOODFILL, part).toBytes();
    }

    private int storedDuringAFloodFrom(Endpoint source) throws Malformed {
        RawLink link = new Stranger(new VirtualWorld(network), source).connect(floodfill.contact());
        endpoint.dial(floodfill).hold();
        for (int step = -STEPS_BEFORE; step < STORES; step++) {
            link.send(Collections.nCopies(12 * STEP_MILLIS, JUNK));
            if (step >= 0) endpoint.post(floodfill.contact(), new NetDbRequest.Store(endpoint.junk(600), null));
            endpoint.turn(); // So that the store arrives just after the flood, and not just before it.
            network.run(STEP_MILLIS);
        }
        network.run(3_000);
        return floodfill.router().status().storedRecords();
    }
}
