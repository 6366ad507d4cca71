package org.hollowmere.core.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.router.Intruder;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.WireReader;
import org.junit.jupiter.api.Test;

/** S25 of journal/reviews/internal-reviews.md. */
class FutureListTest {
    private final VirtualNetwork network = new VirtualNetwork(4, 10);

    @Test
    void aListThatIsDatedTenYearsAheadIsNotUsed() {
        Seed signer = Seed.generate(network.random);
        Endpoint attacker = network.newSubnet();
        Machine stranded = network.join(List.of(RouterInfo.introduction(signer, network.newSubnet(), network.crypto)));
        PeerList list = PeerList.sign(
                network.crypto.signer(signer.reveal()),
                VirtualNetwork.EPOCH + Duration.ofDays(3650).toMillis(),
                0,
                List.of(RouterInfo.introduction(Seed.generate(network.random), attacker, network.crypto)
                        .contact()));
        byte[] packet = BackupFormat.withList(BackupFormat.BACKUP, list);

        List<VirtualNetwork.Packet> packets = network.capture();
        for (int i = 0; i < 50; i++) {
            network.send(attacker, stranded.endpoint, packet, packet.length);
            network.run(200);
        }

        assertThat(packets.stream().filter(sent -> sent.to().equals(attacker)).count())
                .as("packets to the peer in that list")
                .isZero();
    }

    @Test
    void aRunningRouterDoesNotKeepOneThatItsBootstrapPeerSigns() {
        var signer = new Intruder(network) {
            @Override
            protected void onFrame(Link link, int type, WireReader body) {
                if (type != BackupFormat.ASK_FOR_LIST) return;
                PeerList list = PeerList.sign(network.crypto.signer(seed.reveal()), now() + 3_600_000, 0, List.of());
                link.send(BackupFormat.withList(BackupFormat.SIGNED_LIST, list));
            }
        };
        Machine router = network.join(List.of(
                RouterInfo.introduction(signer.seed, signer.endpoint, network.crypto),
                network.bootstrap().getFirst()));
        network.run(300_000);
        network.evict(network.floodfills.getFirst().endpoint);
        network.run(30_000);
        assertThat(router.router().status().counters().get("peer_list_age_s")).isGreaterThan(20);
    }

    @Test
    void holdersGetListsOfDifferentSigners() {
        List<PeerList> signed = LongStream.of(1, 2)
                .mapToObj(date -> PeerList.sign(
                        network.crypto.signer(Seed.generate(network.random).reveal()), date, 0, List.of()))
                .toList();
        var lists = new PeerLists(
                network.crypto, signed.stream().map(PeerList::signer).collect(Collectors.toSet()));
        signed.forEach(lists::add);
        RouterId holder = network.relays.getFirst().contact().id();
        assertThat(lists.bestFor(holder, List.of())).isSameAs(signed.getLast());
        assertThat(lists.bestFor(holder, List.of(signed.getLast().signer()))).isSameAs(signed.getFirst());
    }
}
