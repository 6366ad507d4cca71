package org.hollowmere.core.router;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Between lines of 100 Mbit/s, in virtual time, with a round trip of 0.7 s. No relay has over 8 Mbit/s, so no tunnel is wide. */
@Tag("slow")
class LongMessageTest {
    private final VirtualNetwork network = new VirtualNetwork(4, 60, 8_000);
    private final Machine from = network.join(network.bootstrap(), 100_000);
    private final Machine to = network.join(network.bootstrap(), 100_000);
    private final App sender;
    private final App receiver;

    LongMessageTest() {
        for (List<Machine> machines : List.of(network.floodfills, network.relays, List.of(from, to)))
            machines.forEach(machine -> network.uplinkDelays.put(machine.endpoint, 25));
        sender = from.host();
        receiver = to.host();
        network.run(20_000);
    }

    /** A lease's broadband bit may be old, and says nothing of the downlink. */
    @Test
    void ofShortMessagesOnlyAFirstAllowanceIsAcceptedBeforeTheFirstAnswer() throws Refused {
        Stream stream = openStream();
        stream.expectPromptReceipts();
        long roundTrip = millisFor(stream, 200);
        byte[] frame = new byte[16 << 10];
        int accepted = 0;

        for (long until = network.now() + roundTrip - 50; network.now() < until; network.run(10)) {
            for (; stream.hasRoomFor(frame.length); accepted += frame.length) stream.send(new Message(frame));
        }

        assertThat(accepted).isBetween(128 << 10, (256 << 10) + frame.length);
    }

    @Test
    void theLongestMessageLeavesInOneFlight() throws Refused {
        Stream stream = openStream();
        long roundTrip = millisFor(stream, 200);

        assertThat(millisFor(stream, Message.MAX_DATA))
                .as("its cells take one relay 1.5 s")
                .isLessThan(roundTrip + 1_700);
    }

    @Test
    void aChatThroughTheSameTunnelsHardlyWaitsForIt() throws Refused {
        Stream chat = openStream();
        Stream transfer = openStream();
        long alone = millisFor(chat, 200);
        int before = receiver.received.size();

        transfer.send(new Message(new byte[Message.MAX_DATA]));
        network.run(300);
        long began = network.now();
        chat.send(new Message(new byte[200]));
        network.runUntil(() -> receiver.received.size() > before);

        assertThat(receiver.received.getLast()).hasSize(200);
        assertThat(network.now() - began).as("one way").isLessThan(alone / 2 + alone / 4);
    }

    @Test
    void onlyAnOwnerWithBroadbandInvitesAFirstFlight() {
        App narrow = network.join(network.bootstrap(), 1_000).host();

        assertThat(narrow.leaseSet().leases()).isNotEmpty().noneMatch(lease -> lease.broadband());
        assertThat(receiver.leaseSet().leases()).isNotEmpty().allMatch(lease -> lease.broadband());
    }

    private Stream openStream() throws Refused {
        Stream stream = sender.connect(receiver);
        millisFor(stream, 200);
        return stream;
    }

    private long millisFor(Stream stream, int bytes) throws Refused {
        long began = network.now();
        int before = sender.deliveredAt.size();
        stream.send(new Message(new byte[bytes]));
        network.runUntil(() -> sender.deliveredAt.size() > before);
        return network.now() - began;
    }
}
