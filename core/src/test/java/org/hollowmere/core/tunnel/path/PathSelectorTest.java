package org.hollowmere.core.tunnel.path;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.link.RouterId;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.tunnel.cell.RateClass;
import org.hollowmere.core.tunnel.path.RelayList.Entry;
import org.hollowmere.core.wire.Bytes;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.Internet;
import org.hollowmere.testing.Seeds;
import org.junit.jupiter.api.Test;

class PathSelectorTest {
    private static final int SUBNETS = 10;
    private static final int DRAWS = 20_000;

    private final Random random = new Random(Seeds.of(1));
    private final List<Entry> relays = new ArrayList<>();
    private final PathSelector selector =
            new PathSelector(random, Internet.PUBLIC, () -> relays, new Reputation(new Timers(0)), PathPolicy.LISTED);

    @Test
    void twentyRelaysInASubnetAreTogetherDrawnAsOftenAsOneAlone() {
        int subnet = 0x2000;
        while (relays.size() < SUBNETS - 1) addIfGuard(subnet++, 0);
        while (relays.size() < SUBNETS) addIfGuard(++subnet, 0);
        for (int member = 1; member < 20; member++) addIfGuard(subnet, member);
        List<Entry> crowd = relays.subList(SUBNETS - 1, relays.size());

        List<Entry> drawn = Stream.generate(
                        () -> requireNonNull(selector.drawGuard(RateClass.CHAT, List.of(), _ -> true)))
                .limit(DRAWS)
                .filter(crowd::contains)
                .toList();
        assertThat(drawn)
                .hasSizeBetween(DRAWS / SUBNETS * 9 / 10, DRAWS / SUBNETS * 11 / 10)
                .containsAll(crowd);
    }

    private void addIfGuard(int subnet, int site) {
        var relay = new Contact(
                new RouterId(Bytes.random(random, 32)), Endpoint.ipv4(subnet << 16 | site << 8 | 1, 7117), null);
        if (selector.roles().allow(relay, RelayRoles.Role.GUARD)) relays.add(new Entry(relay, 10_000));
    }
}
