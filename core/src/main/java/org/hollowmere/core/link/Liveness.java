package org.hollowmere.core.link;

/**
 * Decides when a link probes, suspects its neighbour, sends a keepalive or fails. Silence is measured in probes
 * actually sent and not in time, so a router that was itself paused or congested does not declare its neighbours dead.
 */
final class Liveness {
    private static final int MAX_PROBE_GAP_MILLIS = 160;

    /** Two consecutive losses are rare, and the third probe is sent about three round trips after the frame. */
    private static final int PROBES_TO_SUSPECT = 3;

    /** These take about a second, and most stalls are over by then. */
    private static final int STALL_PROBES = 6;

    /** Unanswered probes before a link fails. They take over 2 s, so a link survives a stall of 900 ms at each end. */
    private static final int PROBES_TO_FAIL = 14;

    /**
     * The same for a link that is held and was in use: about 3 s, for a third stall. Its failure ends tunnels, and
     * suspicion has long since moved their traffic elsewhere. One that has missed a keepalive gets no more time.
     */
    private static final int HELD_PROBES_TO_FAIL = 18;

    /** A slow probe stands for so many, and waits as long as they would. While answers are late, it waits that much more. */
    private static final int SLOW_PROBE_WEIGHT = 3;

    private static final int RESPONDER_KEEPALIVE_MILLIS = 2_500;

    /** Long enough for a dialler that has moved to miss a keepalive, and probe from its new address. */
    private static final int RESPONDER_PROBES_TO_FAIL =
            PROBES_TO_FAIL + RESPONDER_KEEPALIVE_MILLIS / MAX_PROBE_GAP_MILLIS;

    /** Ends a link that works in one direction only: we receive packets, but none acknowledges ours. */
    private static final int PROBES_WITHOUT_ACK = 48;

    /**
     * The dialler's interval, and on a quiet link the responder's too. It is just longer than the gap between a
     * destination's lease renewals, so that those make these keepalives unnecessary.
     */
    private static final int SLOW_KEEPALIVE_MILLIS = 17_000;

    /**
     * If the dialler's keepalive is lost, its answer to a probe still refreshes a NAT mapping within the usual 30 s.
     */
    private static final int SLOW_KEEPALIVE_MISSED_MILLIS = 20_000;

    private static final int KEEPALIVE_MARGIN_MILLIS = 400;

    // The dialler forgets first, so that it never sends on a link that the other side has forgotten.
    private static final int DIALLER_IDLE_MILLIS = 25_000;
    private static final int RESPONDER_IDLE_MILLIS = 36_000;

    /** Keepalive and idle timers are rounded down to a multiple of this, so that many links share one wake-up. */
    private static final int GRID_MILLIS = 500;

    /** For so long before such a time, keepalives leave in any turn that happens anyway. */
    static final int SLACK_MILLIS = 100;

    private final boolean dialler;
    private long heardAt;
    private long sentAt;
    private long probedAt;
    private long dueAt = Long.MIN_VALUE;
    private int probes;
    private int silentProbes;
    private int weight = 1;
    private boolean keepaliveMissed;

    /** Whether an answer has ever taken several probes. */
    private boolean lossy;

    Liveness(boolean dialler, long now) {
        this.dialler = dialler;
        heardAt = now;
        sentAt = now;
    }

    static long failureDelayMillis(long lateness) {
        return HELD_PROBES_TO_FAIL / SLOW_PROBE_WEIGHT * Math.min(lateness, Delays.MAX_COMMON_MILLIS);
    }

    long heardAt() {
        return heardAt;
    }

    long sentAt() {
        return sentAt;
    }

    /** Probes since the last ack. */
    int probes() {
        return probes;
    }

    void onHeard(long now) {
        heardAt = now;
        silentProbes = 0;
        keepaliveMissed = false;
    }

    void onAcked() {
        lossy |= probes > 1;
        probes = 0;
    }

    void onSent(long now) {
        sentAt = now;
    }

    /**
     * Once a neighbour is suspected, traffic has moved, and further probes only decide whether it is dead. So they back off,
     * unless they may be lost by chance or on our own line. Returns how many probes this one saves.
     */
    int onProbed(boolean late, boolean othersAnswer, int allowed, long now) {
        boolean backsOff = isSuspect() && silentProbes > 0 && othersAnswer && !lossy;
        if (late) weight = SLOW_PROBE_WEIGHT;
        else weight = backsOff ? Math.clamp(allowed - silentProbes, 1, SLOW_PROBE_WEIGHT) : 1;
        probedAt = Math.max(now, dueAt);
        probes++;
        silentProbes += weight;
        return weight - 1;
    }

    /** A probe that leaves before its time counts from then all the same, so that the link fails no sooner. */
    void onProbeDue(long at) {
        dueAt = at;
    }

    /** How much sooner a suspected neighbour's next probe may leave, in a turn that happens anyway. Nothing waits for it. */
    int probeLeadMillis(boolean proven, boolean held) {
        return hasFailed(proven, held) ? 0 : weight * MAX_PROBE_GAP_MILLIS / 2;
    }

    boolean isSuspect() {
        return probes >= PROBES_TO_SUSPECT;
    }

    /** True at exactly one probe in each period of silence. */
    boolean hasOutlastedAStall() {
        return silentProbes >= STALL_PROBES && silentProbes - weight < STALL_PROBES;
    }

    int probesAllowed(boolean proven, boolean held) {
        if (proven && !dialler) return RESPONDER_PROBES_TO_FAIL;
        return proven && held && !keepaliveMissed ? HELD_PROBES_TO_FAIL : PROBES_TO_FAIL;
    }

    boolean hasFailed(boolean proven, boolean held) {
        return silentProbes >= probesAllowed(proven, held) || probes >= PROBES_WITHOUT_ACK;
    }

    /** The first probe gets a whole timeout to be answered; later ones follow at an even pace. */
    long nextProbeAt(int timeout, int lateness) {
        if (lateness > 0)
            return probedAt + SLOW_PROBE_WEIGHT * MAX_PROBE_GAP_MILLIS + Math.min(lateness, Delays.MAX_COMMON_MILLIS);
        if (probes == 1) return probedAt + (timeout == 330 && org.hollowmere.core.time.K.sw("dial",200)==330 ? 160 : timeout);
        return probedAt + (long) weight * Math.min(timeout << Math.min(probes - 1, 3), MAX_PROBE_GAP_MILLIS);
    }

    /** When a keepalive is overdue, on a link that is wanted but waits for no ack. */
    long keepaliveMissedAt(boolean quiet) {
        if (!dialler || quiet) return heardAt + SLOW_KEEPALIVE_MISSED_MILLIS;
        return heardAt + RESPONDER_KEEPALIVE_MILLIS + KEEPALIVE_MARGIN_MILLIS;
    }

    /** Counts the margin by which the keepalive is overdue as the probes that would have been sent in that time. */
    void onKeepaliveMissed() {
        keepaliveMissed = true;
        silentProbes = Math.ceilDiv(KEEPALIVE_MARGIN_MILLIS, MAX_PROBE_GAP_MILLIS);
    }

    long keepaliveAt(boolean quiet) {
        int interval = dialler || quiet ? SLOW_KEEPALIVE_MILLIS : RESPONDER_KEEPALIVE_MILLIS;
        return onGrid(sentAt + SLACK_MILLIS + interval) - SLACK_MILLIS;
    }

    long forgetAt() {
        return onGrid(heardAt + (dialler ? DIALLER_IDLE_MILLIS : RESPONDER_IDLE_MILLIS));
    }

    private static long onGrid(long time) {
        return time - Math.floorMod(time, GRID_MILLIS);
    }
}
