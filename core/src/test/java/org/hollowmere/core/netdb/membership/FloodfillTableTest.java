package org.hollowmere.core.netdb.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;

class FloodfillTableTest {
    private final Crypto crypto = new SodiumCrypto();
    private final RandomGenerator random = new SplittableRandom(Seeds.of(1));
    private final FloodfillTable table = new FloodfillTable(Internet.PUBLIC);

    @Test
    void findsTheSameNearestAsSortingEveryone() {
        List<RouterInfo> routerInfos = fill(table, 300);
        for (int i = 0; i < 200; i++) {
            long key = random.nextLong();
            routerInfos.sort((a, b) -> Long.compareUnsigned(table.position(a) ^ key, table.position(b) ^ key));
            assertThat(table.closest(key, 12)).isEqualTo(routerInfos.subList(0, 12));
        }
    }

    @Test
    void aSiteHasOnePlaceWhateverItsKeys() {
        table.put(routerInfo(0x0b0b0001));
        table.put(routerInfo(0x0b0b00fe));
        assertThat(table.size()).isEqualTo(1);
    }

    @Test
    void crowdedSubnetsCannotKeepAnotherOutOfTheirBucket() {
        List<Integer> subnets = IntStream.range(0x0b00, 0x7f00)
                .filter(subnet -> FloodfillTable.bucket(table.position(Endpoint.ipv4(subnet << 16, 1))) == 0)
                .limit(6)
                .boxed()
                .toList();
        for (int subnet : subnets) {
            for (int site = 0; site < Internet.SLOTS; site++) table.put(routerInfo(subnet << 16 | site << 8 | 1));
        }
        assertThat(table.subnetCount()).isEqualTo(subnets.size());
        assertThat(table.size()).isLessThanOrEqualTo(FloodfillTable.MAX_PER_BUCKET);
    }

    @Test
    void digestsDifferExactlyWhereTablesDo() {
        List<RouterInfo> routerInfos = fill(table, 200);
        var other = new FloodfillTable(Internet.PUBLIC);
        routerInfos.reversed().forEach(other::put);
        other.remove(routerInfos.get(17));
        int changed = FloodfillTable.bucket(table.position(routerInfos.get(17)));
        for (int bucket = 0; bucket < FloodfillTable.BUCKETS; bucket++) {
            assertThat(other.digest(bucket, 7) == table.digest(bucket, 7)).isEqualTo(bucket != changed);
        }
    }

    private List<RouterInfo> fill(FloodfillTable into, int count) {
        var routerInfos = new ArrayList<RouterInfo>();
        for (int subnet = 0; subnet < count; subnet++) routerInfos.add(routerInfo((0x0b00 + subnet) << 16 | 1));
        routerInfos.forEach(into::put);
        return routerInfos;
    }

    private RouterInfo routerInfo(int address) {
        return RouterInfo.introduction(Seed.generate(random), Endpoint.ipv4(address, 7000), crypto);
    }
}
