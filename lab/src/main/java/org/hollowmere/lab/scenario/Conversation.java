package org.hollowmere.lab.scenario;

/**
 * The messages that one destination sends to one address. They share a stream until it fails, and the later ones then
 * go on a new one; the sender closes it after the last.
 *
 * @param id unique in the run; it fits an int, unless it is a probe's
 * @param to a destination, or {@link #NOBODY}
 * @param times when each message is scheduled, ascending
 */
public record Conversation(long id, Kind kind, int from, int to, long[] times, int[] sizes) {
    public static final int NOBODY = -1;

    static final long FIRST_PROBE_ID = 1L << 52;

    public enum Kind {
        MEASURED,
        /** One message to an address that nobody hosts. */
        DEAD,
        /** Tries to reach a restarted destination. Each message has a new stream, and the first delivery ends them. */
        PROBE
    }

    public static boolean isProbe(long id) {
        return id >= FIRST_PROBE_ID;
    }

    public int length() {
        return times.length;
    }
}
