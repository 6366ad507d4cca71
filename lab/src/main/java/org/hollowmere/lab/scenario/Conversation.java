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

    public static final int NO_BURST = -1;

    static final long FIRST_PROBE_ID = 1L << 52;

    /** The most bursts in a scenario, and the most streams to live addresses, and to dead ones, in each. */
    static final int MAX_BURSTS = 1 << 10;

    static final int MAX_STREAMS_IN_BURST = 1 << 16;

    private static final int IDS_FOR_A_BURST = 2 * MAX_STREAMS_IN_BURST;
    private static final int FIRST_BURST_ID = Integer.MAX_VALUE - MAX_BURSTS * IDS_FOR_A_BURST;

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

    static long idInBurst(int burst, int stream) {
        return FIRST_BURST_ID + (long) burst * IDS_FOR_A_BURST + stream;
    }

    /** The place of its burst among the scenario's, or {@link #NO_BURST}. */
    public static int burstOf(long id) {
        return id < FIRST_BURST_ID || isProbe(id) ? NO_BURST : (int) (id - FIRST_BURST_ID) / IDS_FOR_A_BURST;
    }

    public int length() {
        return times.length;
    }
}
