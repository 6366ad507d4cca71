package org.hollowmere.core.tunnel;

import org.hollowmere.core.time.Allowance;
import org.hollowmere.core.time.Timers;

/** What a hop sets aside when it accepts a tunnel. */
enum RateClass {
    CHAT(0.5, 40, 128),
    BUSY(20, 64, 256),
    HOT(250, 256, 512);

    static final RateClass[] ALL = values();
    /** A cell's cost to a line, with its link, UDP and IP headers. */
    private static final double KBIT_PER_CELL = 1230 * 8 / 1000.0;

    final double cellsPerSecond;
    /** Cells that may come at once within the reservation, and that may be sent before the first credit. */
    final int burst;
    /** The most cells that a hop ever has to hold. */
    final int window;

    RateClass(double cellsPerSecond, int burst, int window) {
        this.cellsPerSecond = cellsPerSecond;
        this.burst = burst;
        this.window = window;
    }

    double kbit() {
        return cellsPerSecond * KBIT_PER_CELL;
    }

    Allowance reservation(Timers timers) {
        return new Allowance(timers, cellsPerSecond, burst);
    }

    /** Whether a relay with this line could give one neighbour such a tunnel. */
    boolean fits(int upKbit) {
        return this == CHAT || kbit() <= upKbit * Admission.RESERVABLE_SHARE * Admission.NEIGHBOUR_SHARE;
    }
}
