package org.hollowmere.core.netdb.floodfill;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.netdb.LyingFloodfill;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.record.BlindedKey;
import org.hollowmere.core.netdb.record.LeaseRecord;
import org.hollowmere.core.netdb.record.NetDbFrame;
import org.hollowmere.core.netdb.record.NetDbRequest;
import org.hollowmere.core.netdb.record.Replication;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.router.Intruder;
import org.hollowmere.core.router.Machine;
import org.hollowmere.core.router.VirtualNetwork;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NegativeCacheTest {
    private static final int KEYS = 200;

    private final VirtualNetwork network = new VirtualNetwork(0, 0);
    private final Intruder cacheNode = new Intruder(network);
    private final FloodfillTable table = new FloodfillTable(Internet.PUBLIC);
    private final NegativeCache negativeCache = new NegativeCache(cacheNode.env, cacheNode.links, table);

    NegativeCacheTest() {
        while (table.keeperSubnetCount() < Replication.REPLICAS)
            table.put(new LyingFloodfill(network, network.newSubnet()).routerInfo);
    }

    @Test
    void oneReplicaThatInsistsOnSilenceIsNeverBelieved() {
        assertThat(vigilsStartedBy(table.replicas(0, 1).getFirst())).isZero();
    }

    @Test
    void aWatchIsSureOnlyIfAllReplicasButOneAre() {
        List<Link> replicas = table.replicas(0, Replication.REPLICAS).stream()
                .map(replica -> requireNonNull(cacheNode.links.dialPrompted(replica.contact())))
                .toList();
        for (int doubting = 0; doubting < 4; doubting++) {
            var key = new BlindedKey(cacheNode.env.randomKey());
            negativeCache.onQuiet(replicas.getFirst(), key, true);
            for (int i = 0; i < replicas.size(); i++) negativeCache.onQuiet(replicas.get(i), key, i >= doubting);
            assertThat(negativeCache.isWatched(key)).isTrue();
            assertThat(negativeCache.areReplicasSure(key)).isEqualTo(doubting <= 1);
        }
    }

    @Test
    void mostReplicasAreBelievedUntilAnyPushesTheRecord() {
        var key = new BlindedKey(cacheNode.env.randomKey());
        List<Link> replicas = table.replicas(key.revealPrefix(), Replication.REPLICAS).stream()
                .map(replica -> requireNonNull(cacheNode.links.dialPrompted(replica.contact())))
                .toList();
        negativeCache.onQuiet(replicas.getFirst(), key, true);
        replicas.subList(0, 4).forEach(replica -> negativeCache.onQuiet(replica, key, true));
        assertThat(negativeCache.isWatched(key)).isFalse();
        negativeCache.onQuiet(replicas.get(4), key, true);
        assertThat(negativeCache.isWatched(key)).isTrue();

        negativeCache.onRenewed(key);
        replicas.forEach(replica -> negativeCache.onQuiet(replica, key, true));
        assertThat(negativeCache.isWatched(key)).isFalse();
    }

    @Test
    void aStrangerIsNeverBelieved() {
        assertThat(vigilsStartedBy(new LyingFloodfill(network, network.newSubnet()).routerInfo))
                .isZero();
    }

    @Test
    void aWatchHearsOfARecordThatOnlyOneReplicaWasGiven() throws Malformed {
        assertThatAWatchHearsOfARecord(1, 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void laterWatchesDoNotPushItOut(int givenTo) throws Malformed {
        assertThatAWatchHearsOfARecord(givenTo, 100);
    }

    private void assertThatAWatchHearsOfARecord(int givenTo, int laterWatches) throws Malformed {
        var formed = new VirtualNetwork(Replication.REPLICAS, 0);
        formed.run(30_000);
        List<Machine> keepers = formed.keepers();
        Endpoint floodfill = keepers.get(2).endpoint;
        var heard = new ArrayList<Integer>();
        var watcher = new Intruder(formed, new Endpoint(floodfill.high(), floodfill.low(), 8000)) {
            @Override
            protected void onFrame(Link link, int type, WireReader body) {
                heard.add(type);
            }
        };
        var owner = new LyingFloodfill(formed, formed.newSubnet());
        LeaseRecord record = owner.junk(100);

        for (Machine replica : keepers) {
            watcher.dial(replica)
                    .send(NetDbFrame.of(
                            NetDbFrame.WATCH, record.freshness().key().reveal()));
        }
        formed.run(1_000);
        assertThat(heard).contains(NetDbFrame.QUIET).doesNotContain(NetDbFrame.PUSH);

        for (int i = 0; i < laterWatches; i++, formed.run(10)) {
            for (int replica = 0; replica < 2; replica++) {
                watcher.dial(keepers.get(replica)).send(NetDbFrame.of(NetDbFrame.WATCH, watcher.env.randomKey()));
            }
        }
        owner.post(keepers.get(givenTo).contact(), new NetDbRequest.Store(record, null));
        formed.run(1_000);
        assertThat(heard).containsOnlyOnce(NetDbFrame.PUSH);
    }

    private int vigilsStartedBy(RouterInfo liar) {
        Link link = requireNonNull(cacheNode.links.dial(liar.contact()));
        int started = 0;
        for (int i = 0; i < KEYS; i++, network.run(100)) {
            var key = new BlindedKey(cacheNode.env.randomKey());
            for (int repeat = 0; repeat < 20; repeat++) negativeCache.onQuiet(link, key, true);
            if (negativeCache.isWatched(key)) started++;
        }
        return started;
    }
}
