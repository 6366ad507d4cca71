package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A transfer that fills a home line, and a chat over the same line, with real tunnels, links and credits under them. */
@Tag("slow")
class TransferTest {
    private static final int UP_KBIT = 2_000;
    private static final int CHUNK = 512 << 10;

    private final VirtualNetwork network = new VirtualNetwork(4, 20);
    private final Machine replica = network.join(network.bootstrap(), UP_KBIT);
    private final App uploader = replica.host();
    private final App archive = network.relays.get(1).host();
    private final App friend = network.relays.get(2).host();

    /** Another destination's cells pass the transfer's on the line. In a shared tunnel they wait behind a short queue. */
    @ParameterizedTest
    @CsvSource({"false, 100", "true, 500"})
    void aChatIsNotStarved(boolean sameDestination, long mostAddedMillis) throws Refused {
        Stream chat = (sameDestination ? uploader : replica.host()).connect(friend);
        chatOnce(chat);
        long usual = chatOnce(chat);

        Stream transfer = uploader.connect(archive);
        List<Long> waits = new ArrayList<>();
        long start = network.now();
        while (network.now() < start + 45_000) {
            while (transfer.hasRoomFor(CHUNK)) transfer.send(new Message(new byte[CHUNK]));
            waits.add(chatOnce(chat));
        }
        waits.sort(null);
        double kbit = 8.0 * CHUNK * archive.received.size() / (network.now() - start);
        assertThat(kbit).as("the transfer").isGreaterThan(UP_KBIT / 2.0);
        assertThat(waits.get(waits.size() * 9 / 10)).as("the chat").isLessThan(usual + mostAddedMillis);
    }

    /** They keep the line full, so the rate never grows beyond it, as it does while a lone sender waits. */
    @Test
    void aLongMessageFindsRoomBesideShorterOnesThatFillANarrowLine() throws Refused {
        sendBesideShorterOnes(384 << 10, 900);
    }

    @Test
    void alsoIfItNeedsMoreThanHalfOfTheLine() throws Refused {
        sendBesideShorterOnes(768 << 10, 1_400);
    }

    @Test
    void aloneThatMessageArrives() throws Refused {
        App sender = network.join(network.bootstrap(), 300).host();
        assertThat(sender.tell(archive, new byte[768 << 10])).isLessThan(45_000);
    }

    private void sendBesideShorterOnes(int size, int ticks) throws Refused {
        App sender = network.join(network.bootstrap(), 300).host();
        Stream shorter = sender.connect(friend);
        Stream longer = sender.connect(archive);
        boolean sent = false;
        for (int tick = 0; tick < ticks && archive.received.isEmpty(); tick++, network.run(100)) {
            while (shorter.hasRoomFor(16_384)) shorter.send(new Message(new byte[16_384]));
            if (tick < 300 || sent || !longer.hasRoomFor(size)) continue;
            longer.send(new Message(new byte[size]));
            sent = true;
        }
        assertThat(archive.received).hasSize(1);
    }

    /** Says how long the message took to arrive. */
    private long chatOnce(Stream chat) throws Refused {
        network.run(500);
        long sentAt = network.now();
        int before = friend.received.size();
        chat.send(new Message(new byte[200]));
        network.runUntil(() -> friend.received.size() > before);
        return network.now() - sentAt;
    }
}
