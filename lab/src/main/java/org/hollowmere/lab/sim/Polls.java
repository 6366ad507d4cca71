package org.hollowmere.lab.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.hollowmere.core.router.Destination;
import org.hollowmere.core.stream.Message;
import org.hollowmere.core.stream.Refused;
import org.hollowmere.core.stream.Stream;
import org.hollowmere.core.wire.Bytes;

/**
 * Stands in for a mailbox's calls to its hosts, on a device that sleeps. Each host gets one request on a new stream, and
 * answers it at once. The messages have the sizes of real ones, but nothing is stored or signed.
 */
final class Polls {
    private static final int REQUEST_BYTES = 200;
    private static final int EMPTY_ANSWER_BYTES = 300;
    private static final int LETTER_BYTES = 2_000;

    /** In the place of a conversation's number. */
    private static final long LABEL = -1;

    private final World world;
    private final int[] hosts;
    private final RandomGenerator random;
    private final Runnable onTunnels;
    private final Runnable onMail;
    private final List<Stream> streams = new ArrayList<>(0);
    private final List<Stream> unasked = new ArrayList<>(0);
    private int letters;
    private int answers;

    /** @param onMail is run when two hosts have answered, which shows that no mail is missing */
    Polls(World world, int mailbox, RandomGenerator random, Runnable onTunnels, Runnable onMail) {
        this.world = world;
        this.hosts = world.plan().mailHostsOf(mailbox);
        this.random = random;
        this.onTunnels = onTunnels;
        this.onMail = onMail;
    }

    static boolean isRequest(byte[] message) {
        return message.length == REQUEST_BYTES && Bytes.i64(message, 0) == LABEL;
    }

    static int answerBytes(byte[] request) {
        return EMPTY_ANSWER_BYTES + LETTER_BYTES * Bytes.u16(request, Long.BYTES);
    }

    void begin(Destination mailbox) {
        streams.clear();
        unasked.clear();
        answers = 0;
        double mean = world.plan().scenario().traffic().lettersPerCall();
        letters = 0;
        while (random.nextDouble(1 + mean) >= 1 && letters < Message.MAX_DATA / LETTER_BYTES - 1) letters++;
        try {
            for (int host : hosts)
                streams.add(mailbox.connect(world.addressIndex().addresses().get(host)));
        } catch (Refused e) {
            throw new IllegalStateException("an open mailbox was refused a stream", e);
        }
        unasked.addAll(streams);
        streams.forEach(this::onRoom);
    }

    boolean owns(Stream stream) {
        return streams.contains(stream);
    }

    void onRoom(Stream stream) {
        if (!unasked.contains(stream) || !stream.hasRoomFor(REQUEST_BYTES)) return;
        byte[] request = new byte[REQUEST_BYTES];
        Bytes.putI64(request, 0, LABEL);
        Bytes.putU16(request, Long.BYTES, letters);
        try {
            stream.send(new Message(request));
        } catch (Refused e) {
            throw new IllegalStateException("a stream with room refused a message", e);
        }
        unasked.remove(stream);
        if (unasked.size() == streams.size() - 1) onTunnels.run();
    }

    void onAnswer(Stream stream, long seq) {
        stream.ack(seq);
        if (++answers == Math.min(2, hosts.length)) onMail.run();
    }
}
