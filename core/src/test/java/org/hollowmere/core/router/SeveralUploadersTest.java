package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Refused;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Six applications, each with a destination of its own, share a line that carries one of their messages in ten seconds. */
@Tag("slow")
class SeveralUploadersTest {
    private final VirtualNetwork network = new VirtualNetwork(8, 24);
    private final App site = network.relays.getFirst().host();

    @ParameterizedTest
    @ValueSource(ints = {0, 2_000})
    void theLaterOnesWaitAndAllArrive(int apartMillis) throws Refused {
        Machine laptop = network.join(network.bootstrap(), 1_000);
        laptop.becomePersonalRouter();
        List<App> writers = Stream.generate(laptop::hostUnpublished).limit(6).toList();
        for (App writer : writers) writer.tell(site, new byte[100]);
        network.run(30_000);

        for (App writer : writers) {
            writer.sendWhenThereIsRoom(writer.connect(site), new byte[Message.MAX_DATA]);
            network.run(apartMillis);
        }
        network.runUntil(() -> writers.stream().allMatch(each -> each.deliveredAt.size() + each.failures.size() == 2));

        assertThat(writers).flatMap(writer -> writer.failureReasons).isEmpty();
    }
}
