package org.hollowmere.core.netdb.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.netdb.LyingFloodfill;
import org.hollowmere.core.netdb.membership.rpc.PeerRpc;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.netdb.record.NetDbFrame;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.wire.Internet;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A digest has 16 bits, so a floodfill can issue router infos until one has the digest that it wants. */
@Tag("slow")
class CraftedDigestTest {
    private final VirtualNetwork network = new VirtualNetwork(8, 8);
    private final LyingFloodfill liar = new LyingFloodfill(network, network.newSubnet());
    private final Crypto.Signer signer = network.crypto.signer(liar.seed.reveal());
    private final int bucket = FloodfillTable.bucket(LyingFloodfill.PLACES.position(liar.routerInfo));

    /** Otherwise each router keeps the version of the moment at which it started, which then tells it from all others. */
    @Test
    void gossipSpreadsARouterInfoThatWasMadeToLeaveADigestUnchanged() {
        RouterInfo first = liar.routerInfo;
        List<RouterInfo> others =
                network.floodfills.getFirst().netDb().floodfills().all();
        liar.floodfills = _ -> others;
        announce(first);
        Machine victim = network.join(network.bootstrap());
        network.run(10_000);
        assertThat(victim.netDb().floodfills().all()).contains(first);

        int wanted = digestOf(first);
        RouterInfo second = IntStream.iterate(1, n -> n + 1)
                .mapToObj(this::version)
                .filter(version -> digestOf(version) == wanted)
                .findFirst()
                .orElseThrow();
        announce(second);
        network.run(120_000);
        assertThat(victim.netDb().floodfills().all()).contains(second);
    }

    /** A starting router sends digests of 0. It would be told nothing of such a bucket, or of the others in it. */
    @Test
    void onlyAnEmptyBucketHasTheDigestZero() {
        assertThat(IntStream.range(0, 2_000).mapToObj(this::version).filter(this::hasDigestZero))
                .isEmpty();
    }

    private void announce(RouterInfo version) {
        byte[] question = new MembershipSync.Question(0, new int[1], false, false, version.toBytes()).toBytes();
        network.floodfills.forEach(floodfill -> liar.dial(floodfill).send(PeerRpc.frame(NetDbFrame.SYNC, 0, question)));
        network.run(5_000);
    }

    private RouterInfo version(int n) {
        RouterInfo first = liar.routerInfo;
        return RouterInfo.issue(
                signer, first.contact(), FloodfillPolicy.ALWAYS, 8_000, first.issuedAt() + n, network.crypto);
    }

    private int digestOf(RouterInfo version) {
        return tableOf(version).digest(bucket, 0);
    }

    private boolean hasDigestZero(RouterInfo version) {
        FloodfillTable table = tableOf(version);
        return IntStream.range(0, FloodfillTable.BUCKETS).anyMatch(salt -> table.digest(bucket, salt) == 0);
    }

    private static FloodfillTable tableOf(RouterInfo version) {
        var table = new FloodfillTable(Internet.PUBLIC);
        table.put(version);
        return table;
    }
}
