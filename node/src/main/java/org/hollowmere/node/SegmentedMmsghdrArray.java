package org.hollowmere.node;

import java.util.Arrays;
import java.util.Objects;
import org.hollowmere.core.link.PacketSink;
import org.hollowmere.core.wire.Endpoint;

/**
 * A second {@code mmsghdr} array over the packets of a {@link MmsghdrArray}, in which each run of equally long packets
 * for one address is one message. The kernel then does its work once for the run, and cuts it up last (UDP segmentation
 * offload, Linux 4.18). No packet waits for another, and those for one address keep their order. None changes places
 * with a packet that {@linkplain PacketSink#MAX_PING may be a ping}.
 */
final class SegmentedMmsghdrArray {
    static final int IPPROTO_UDP = 17;
    static final int UDP_SEGMENT = 103;

    /** A run must fit one UDP datagram. */
    private static final int MAX_RUN = 65_000 / MmsghdrArray.MAX_PACKET;

    private static final int SEGMENT_CONTROL_SIZE = 24;

    /** The size of the segments, and then the address to send from. */
    private static final int CONTROL_SIZE = SEGMENT_CONTROL_SIZE + PacketInfo.MAX_SIZE;

    private static final int IOVEC_SIZE = 16;
    private static final int CONTROLS_AT = MmsghdrArray.COUNT * MmsghdrArray.HEADER_SIZE;
    private static final int IOVECS_AT = CONTROLS_AT + MmsghdrArray.COUNT * CONTROL_SIZE;

    private final NativeMemory memory = new NativeMemory(IOVECS_AT + MmsghdrArray.COUNT * IOVEC_SIZE);
    private final MmsghdrArray packets;
    private int maxRun;
    /** The packets' indexes, run after run. */
    private final int[] order = new int[MmsghdrArray.COUNT];

    private final int[] runStarts = new int[MmsghdrArray.COUNT + 1];
    private final boolean[] placed = new boolean[MmsghdrArray.COUNT];

    /** A kernel that does not know the option would send a run as one long packet. */
    SegmentedMmsghdrArray(MmsghdrArray packets, boolean kernelSegments) {
        this.packets = packets;
        this.maxRun = kernelSegments ? MAX_RUN : 1;
        for (int run = 0; run < MmsghdrArray.COUNT; run++) {
            int header = run * MmsghdrArray.HEADER_SIZE;
            int control = CONTROLS_AT + run * CONTROL_SIZE;
            memory.put(header + MmsghdrArray.NAME_LENGTH, MmsghdrArray.ADDRESS_SIZE);
            memory.put(control, MmsghdrArray.DATA + Short.BYTES);
            memory.put(control + MmsghdrArray.LEVEL_AND_TYPE, NativeMemory.pair(IPPROTO_UDP, UDP_SEGMENT));
        }
    }

    /** From the next {@link #group} on, each packet is a run by itself. */
    void stopSegmenting() {
        maxRun = 1;
    }

    /** Groups the first {@code count} packets, and returns the number of runs. */
    int group(int count) {
        Arrays.fill(placed, false);
        int runs = 0;
        for (int first = 0; first < count; first++) {
            if (placed[first]) continue;
            runStarts[runs + 1] = collect(first, count, runStarts[runs]);
            describe(runs++);
        }
        return runs;
    }

    long pointer(int run) {
        return memory.pointer(run * MmsghdrArray.HEADER_SIZE);
    }

    int size(int run) {
        return runStarts[run + 1] - runStarts[run];
    }

    /** The index in {@link MmsghdrArray} of a run's packet. */
    int packet(int run, int position) {
        return order[runStarts[run] + position];
    }

    /** Only the last packet of a run may be shorter than the first. Returns where the run ends in {@link #order}. */
    private int collect(int first, int count, int start) {
        int segment = packets.length(first);
        int end = start;
        for (int next = first; next < count && end - start < maxRun; next++) {
            if (next > first && Math.min(segment, packets.length(next)) <= PacketSink.MAX_PING) break;
            if (!packets.haveOneRecipient(first, next)) continue;
            if (packets.length(next) > segment || !Objects.equals(packets.source(first), packets.source(next))) break;
            placed[next] = true;
            order[end++] = next;
            if (packets.length(next) < segment) break;
        }
        return end;
    }

    private void describe(int run) {
        int header = run * MmsghdrArray.HEADER_SIZE;
        int first = packet(run, 0);
        for (int at = runStarts[run]; at < runStarts[run + 1]; at++) {
            int iovec = IOVECS_AT + at * IOVEC_SIZE;
            memory.put(iovec, packets.packetPointer(order[at]));
            memory.put(iovec + Long.BYTES, packets.length(order[at]));
        }
        memory.put(header, packets.addressPointer(first));
        memory.put(header + MmsghdrArray.IOV, memory.pointer(IOVECS_AT + runStarts[run] * IOVEC_SIZE));
        memory.put(header + MmsghdrArray.IOV_COUNT, size(run));
        int control = CONTROLS_AT + run * CONTROL_SIZE;
        memory.put(control + MmsghdrArray.DATA, packets.length(first));
        int end = control + SEGMENT_CONTROL_SIZE;
        int start = size(run) > 1 ? control : end;
        Endpoint source = packets.source(first);
        if (source != null) end += packets.packetInfo().write(memory, end, source);
        memory.put(header + MmsghdrArray.CONTROL, memory.pointer(start));
        memory.put(header + MmsghdrArray.CONTROL_LENGTH, (long) end - start);
    }
}
