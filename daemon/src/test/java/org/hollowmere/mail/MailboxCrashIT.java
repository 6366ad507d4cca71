package org.hollowmere.mail;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.hollowmere.client.Client;
import org.hollowmere.client.Event;
import org.hollowmere.daemon.fixture.Probe;
import org.hollowmere.daemon.fixture.RealNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** SIGKILL in the middle of a mailbox's writing, again and again, with a sender that resends by key whenever an outcome is unknown. */
@Timeout(600)
class MailboxCrashIT {
    private static final int BOX = 12;
    private static final int KILLS = 4;
    private static final int IN_FLIGHT = 64;

    @RegisterExtension
    static final RealNetwork NETWORK = new RealNetwork(14);

    private final SplittableRandom random = new SplittableRandom(4);
    /** Messages are numbered from 0, and sent in order. Those below this have been confirmed. */
    private long confirmed;
    /** Those from this on have never been sent. */
    private long attempted;

    private int streams;

    @Test
    void noConfirmedMessageIsLostAndNoneIsStoredTwice() throws Exception {
        String address;
        try (Client reader = NETWORK.connect(BOX)) {
            address = reader.openOneCopyMailbox("box");
        }
        try (Client source = NETWORK.connect(13)) {
            source.openThrowaway();
            for (int kill = 0; kill < KILLS; kill++) {
                long target = confirmed + random.nextInt(50, 1500);
                sendUntil(source, address, target, Long.MAX_VALUE);
                NETWORK.restart(BOX); // Nobody opens the mailbox again: it has to come back by itself.
            }
            sendUntil(source, address, attempted, attempted);
        }

        NETWORK.restart(BOX);
        assertThat(readAll()).isEqualTo(LongStream.range(0, attempted).boxed().toList());
    }

    /**
     * Keeps messages in flight, on a new stream whenever one fails, and returns with the last of them still
     * unconfirmed.
     */
    private void sendUntil(Client source, String address, long target, long limit) throws IOException {
        while (confirmed < target) {
            String stream = "s" + streams++;
            long first = confirmed;
            long next = first;
            for (boolean open = true; open && confirmed < target; ) {
                for (; next < Math.min(limit, confirmed + IN_FLIGHT); next++) {
                    var _ = source.send(
                            stream, address, Probe.make(next, 8 + (int) (next * 37 % 3000)), "message " + next);
                    attempted = Math.max(attempted, next + 1);
                }
                // A stream to the mailbox's earlier incarnation may take the full 60 s to fail; the key makes it
                // safe not to wait.
                Event event = source.poll(Duration.ofSeconds(3));
                if (event instanceof Event.Delivered(String label, long seq) && label.equals(stream)) {
                    confirmed = first + seq + 1;
                }
                open = event != null
                        && !(event instanceof Event.Closed closed
                                && closed.stream().equals(stream));
            }
        }
    }

    private List<Long> readAll() throws IOException {
        var numbers = new ArrayList<Long>();
        try (Client reader = NETWORK.connect(BOX)) {
            reader.openMailbox("box");
            for (Event event; (event = reader.poll(Duration.ofSeconds(3))) != null; ) {
                if (event instanceof Event.Message message) numbers.add(Probe.verify(message.data()));
            }
        }
        return numbers;
    }
}
