package org.hollowmere.core.netdb.membership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.crypto.Crypto;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.crypto.SodiumCrypto;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.netdb.record.DailyKeys;
import org.hollowmere.core.netdb.record.FloodfillPolicy;
import org.hollowmere.core.netdb.record.Replication;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The figures of docs/threats/floodfills.md on who holds an address's record, from the shipped table and daily keys. */
@Tag("slow")
class EclipseTest {
    private static final int FLOODFILLS = 2_400;
    private static final int MOST_REPLICAS = 6;
    private static final int DAYS = 20_000;
    private static final int HOSTILE_PORT = 666;

    private final Crypto crypto = new SodiumCrypto();
    private final SplittableRandom random = new SplittableRandom(Seeds.of(1));
    private final Crypto.Signer signer = crypto.signer(new byte[Crypto.KEY]);
    private final List<Integer> subnets = new ArrayList<>(IntStream.range(0, 1 << 16)
            .filter(subnet -> Internet.PUBLIC.mayDial(Endpoint.ipv4(subnet << 16 | 1, 1)))
            .boxed()
            .toList());

    EclipseTest() {
        Collections.shuffle(subnets, random);
    }

    /** One that can rent an address in any of its subnets for a day is as strong as one that stays in all. */
    @Test
    void aTenthOfTheFloodfillsCanDenyAnAddressOnFewerThanOneDayInAHundred() throws Malformed {
        long[] keys = new long[DAYS];
        Address address = Seed.generate(random).address(crypto);
        for (int day = 0; day < DAYS; day++) {
            byte[] factor = DailyKeys.of(crypto, address, day).blindingFactor();
            keys[day] = Bytes.i64(crypto.blind(address.reveal(), factor), 0);
        }
        System.out.println("hostile subnets, among 2,160 honest floodfills | days with a home, with enough to deny it");
        for (int hostile : new int[] {22, 114, 240, 540, 2_160, 10_000}) {
            var table = new FloodfillTable(Internet.PUBLIC);
            int honest = FLOODFILLS * 9 / 10;
            for (int i = 0; i < honest + hostile; i++)
                table.put(routerInfo(subnets.get(i), i < honest ? 1 : HOSTILE_PORT));
            double some = 0;
            double enough = 0;
            for (long key : keys) {
                long held = table.closest(key, Replication.REPLICAS).stream()
                        .filter(replica -> replica.contact().endpoint().port() == HOSTILE_PORT)
                        .count();
                if (held > 0) some += 100.0 / DAYS;
                if (held >= MOST_REPLICAS) enough += 100.0 / DAYS;
            }
            System.out.printf("%,6d | %5.1f%% %6.2f%%%n", hostile, some, enough);
            if (hostile == FLOODFILLS / 10) assertThat(enough).isLessThan(1);
        }
    }

    @Test
    void grindingKeysHostsAndPortsWinsASubnetNoSecondReplica() {
        var table = new FloodfillTable(Internet.PUBLIC);
        long ipv6 = 0x2a01_04f8L << 32;
        for (int i = 0; i < 1_000; i++) {
            table.put(routerInfo(Endpoint.ipv4(subnets.getFirst() << 16 | i, 1 + i)));
            table.put(routerInfo(new Endpoint(ipv6 | random.nextLong() >>> 32, random.nextLong(), 1 + i)));
        }
        assertThat(table.closest(random.nextLong(), Replication.REPLICAS)).hasSize(2);
        assertThat(table.size()).isLessThanOrEqualTo(2 * Internet.SLOTS);
    }

    @Test
    void aFloodfillThatHidesItsRivalsIsStillBelievedOnlyAboutRelaysNearIt() {
        var table = new FloodfillTable(Internet.PUBLIC);
        RouterInfo liar = routerInfo(subnets.getLast(), HOSTILE_PORT);
        long eighth = table.position(liar) >>> 61;
        table.put(liar);
        for (int subnet : subnets.subList(0, FLOODFILLS)) {
            RouterInfo honest = routerInfo(subnet, 1);
            if (table.position(honest) >>> 61 != eighth) table.put(honest);
        }
        long believed = random.longs(DAYS)
                .filter(position -> Registrars.mayList(table, liar.contact(), position))
                .count();
        double honestShare = (double) Registrars.SUBNETS / FLOODFILLS;
        assertThat((double) believed / DAYS).isBetween(honestShare, 6 * honestShare);
    }

    private RouterInfo routerInfo(int subnet, int port) {
        return routerInfo(Endpoint.ipv4(subnet << 16 | 1, port));
    }

    private RouterInfo routerInfo(Endpoint at) {
        var contact = new Contact(new RouterId(Bytes.random(random, Crypto.KEY)), at, null);
        return RouterInfo.issue(signer, contact, FloodfillPolicy.ALWAYS, 100_000, 1, crypto);
    }
}
