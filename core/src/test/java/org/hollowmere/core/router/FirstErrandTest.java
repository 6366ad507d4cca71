package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.wire.Endpoint;
import org.junit.jupiter.api.Test;

/**
 * {@code mail-hosts found} was started together with sixteen relays at these addresses, and found no safe way. It had the
 * cards of the first four. The second lowest of those is the eighth of all, so it counts as a possible far end as soon as
 * two higher relays are missing.
 */
class FirstErrandTest {
    private static final int RELAYS = 16;
    private static final int CARDS = 4;
    private static final List<Integer> HIGH_RELAYS = List.of(5, 6, 10, 13);
    private static final List<Integer> LOW_RELAYS = List.of(4, 7, 8, 12, 14, 15);

    private final VirtualNetwork network = new VirtualNetwork(0, 0);
    private final List<Seed> identities =
            Stream.generate(() -> Seed.generate(network.random)).limit(RELAYS).toList();
    private final List<RouterInfo> cards = IntStream.range(0, CARDS)
            .mapToObj(relay -> RouterInfo.introduction(identities.get(relay), addressOf(relay), network.crypto))
            .toList();

    /** They used to be missing from when a list showed their new role until the table had them. */
    @Test
    void relaysThatBecomeFloodfillsStayInTheSample() {
        IntStream.range(0, RELAYS).forEach(this::start);
        List<Machine> laptops = Stream.generate(this::laptop).limit(4).toList();
        network.run(60_000);

        for (int relay : HIGH_RELAYS.subList(0, 2)) start(relay, true);

        network.runUntil(() -> {
            assertThat(laptops)
                    .allMatch(laptop -> laptop.netDb().relayContacts().size() == RELAYS);
            return laptops.stream().allMatch(laptop -> laptop.netDb().knownFloodfills() == CARDS + 2);
        });
    }

    /** That card is the lowest of this list, and so is dialled. The refusal is right at first, since the host may then be using that card as a far end. */
    @Test
    void aRefusalWhileRelaysAreStillStartingEndsWithinTwoMinutes() throws Refused {
        IntStream.range(0, RELAYS).filter(relay -> !HIGH_RELAYS.contains(relay)).forEach(this::start);
        Machine server = network.join(cards);
        server.becomeHiddenServer();
        App host = server.host();
        App errand = laptop(List.of(cards.get(0), cards.get(2), cards.get(3))).hostUnpublished();
        assertThat(errand.destination().lacksSafeRoute()).isTrue();

        HIGH_RELAYS.forEach(this::start);
        long allUpAt = network.now();
        network.runUntil(() -> !errand.destination().lacksSafeRoute());
        errand.tell(host, new byte[100]);

        assertThat(network.now() - allUpAt).isLessThan(120_000);
    }

    /** It drew its guards from the first relays that were listed, and some of those were far ends once all were. */
    @Test
    void noGuardIsDrawnWhileTheLowestRelaysAreStillStarting() throws Refused {
        IntStream.range(0, RELAYS).filter(relay -> !LOW_RELAYS.contains(relay)).forEach(this::start);
        App errand = laptop().open(Seed.generate(network.random), false);
        network.run(10_000);
        LOW_RELAYS.forEach(this::start);
        network.run(100_000);

        assertThat(errand.destination().lacksSafeRoute()).isFalse();
        Machine server = network.join(cards);
        server.becomeHiddenServer();
        errand.tell(server.host(), new byte[100]);
    }

    private void start(int relay) {
        start(relay, relay < CARDS);
    }

    private void start(int relay, boolean floodfill) {
        new Machine(network, identities.get(relay), addressOf(relay), floodfill, network.upKbit, cards);
    }

    private Machine laptop() {
        return laptop(cards);
    }

    private Machine laptop(List<RouterInfo> list) {
        Machine laptop = network.join(list);
        laptop.becomeClient();
        return laptop;
    }

    private static Endpoint addressOf(int relay) {
        return Endpoint.ipv4(44 << 24 | (relay + 1) << 16 | 1, 7470);
    }
}
