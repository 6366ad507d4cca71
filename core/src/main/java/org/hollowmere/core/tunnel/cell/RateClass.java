package org.hollowmere.core.tunnel.cell;

import java.util.List;
import java.util.stream.Stream;
import org.hollowmere.core.flow.TokenBucket;
import org.hollowmere.core.time.Timers;

/** The rate and buffer space that a hop reserves when it accepts a tunnel. */
public enum RateClass {
    CHAT(0.5, 40, 128),
    BUSY(20, 64, 256),
    HOT(250, 256, 512),
    /** For transfers. It reserves little, and uses what is idle on relays that could carry a hot tunnel. */
    WIDE(20, 64, 4096);

    public static final RateClass[] ALL = values();
    /**
     * The share of the uplink that can be reserved. The rest is for best-effort cells, resends, the network database
     * and the router's own destinations.
     */
    public static final double RESERVABLE_SHARE = 0.5;
    /** Of the bandwidth and memory on offer, what one neighbouring subnet may take. */
    public static final double NEIGHBOUR_SHARE = 0.25;

    /** A cell's cost to a line, with its link, UDP and IP headers. */
    static final double KBIT_PER_CELL = 1230 * 8 / 1000.0;

    /** What the longest link holds at an ordinary relay's rate, and the credit that is on its way back. */
    private static final int LEAST_FOR_A_TRANSFER = 384;

    /** More than a first contact, and fewer than a hop puts on a link at once. */
    private static final int FIRST_FLIGHT_FROM_CELLS = 10;

    public final double cellsPerSecond;
    /** Cells that may come at once within the reservation, and that may be sent before the first credit. */
    public final int burst;
    /** The most credit that a hop gives, unless cells are passing so fast that the link holds more. */
    public final int window;

    RateClass(double cellsPerSecond, int burst, int window) {
        this.cellsPerSecond = cellsPerSecond;
        this.burst = burst;
        this.window = window;
    }

    /**
     * Whether so many cells that wait for a link are a transfer's first flight, which should not wait for slow start. Nothing else
     * opens a link for a small tunnel, since its window is all that keeps a crowd from a router that is behind.
     */
    public boolean isFirstFlight(int cellsWaiting) {
        return this == CHAT && cellsWaiting >= FIRST_FLIGHT_FROM_CELLS;
    }

    /** The most credit that a hop ever gives. */
    public int mostCells() {
        return Math.max(window, LEAST_FOR_A_TRANSFER);
    }

    public double kbit() {
        return cellsPerSecond * KBIT_PER_CELL;
    }

    public TokenBucket reservation(Timers timers) {
        return new TokenBucket(timers, cellsPerSecond, burst);
    }

    /** This class, and then those that will do if it cannot be had. */
    public List<RateClass> withFallbacks() {
        return Stream.of(this, BUSY, CHAT)
                .filter(other -> other.compareTo(this) <= 0)
                .distinct()
                .toList();
    }

    /** Whether a relay with this line could give one neighbour such a tunnel. */
    public boolean fits(int upKbit) {
        if (this == WIDE) return HOT.fits(upKbit);
        return this == CHAT || kbit() <= upKbit * RESERVABLE_SHARE * NEIGHBOUR_SHARE;
    }
}
