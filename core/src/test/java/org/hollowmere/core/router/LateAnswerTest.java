package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Reason;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A user opens streams and closes some of them. Long after the faults have ended, the site answers on all that it has. */
@Tag("slow")
final class LateAnswerTest {
    private static final int STREAMS = 160;

    enum CutOff {
        RELAYS,
        SITE,
        USER
    }

    private final VirtualNetwork network = new VirtualNetwork(8, 14);
    private final Machine far = personalRouter();
    private final Machine home = personalRouter();
    private final App site = far.host();
    private final App user = home.hostUnpublished();

    @ParameterizedTest
    @EnumSource
    void noAnswerTimesOut(CutOff who) throws Refused {
        var streams = new ArrayList<Stream>();
        for (int step = 0; step < STREAMS; step++, network.run(500)) {
            streams.add(user.connect(site));
            user.openStreams.add(streams.getLast());
            user.sendWhenThereIsRoom(streams.getLast(), new byte[1]);
            if (step >= 16 && step % 2 == 0) streams.get(step - 16).close();
            if (step % 80 == 30) machines(who).forEach(machine -> network.cutOff.add(machine.endpoint));
            if (step % 80 == 68) network.cutOff.clear();
        }
        network.run(30_000);
        for (Stream stream : site.heardOn) {
            if (stream.hasRoom()) stream.send(new Message(new byte[1]));
            network.run(50);
        }
        network.run(60_000);

        assertThat(site.failureReasons).doesNotContain(Reason.TIMEOUT);
        assertThat(site.deliveredAt).hasSameSizeAs(user.openStreams).hasSizeGreaterThan(STREAMS / 2);
    }

    @Test
    void anEndThatArrivesIsNotRepeated() throws Refused {
        assertThat(repeatsOfAnEnd(() -> {})).isZero();
    }

    @Test
    void oneToADeadPeerIsRepeatedOnlyAFewTimes() throws Refused {
        assertThat(repeatsOfAnEnd(() -> network.evict(far.endpoint))).isBetween(1, 10);
    }

    private int repeatsOfAnEnd(Runnable beforeClosing) throws Refused {
        Stream stream = user.connect(site);
        stream.send(new Message(new byte[1]));
        network.run(5_000);
        beforeClosing.run();
        stream.close();
        network.run(1_000);
        int before = user.datagramsWithoutFragments;
        network.run(300_000);
        return user.datagramsWithoutFragments - before;
    }

    private List<Machine> machines(CutOff who) {
        var relays = new ArrayList<>(network.relays);
        relays.addAll(network.floodfills);
        Collections.shuffle(relays, network.random);
        return switch (who) {
            case RELAYS -> relays.subList(0, 6);
            case SITE -> List.of(far);
            case USER -> List.of(home);
        };
    }

    private Machine personalRouter() {
        Machine machine = network.join(network.bootstrap());
        machine.becomePersonalRouter();
        return machine;
    }
}
