package org.hollowmere.node;

import org.hollowmere.core.env.MemoryPlan;
import org.hollowmere.core.stream.memory.StreamMemory;

/** Divides the share of the heap that is for local applications, however many of them there are. */
public record LocalMemory(long bytes, long forWindows, long onLoan, long forSockets) {
    public static final LocalMemory SHIPPED = of(MemoryPlan.SHIPPED.heapBytes());

    private static final int SOCKETS_IN_ANY_HEAP = 16_384;

    /** With its byte stream, and without their buffers. */
    private static final int BYTES_PER_SOCKET = 2_000;

    public static LocalMemory of(long heapBytes) {
        var plan = new MemoryPlan(heapBytes, false);
        long onLoan = StreamMemory.loanBytes(plan);
        return new LocalMemory(
                plan.bytes(MemoryPlan.Use.CONNECTIONS),
                plan.bytes(MemoryPlan.Use.TRANSFERS) - onLoan,
                onLoan,
                plan.bytes(MemoryPlan.Use.SOCKETS));
    }

    /** How many connections to local programs there may be, besides the application socket's. */
    public int sockets() {
        return SOCKETS_IN_ANY_HEAP + (int) (forSockets / BYTES_PER_SOCKET);
    }

    /** For requests that are long, while they are being read. */
    public long longLines() {
        return bytes / 32 * 3;
    }

    /** For what the SAM and SOCKS ports have read and not yet understood, and for their unread replies. */
    public long socketBuffers() {
        return bytes / 32;
    }

    public long waitingSends() {
        return bytes / 32 * 9;
    }

    /** For messages, replies and events on their way to an application or to a mailbox's disk. A message on loan brings its memory with it. */
    public long arrivals() {
        return bytes / 32 * 8 + onLoan;
    }

    public long byteStreamWindows() {
        return bytes / 32 * 11 + forWindows;
    }
}
