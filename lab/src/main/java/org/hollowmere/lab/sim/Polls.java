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
 * answers it at once. If there was mail, a second request erases it. The messages have the sizes of real ones, but nothing is stored or signed.
 */
final class Polls {
    private static final int REQUEST_BYTES = 200;
    private static final int EMPTY_ANSWER_BYTES = 650;
    private static final int LETTER_BYTES = 2_400;

    /** What names a letter, in the answer of a host that is not asked for the letters themselves. */
    private static final int LINE_BYTES = 52;

    private static final int ERASURE_BYTES = 130;

    /** In the place of a conversation's number. */
    private static final long LABEL = -1;

    private final World world;
    private final int[] hosts;
    private final RandomGenerator random;
    private final Runnable onTunnels;
    private final Runnable onMail;
    private final List<Stream> streams = new ArrayList<>(0);
    private final List<Stream> unasked = new ArrayList<>(0);
    private final List<Stream> answered = new ArrayList<>(0);
    private int letters;

    /** The host that is asked for the letters. */
    private int donor;

    /** @param onMail is run when it has the letters, and two hosts have shown that there are no others */
    Polls(World world, int mailbox, RandomGenerator random, Runnable onTunnels, Runnable onMail) {
        this.world = world;
        this.hosts = world.plan().mailHostsOf(mailbox);
        this.random = random;
        this.onTunnels = onTunnels;
        this.onMail = onMail;
    }

    static boolean isRequest(byte[] message) {
        return message.length >= REQUEST_BYTES && Bytes.i64(message, 0) == LABEL;
    }

    static int answerBytes(byte[] request) {
        return Bytes.i32(request, Long.BYTES);
    }

    void begin(Destination mailbox) {
        streams.clear();
        unasked.clear();
        answered.clear();
        donor = random.nextInt(Math.max(1, hosts.length));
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
        if (!unasked.contains(stream) || !ask(stream, REQUEST_BYTES, isDonor(stream) ? LETTER_BYTES : LINE_BYTES))
            return;
        unasked.remove(stream);
        if (unasked.size() == streams.size() - 1) onTunnels.run();
    }

    void onAnswer(Stream stream, long seq) {
        stream.ack(seq);
        if (hasMail()) return;
        answered.add(stream);
        if (!hasMail()) return;
        onMail.run();
        if (letters > 0) streams.forEach(each -> ask(each, REQUEST_BYTES + ERASURE_BYTES * letters, LINE_BYTES));
    }

    private boolean hasMail() {
        return answered.size() >= Math.min(2, hosts.length)
                && (letters == 0 || answered.stream().anyMatch(this::isDonor));
    }

    private boolean isDonor(Stream stream) {
        return streams.indexOf(stream) == donor;
    }

    private boolean ask(Stream stream, int bytes, int answerBytesPerLetter) {
        if (!stream.hasRoomFor(bytes)) return false;
        byte[] request = new byte[bytes];
        Bytes.putI64(request, 0, LABEL);
        Bytes.putI32(request, Long.BYTES, EMPTY_ANSWER_BYTES + answerBytesPerLetter * letters);
        try {
            stream.send(new Message(request));
            return true;
        } catch (Refused e) {
            throw new IllegalStateException("a stream with room refused a message", e);
        }
    }
}
