package org.hollowmere.core.netdb;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.router.App;
import org.hollowmere.core.router.Intruder;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.Town;
import org.hollowmere.core.tunnel.Lease;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.junit.jupiter.api.Test;

/** A stranger comes to a floodfill as what it is not. */
class PosingTest {
    private final Town town = new Town(4, 12);
    private final Machine floodfill = town.floodfills.getFirst();

    @Test
    void whoeverGetsDialledForAReplyCannotPushRecords() throws Malformed {
        List<Link> dialled = new ArrayList<>();
        var gateway = new Intruder(town) {
            @Override
            protected void onFrame(Link link, int type, WireReader body) {
                dialled.add(link);
            }
        };
        var liar = new Liar(town, town.newSubnet());
        var lease = new Lease(new Contact(gateway.links.id(), gateway.endpoint, null), 1, 0);
        liar.post(floodfill.contact(), new Request.FindRelays(new ReturnAddress(lease, new byte[32])));
        town.runUntil(() -> !dialled.isEmpty());
        for (byte[] part : Parts.split(1, new Request.Store(liar.junk(1450), null).toBytes())) {
            dialled.getFirst().send(NetDbFrame.of(NetDbFrame.PUSH, part));
        }
        town.run(1_000);
        assertThat(floodfill.router().status().storedRecords()).isZero();
    }

    @Test
    void requestsFromAForgedAddressLeaveRoomForRenewals() {
        App app = town.relays.getFirst().host();
        town.run(10_000);
        Contact withEarlyKey = app.homes.stream()
                .filter(home -> home.endpoint().equals(floodfill.endpoint))
                .findFirst()
                .orElseThrow();
        var forger = new Intruder(town);
        town.evict(forger.endpoint);
        // It acts in the first resident's turn, or it would always come after the others in a tick.
        town.settle(floodfill.endpoint, new Town.Resident() {
            @Override
            public void hear(Town.Packet packet) {
                floodfill.hear(packet);
            }

            @Override
            public void turn() {
                Link link = requireNonNull(forger.links.dialApart(withEarlyKey));
                byte[] noise = NetDbFrame.of(
                        NetDbFrame.POST, Parts.split(1, new byte[1]).getFirst());
                for (int request = 0; request < 30; request++) link.send(noise);
                forger.turn();
                floodfill.turn();
            }
        });
        town.run(2_000);
        long before = stores();
        town.run(16_000);
        assertThat(stores() - before).isGreaterThanOrEqualTo(2);
    }

    private long stores() {
        return requireNonNull(floodfill.router().status().counters().get("floodfill_stores"));
    }
}
