package org.hollowmere.client;

/** Counts the sends that have no reply yet. Each gets one, at the latest when the connection ends. */
final class UnansweredSends {
    private long bytes;

    /** The thread that reads the replies must not wait for them. */
    synchronized void add(int size, boolean mayWait) throws InterruptedException {
        while (mayWait && bytes >= Client.MAX_UNANSWERED_BYTES) wait();
        bytes += size;
    }

    synchronized void remove(int size) {
        bytes -= size;
        notifyAll();
    }
}
