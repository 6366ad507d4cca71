package org.hollowmere.core.tunnel;

import org.hollowmere.core.link.Link;
import org.hollowmere.core.time.Allowance;
import org.hollowmere.core.time.Timers;

/**
 * Which of a tunnel's cells go first on a full line: those at its reserved rate, and all of them while few are waiting.
 * That is the priority for sparse flows of RFC 8290. A conversation then passes transfers, and waits too little to be
 * told of congestion.
 */
final class CellPriority {
    /** A first contact with a short message. */
    private static final int SPARSE_CELLS = 4;

    private final Allowance reservation;

    CellPriority(Timers timers, RateClass reserved) {
        reservation = new Allowance(timers, reserved.cellsPerSecond, Math.max(1, reserved.cellsPerSecond / 4));
    }

    /** For a cell that has {@code waiting} others of its tunnel before it. */
    Link.Priority next(int waiting) {
        return reservation.take() || waiting < SPARSE_CELLS ? Link.Priority.PROMPT : Link.Priority.SPARE;
    }
}
