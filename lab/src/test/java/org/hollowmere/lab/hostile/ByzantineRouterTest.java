package org.hollowmere.lab.hostile;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.garlic.Slot;
import org.hollowmere.core.netdb.record.BlindedKey;
import org.hollowmere.core.netdb.record.FreshnessSignature;
import org.hollowmere.core.netdb.record.LeaseRecord;
import org.hollowmere.core.router.Instruments;
import org.hollowmere.core.router.Router;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.lab.scenario.Change.Betrayal;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;

class ByzantineRouterTest {
    private static final BlindedKey KEY = new BlindedKey(new byte[32]);

    private record Sent(long at, int firstByte) {}

    private final ByzantineRouter byzantine =
            new ByzantineRouter(Instruments.NONE, new SplittableRandom(Seeds.of(1)), 0);
    private final List<Sent> sent = new ArrayList<>();
    private final List<String> routerCalls = new ArrayList<>();
    private final Router router = (Router) Proxy.newProxyInstance(
            Router.class.getClassLoader(),
            new Class<?>[] {Router.class},
            (_, method, _) -> routerCalls.add(method.getName()));
    private long now;

    @Test
    void forwardsUntilItDrops() {
        forward(new byte[] {0, 1});
        byzantine.betray(Betrayal.DROP);
        forward(new byte[] {0, 2});
        assertThat(sent).containsExactly(new Sent(0, 1));
    }

    @Test
    void answersWithTheOldestRecordAndThenWithNone() {
        LeaseRecord first = record(1);
        LeaseRecord second = record(2);
        byzantine.onStored(KEY, first);
        byzantine.onStored(KEY, second);
        assertThat(byzantine.answer(KEY, second)).isSameAs(second);
        byzantine.betray(Betrayal.STALE);
        assertThat(byzantine.answer(KEY, second)).isSameAs(first);
        assertThat(byzantine.answer(KEY, null)).isSameAs(first);
        byzantine.betray(Betrayal.DENY);
        assertThat(byzantine.answer(KEY, second)).isNull();
    }

    @Test
    void replaysCellsAndPacketsOnceAsTheyWere() {
        byzantine.betray(Betrayal.REPLAY);
        byte[] lent = {7, 8};
        forward(lent);
        byzantine.tap((_, packet, _) -> sent.add(new Sent(now, packet[0]))).send(Endpoint.ipv4(1, 1), lent, 2);
        lent[0] = lent[1] = 0;
        actUntil(200_000);
        assertThat(sent).extracting(Sent::firstByte).containsExactlyInAnyOrder(7, 7, 8, 8);
        assertThat(sent.subList(2, 4)).allMatch(replay -> replay.at() >= 5_000 && replay.at() <= 90_000);
    }

    @Test
    void floodsWithAHundredTimesTheBuildsOfItsDestinations() {
        for (int i = 0; i < 3; i++) byzantine.destination(new Address(new byte[32]));
        byzantine.betray(Betrayal.FLOOD_BUILDS);
        actUntil(600_000);
        assertThat(routerCalls).containsOnly("buildUnneededTunnel").hasSizeBetween(1195, 1200);
    }

    private void forward(byte[] cell) {
        byzantine.forward((buffer, offset, _) -> sent.add(new Sent(now, buffer[offset])), cell, 1, 1);
    }

    private void actUntil(long end) {
        while (now <= end) now = byzantine.act(router, now);
    }

    private static LeaseRecord record(long version) {
        return new LeaseRecord(new FreshnessSignature(KEY, Slot.SOLE, version, 0, new byte[64]), new byte[0]);
    }
}
