package org.hollowmere.node.bridge;

import java.util.ArrayDeque;
import java.util.List;
import java.util.random.RandomGenerator;
import org.hollowmere.core.link.NoiseChannel;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Malformed;
import org.hollowmere.core.wire.WireReader;

/**
 * One end of a connection between a client and a bridge, after its handshake. Records are acknowledged, although TCP
 * loses none: a socket, and even more a proxy, hides how much is still on its way, and whether it is stuck.
 */
final class Lane {
    static final int ACK_DELAY_MILLIS = 15;

    /** So many records are acknowledged at once. */
    private static final int ACK_EVERY = 2;

    /** Well within the minute after which nginx closes an idle connection. */
    private static final int KEEPALIVE_MILLIS = 20_000;

    /** Far below what 16 bits can count. */
    private static final int MAX_IN_FLIGHT = 1_024;

    /** Without it, two lengths made up a quarter of all records. */
    private static final int MAX_PADDING = 128;

    interface Listener {
        void onAcked(int bytes, long roundTripMillis);

        void onParcel(Parcel parcel);
    }

    private record Sent(int bytes, long at) {}

    private final Timers timers;
    private final RandomGenerator random;
    private final Connection connection;
    private final NoiseChannel channel;
    private final Listener listener;
    private final ArrayDeque<Sent> inFlight = new ArrayDeque<>();
    private final Timer ack;
    private final Timer keepalive;
    private int bytesInFlight;
    private int acked;
    private int received;
    private int unreported;
    private long heardAt;

    Lane(Timers timers, RandomGenerator random, Connection connection, NoiseChannel channel, Listener listener) {
        this.timers = timers;
        this.random = random;
        this.connection = connection;
        this.channel = channel;
        this.listener = listener;
        heardAt = timers.now();
        ack = timers.timer(() -> write(false, List.of()));
        keepalive = timers.timer(() -> send(List.of()));
    }

    /** With no parcels, it only asks for an acknowledgement. Nothing is sent unless it {@link #isWritable}. */
    void send(List<Parcel> parcels) {
        keepalive.after(KEEPALIVE_MILLIS - random.nextInt(KEEPALIVE_MILLIS / 2));
        if (!isWritable()) return;
        int bytes = write(true, parcels);
        inFlight.add(new Sent(bytes, timers.now()));
        bytesInFlight += bytes;
    }

    void onMessage(byte[] message) throws Malformed {
        BridgeRecord record = BridgeRecord.read(new WireReader(channel.open(message)));
        int newlyAcked = (record.received() - acked) & 0xffff;
        if (newlyAcked > inFlight.size()) throw new Malformed("an ack of what was not sent");
        heardAt = timers.now();
        acked += newlyAcked;
        for (int i = 0; i < newlyAcked; i++) {
            Sent sent = inFlight.remove();
            bytesInFlight -= sent.bytes;
            listener.onAcked(sent.bytes, timers.now() - sent.at);
        }
        if (record.wantsAck()) {
            received++;
            ack.noLaterThan(timers.now() + (++unreported < ACK_EVERY ? ACK_DELAY_MILLIS : 0));
        }
        record.parcels().forEach(listener::onParcel);
    }

    boolean isWritable() {
        return inFlight.size() < MAX_IN_FLIGHT && connection.isWritable();
    }

    boolean owesAck() {
        return unreported > 0;
    }

    int bytesInFlight() {
        return bytesInFlight;
    }

    /** The age of the oldest record that is not acknowledged, or 0. */
    long waitedMillis() {
        return inFlight.isEmpty() ? 0 : timers.now() - inFlight.getFirst().at;
    }

    /** For how long nothing has come, although something should have. */
    long stalledMillis() {
        return Math.min(waitedMillis(), silentMillis());
    }

    long silentMillis() {
        return timers.now() - heardAt;
    }

    void close() {
        ack.cancel();
        keepalive.cancel();
        channel.erase();
        connection.close();
    }

    private int write(boolean wantsAck, List<Parcel> parcels) {
        if (!connection.isWritable()) {
            ack.after(ACK_DELAY_MILLIS);
            return 0;
        }
        ack.cancel();
        unreported = 0;
        var record = new BridgeRecord(received & 0xffff, wantsAck, parcels);
        byte[] message = channel.seal(record.toBytes(random.nextInt(MAX_PADDING)));
        connection.send(message);
        return message.length;
    }
}
