package org.hollowmere.core.link;

/**
 * When a link should probe, say that it is still there, or give up. Death is judged by probes that really went out and
 * not by the clock, so a router that was itself frozen or congested does not blame its neighbours.
 */
final class Liveness {
    private static final int PROBE_GAP_MILLIS = 160;
    private static final int PROBES_INTO_SILENCE = 14;

    /** For a neighbour that we hear, but that does not hear us. */
    private static final int PROBES_WITHOUT_ACK = 48;

    private static final int DIALLED_KEEPALIVE_MILLIS = 2_000;
    private static final int DIALLER_PATIENCE_MILLIS = 2_400;
    private static final int DIALLER_KEEPALIVE_MILLIS = 15_000; // Well within a NAT's memory.
    private static final int LONG_PATIENCE_MILLIS = 20_000;

    // The dialler forgets first, so that it never sends on a link that the other side has forgotten.
    private static final int DIALLER_IDLE_MILLIS = 25_000;
    private static final int DIALLED_IDLE_MILLIS = 36_000;

    /** Alarms that are in no hurry are rounded to this, so that many links share one wake-up. */
    private static final int GRID_MILLIS = 500;

    private final boolean dialler;
    private long heardAt;
    private long sentAt;
    private long probedAt;
    private int probes;
    private int silentProbes;

    Liveness(boolean dialler, long now) {
        this.dialler = dialler;
        heardAt = now;
        sentAt = now;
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
    }

    void onAcked() {
        probes = 0;
    }

    void onSent(boolean probe, long now) {
        sentAt = now;
        if (!probe) return;
        probedAt = now;
        probes++;
        silentProbes++;
    }

    boolean isHopeless() {
        return silentProbes >= PROBES_INTO_SILENCE || probes >= PROBES_WITHOUT_ACK;
    }

    /** The first probe gets a whole timeout to be answered; later ones follow at an even pace. */
    long nextProbeAt(int timeout) {
        return probedAt + (probes == 1 ? timeout : Math.min(timeout << Math.min(probes - 1, 3), PROBE_GAP_MILLIS));
    }

    /** When silence becomes suspicious on a link that is wanted, but waits for no ack. */
    long suspectAt(boolean held) {
        return heardAt + (held && dialler ? DIALLER_PATIENCE_MILLIS : LONG_PATIENCE_MILLIS);
    }

    long keepaliveAt() {
        return onGrid(sentAt + (dialler ? DIALLER_KEEPALIVE_MILLIS : DIALLED_KEEPALIVE_MILLIS));
    }

    long forgetAt() {
        return onGrid(heardAt + (dialler ? DIALLER_IDLE_MILLIS : DIALLED_IDLE_MILLIS));
    }

    private static long onGrid(long time) {
        return time - Math.floorMod(time, GRID_MILLIS);
    }
}
