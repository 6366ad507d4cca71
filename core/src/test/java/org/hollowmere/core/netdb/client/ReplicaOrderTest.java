package org.hollowmere.core.netdb.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.record.Replication;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.tunnel.path.RelayRoles;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An owner and a reader each use only the floodfills above a bound of their own. Every pair of bounds is tried. */
class ReplicaOrderTest {
    private static final int KEYS = 4;

    private final Crypto crypto = new SodiumCrypto();
    private final RandomGenerator random = new SplittableRandom(Seeds.of(1));
    private final FloodfillTable table = new FloodfillTable(Internet.PUBLIC);

    @ParameterizedTest
    @CsvSource({"2, 2", "5, 2", "9, 2", "18, 2", "23, 2", "30, 5", "45, 10", "63, 16"})
    void noDenialsProveAbsenceUnlessOneIsFromAFloodfillThatWasGivenTheRecord(int subnets, int fewestUsed) {
        while (table.subnetCount() < subnets) {
            var endpoint = Endpoint.ipv4(random.nextInt(0x0b00, 0x6000) << 16 | 1, 7000);
            if (table.members(table.subnet(endpoint)).isEmpty())
                table.put(RouterInfo.introduction(Seed.generate(random), endpoint, crypto));
        }
        for (long key : random.longs(KEYS).toArray()) {
            List<List<RouterInfo>> choices = IntStream.rangeClosed(fewestUsed, subnets)
                    .mapToObj(used -> choiceAmongHighest(used, key))
                    .toList();
            for (List<RouterInfo> asked : choices) {
                assertThat(ReplicaOrder.isDeniedInCommon(table, key, asked, _ -> true))
                        .isTrue();
                for (List<RouterInfo> stored : choices) {
                    assertThat(asked).containsAnyElementsOf(stored);
                    assertThat(ReplicaOrder.isDeniedInCommon(table, key, asked, Predicate.not(stored::contains)))
                            .isFalse();
                }
            }
        }
    }

    private List<RouterInfo> choiceAmongHighest(int used, long key) {
        long bound = table.all().stream()
                .mapToLong(floodfill -> position(floodfill.contact()))
                .sorted()
                .toArray()[table.size() - used];
        Predicate<Contact> skipped = floodfill -> position(floodfill) < bound;
        return ReplicaOrder.of(table, key, Replication.REPLICAS, skipped, skipped.negate());
    }

    private static long position(Contact floodfill) {
        return RelayRoles.positionAt(Internet.PUBLIC.place(floodfill.endpoint()));
    }
}
