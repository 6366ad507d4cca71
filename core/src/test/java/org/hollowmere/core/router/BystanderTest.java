package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class BystanderTest {
    @Test
    void aBystanderChatsOnWhileOthersFillEveryLine() throws Refused {
        var network = new VirtualNetwork(4, 8, 2_000);
        List<App> heavy = network.relays.stream().map(Machine::host).toList();
        App bystander = network.relays.get(0).host();
        App friend = network.relays.get(1).host();
        var transfers = new ArrayList<Stream>();
        for (int i = 0; i < heavy.size(); i++) transfers.add(heavy.get(i).connect(heavy.get((i + 1) % heavy.size())));
        Stream chat = bystander.connect(friend);
        for (int i = 0; i < 3 * 60; i++) {
            for (Stream transfer : transfers)
                if (transfer.hasRoomFor(65_536)) transfer.send(new Message(new byte[65_536]));
            chat.send(new Message(new byte[20]));
            network.run(333);
        }
        network.run(3_000);
        assertThat(friend.received).hasSize(3 * 60);
        assertThat(heavy.stream().mapToInt(app -> app.received.size()).sum())
                .as("the transfers were not merely held back")
                .isGreaterThan(100);
    }
}
