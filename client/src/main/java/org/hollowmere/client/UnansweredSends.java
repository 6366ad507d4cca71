package org.hollowmere.client;

import java.util.HashMap;
import java.util.Map;

/** Counts the sends that have no reply yet. Each gets one, at the latest when the connection ends. */
final class UnansweredSends {
    private final Map<String, Long> bytesByStream = new HashMap<>();
    private long bytes;
    private long window = Client.MAX_UNANSWERED_BYTES;

    synchronized void setWindow(long size) {
        window = size;
        notifyAll();
    }

    /** The thread that reads the replies must not wait for them. */
    synchronized void add(String stream, int size, boolean mayWait) throws InterruptedException {
        while (mayWait && bytes >= window && !isFilledByOneOtherThan(stream)) wait();
        bytes += size;
        bytesByStream.merge(stream, (long) size, Long::sum);
    }

    synchronized void remove(String stream, int size) {
        bytes -= size;
        bytesByStream.computeIfPresent(stream, (label, held) -> held == size ? null : held - size);
        notifyAll();
    }

    /** The router ends a stuck stream only once it knows that another is held up. */
    private boolean isFilledByOneOtherThan(String stream) {
        return bytesByStream.size() == 1 && !bytesByStream.containsKey(stream);
    }
}
