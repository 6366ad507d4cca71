package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.crypto.Seed;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Twenty routers on thin lines. Seven destinations chat, and seventy new ones try to send far more than fits. */
@Tag("slow")
class OverloadTest {
    private final VirtualNetwork network = new VirtualNetwork(4, 16, 2_000);
    private final List<Machine> hosts = network.relays.subList(0, 7);
    private final List<App> talkers = hosts.stream().map(Machine::host).toList();
    private final List<App> crowd = new ArrayList<>();

    @Test
    void aCrowdOfNewcomersDoesNotSilenceThoseWhoWereThere() {
        run(15);
        long before = run(20) / 20;

        for (Machine host : hosts) for (int i = 0; i < 10; i++) crowd.add(host.open(Seed.generate(network.random)));
        long atOnset = run(15);
        long during = (atOnset + run(30)) / 45;
        long transfers = delivered(crowd);
        crowd.forEach(app -> app.destination().close());
        crowd.clear();
        run(15);
        long after = run(10) / 10;
        assertThat(atOnset).as("in the first 15 s").isGreaterThan(15 * before * 9 / 10);
        assertThat(during).isGreaterThan(before * 3 / 4);
        assertThat(transfers).as("the crowd gets what is left").isGreaterThan(70);
        assertThat(after).isGreaterThan(before * 9 / 10);
    }

    @Test
    void aBurstOfLongMessagesGetsNoShortOneRefused() throws Refused {
        network.run(15_000);
        var waiting = new ArrayList<Stream>();
        for (int second = 0; second < 30; second++) {
            for (int i = 0; i < talkers.size() && second < 20; i++) {
                waiting.add(talkers.get(i).connect(talkers.get((i + 1) % talkers.size())));
            }
            for (Stream stream : waiting.stream().filter(Stream::hasRoom).toList()) {
                stream.send(new Message(new byte[second == 0 ? 131_072 : 100]));
                waiting.remove(stream);
            }
            network.run(1_000);
        }
        assertThat(delivered(talkers)).isEqualTo(20L * talkers.size());
    }

    /** One surge can go well by chance, so there are forty, each in a new network. */
    @Test
    void aCrowdThatSendsAllAtOnceDoesNotHoldUpConversations() {
        for (int seconds = 35; seconds < 75; seconds++) {
            assertThat(new OverloadTest().surgeAfter(seconds)).isGreaterThan(talkers.size() * 3 * 6 * 9 / 10);
        }
    }

    @Test
    void whatACrowdCannotSendIsRefusedAndDoesNotTimeOut() {
        run(35);
        for (Machine host : hosts) for (int i = 0; i < 10; i++) crowd.add(host.open(Seed.generate(network.random)));
        run(90);
        crowd.forEach(app -> app.failures.clear());
        long before = delivered(crowd);

        run(60);

        long failed = crowd.stream().mapToLong(app -> app.failures.size()).sum();
        assertThat(failed).isLessThan((delivered(crowd) - before) / 10);
    }

    @Test
    void mostConversationsGetPastACrowdThatSendsAllAtOnce() {
        int surges = 6;
        long confirmed = 0;
        for (int i = 0; i < surges; i++) confirmed += new OverloadTest().surgeAfter(35 + i);
        assertThat(confirmed / surges).isGreaterThan(talkers.size() * 3 * 6 * 3 / 4);
    }

    /** Says how many of the talkers' messages were confirmed within 5 s. */
    private long surgeAfter(int seconds) {
        run(seconds);
        for (Machine host : hosts) for (int i = 0; i < 10; i++) crowd.add(host.open(Seed.generate(network.random)));
        network.run(10_000);
        long before = delivered(talkers);

        for (App app : crowd) for (int i = 0; i < 4; i++) send(app, crowd, 1, 32_768);
        network.run(2_000);
        for (App talker : talkers) for (int i = 0; i < 3; i++) send(talker, talkers, 6, 150);
        network.run(5_000);

        return delivered(talkers) - before;
    }

    /** Says how many of the talkers' messages were confirmed. */
    private long run(int seconds) {
        long before = delivered(talkers);
        for (int tick = 0; tick < 5 * seconds; tick++) {
            send(talkers.get(tick % talkers.size()), talkers, 6, 150);
            for (App app : crowd) if (app.openStreams.size() < 4) send(app, crowd, 1, 32_768);
            network.run(200);
        }
        return delivered(talkers) - before;
    }

    private void send(App from, List<App> among, int messages, int size) {
        // Never itself, so that the load that is offered does not depend on the seed.
        App to = among.get((among.indexOf(from) + network.random.nextInt(1, among.size())) % among.size());
        if (!from.destination().isReady() || !to.destination().isReady()) {
            return;
        }
        try {
            Stream stream = from.connect(to);
            from.openStreams.add(stream);
            for (int i = 0; i < messages && stream.hasRoomFor(size); i++) stream.send(new Message(new byte[size]));
            stream.close();
        } catch (Refused _) {
            // Explicit, and so allowed; it is one that is not confirmed.
        }
    }

    private static long delivered(List<App> apps) {
        return apps.stream().mapToLong(app -> app.deliveredAt.size()).sum();
    }
}
