package org.hollowmere.node;

import org.hollowmere.core.env.MemoryPlan;

/** Divides the share of the heap that is for local applications, however many of them there are. */
public record LocalMemory(long bytes) {
    public static final LocalMemory SHIPPED = of(MemoryPlan.SHIPPED.heapBytes());

    public static LocalMemory of(long heapBytes) {
        return new LocalMemory(new MemoryPlan(heapBytes, false).bytes(MemoryPlan.Use.CONNECTIONS));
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

    /** For messages, replies and events on their way to an application or to a mailbox's disk. */
    public long arrivals() {
        return bytes / 32 * 8;
    }

    public long byteStreamWindows() {
        return bytes / 32 * 11;
    }
}
