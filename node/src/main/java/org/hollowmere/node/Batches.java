package org.hollowmere.node;

import java.util.stream.IntStream;
import org.hollowmere.core.link.PacketSink;
import org.hollowmere.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * Sends and receives a non-blocking UDP socket's packets in batches, with {@code sendmmsg} and {@code recvmmsg}. This
 * also avoids the address object that the JDK allocates for each packet. Only where {@link Libc#AVAILABLE}.
 */
final class Batches {
    /** After so many packets in large batches, the buffers for runs are worth their half a megabyte. */
    static final int BUSY_AFTER_PACKETS = 8_192;

    /** A smaller batch is no sign of load. */
    private static final int LARGE_BATCH = 32;

    /** After so many runs in a row that the kernel took only packet by packet, the network card cannot segment. */
    static final int MAX_REFUSED_RUNS = 16;

    private final int descriptor;
    private final DialledAddresses dialled = new DialledAddresses();
    private final boolean ipv4;
    private final MmsghdrArray out;
    private final SegmentedMmsghdrArray runs;
    private final Runnable onUnsent;
    private MmsghdrArray in;
    private int waiting;

    /** How many of those are longer than a ping. It takes two to make a run. */
    private int longWaiting;

    private long inLargeBatches;
    private int refusedRuns;

    private Batches(int descriptor, MmsghdrArray in, boolean ipv4, Runnable onUnsent) {
        this.descriptor = descriptor;
        this.ipv4 = ipv4;
        this.in = in;
        this.out = new MmsghdrArray(ipv4);
        this.runs = new SegmentedMmsghdrArray(out, Libc.hasUdpOption(descriptor, SegmentedMmsghdrArray.UDP_SEGMENT));
        this.onUnsent = onUnsent;
    }

    /** Null if no socket of ours can be found at {@code own}. */
    static @Nullable Batches of(Endpoint own, boolean ipv4, Runnable onUnsent) {
        var in = MmsghdrArray.forReceiving(ipv4, false);
        int descriptor = Libc.udpSocketsAt(own, in).findFirst().orElse(-1);
        if (descriptor < 0) return null;
        if (own.isWildcard()) in.packetInfo().askFor(descriptor);
        return new Batches(descriptor, in, ipv4, onUnsent);
    }

    int descriptor() {
        return descriptor;
    }

    /** Where packets are received. It is free between batches. */
    MmsghdrArray receiveBuffers() {
        return in;
    }

    /** The packet leaves at the next {@link #flush}, or sooner. */
    void send(Endpoint to, byte[] packet, int length) {
        if (!out.put(waiting, dialled.sourceOf(packet, length, to), to, packet, length)) {
            onUnsent.run();
            return;
        }
        if (length > PacketSink.MAX_PING) longWaiting++;
        if (++waiting == MmsghdrArray.COUNT) flush();
    }

    void flush() {
        if (longWaiting > 1) sendRuns();
        else sendEach();
        for (int index = 0; index < waiting; index++) out.forgetAddress(index);
        waiting = 0;
        longWaiting = 0;
    }

    /** Delivers one batch of received packets, using {@code packet} as the buffer, and returns their number. */
    int drain(PacketSink router, byte[] packet) {
        for (int length; (length = take(descriptor, packet)) >= 0; ) router.send(in.lastSender(), packet, length);
        int packets = in.endBatch();
        if (packets >= LARGE_BATCH) inLargeBatches += packets;
        return packets;
    }

    /** As {@link MmsghdrArray#take}, for any socket on this port. */
    int take(int socket, byte[] packet) {
        int length = in.take(socket, packet);
        Endpoint own = in.lastDialled();
        if (own != null && length >= 0) dialled.onReceived(packet, length, own);
        return length;
    }

    boolean hasGivenUpSegmenting() {
        return refusedRuns >= MAX_REFUSED_RUNS;
    }

    boolean shouldReceiveRuns() {
        return inLargeBatches >= BUSY_AFTER_PACKETS && in.count() == MmsghdrArray.COUNT;
    }

    void receiveRuns() {
        in = MmsghdrArray.forReceiving(ipv4, true);
        Libc.enableUdpOption(descriptor, MmsghdrArray.UDP_GRO);
    }

    private void sendEach() {
        for (int next = 0; next < waiting; ) {
            int sent = Libc.send(descriptor, out.pointer(next), waiting - next);
            if (sent <= 0) onUnsent.run();
            next += Math.max(1, sent);
        }
    }

    private void sendRuns() {
        for (int next = 0, count = runs.group(waiting); next < count; ) {
            int sent = Libc.send(descriptor, runs.pointer(next), count - next);
            if (sent <= 0) sendSingly(next); // If the kernel refused the first, retry it packet by packet and go on.
            else if (refusedRuns > 0 && hasLongRun(next, sent)) refusedRuns = 0;
            next += Math.max(1, sent);
        }
    }

    /** Some network cards and low-MTU paths refuse segmentation offload, but accept the packets one by one. */
    private void sendSingly(int run) {
        int taken = 0;
        for (int i = 0; i < runs.size(run); i++) {
            if (Libc.send(descriptor, out.pointer(runs.packet(run, i)), 1) > 0) taken++;
            else onUnsent.run();
        }
        if (taken > 1 && ++refusedRuns == MAX_REFUSED_RUNS) runs.stopSegmenting();
    }

    private boolean hasLongRun(int first, int count) {
        return IntStream.range(first, first + count).anyMatch(run -> runs.size(run) > 1);
    }
}
