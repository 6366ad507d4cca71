package org.hollowmere.lab.bench;

import java.io.FileWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.hollowmere.node.RouterLoop;

/** An experiment: stamps each large packet, and adds up where it waited between one router's sink and the next one's. */
final class StopProbe {
    static final int STAMP = 16;
    static final int FROM = 300;
    private static final String FILE = System.getProperty("hollowmere.probe");
    private final int router;
    private final SharedScenarioState state;
    private long period = Long.MIN_VALUE;
    // packets, then microseconds: late send, unread, downlink; rest in ms; packets over 50 ms, over 200 ms; all packets
    private final long[] sums = new long[8];

    StopProbe(SharedScenarioState state, int router) {
        this.state = state;
        this.router = router;
    }

    static byte[] room(byte[] packet) {
        return packet.length < FROM ? packet : Arrays.copyOf(packet, packet.length + STAMP);
    }

    static void stamp(byte[] packet, long dueMillis) {
        if (packet.length < FROM) return;
        ByteBuffer.wrap(packet, packet.length - STAMP, STAMP)
                .putLong(org.hollowmere.node.Deadline.monotonicClock() - dueMillis)
                .putLong(System.nanoTime());
    }

    void onAny() {
        sums[7]++;
    }

    void onGiven(long lateMillis, long sentAt, long readAt, RouterLoop loop) {
        long now = System.nanoTime();
        long at = Math.floorDiv(state.now(), 10_000);
        if (at != period && FILE != null) {
            try (var out = new FileWriter(FILE, true)) {
                out.write(period + " " + router + " " + Arrays.toString(sums).replaceAll("[^0-9 -]", "") + "\n");
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            Arrays.fill(sums, 0);
            period = at;
        }
        sums[0]++;
        sums[1] += 1000 * lateMillis;
        sums[2] += (readAt - sentAt) / 1000;
        sums[3] += (now - readAt) / 1000;
        sums[4] += loop.router().restMillis();
        long all = lateMillis + (now - sentAt) / 1_000_000;
        if (all > 50) sums[5]++;
        if (all > 200) sums[6]++;
    }
}
