package org.hollowmere.core.link;

import org.hollowmere.core.time.Timers;

/**
 * Finds out when the line has become narrower than its operator said. No link can: dozens of least windows together
 * overfill it, and then it carries little but resends. So when many neighbours each miss most of what we send, and
 * {@link Witnesses} agree, the fault is taken to be here, and the rate drops to about what arrived.
 */
final class LineGauge {
    private static final long LEAST_PERIOD_MILLIS = 700;
    private static final long LONGEST_PERIOD_MILLIS = 3_000;
    /** A neighbour may have a bad line of its own, so it takes at least five. */
    private static final int VOTES_PER_LINK = 4;

    /** Smaller packets slip into a full queue. */
    private static final int LEAST_VOTING_BYTES = 500;

    private static final int MOST_BARE_BYTES = 120;
    private static final int QUORUM = 5 * VOTES_PER_LINK;
    /** Well above the worst random loss that links are made for, which no slower pace would cure. */
    private static final double CHOKING_LOSS = 0.45;

    /** Less is enough on a line that has choked already. */
    private static final double FULL_LOSS = 0.3;

    private static final double CLEAN_LOSS = 0.1;
    private static final double OVER_ARRIVED = 1.25;
    private static final double LEAST_KBIT = 300;
    private static final double DOUBLES_IN_MILLIS = 15_000;
    private static final double CLEAN_DOUBLES_IN_MILLIS = 4_000;
    private static final long CHOKED_FOR_MILLIS = 10_000;

    /** One link's part in the current period. */
    static final class Voter {
        private int period;
        private int votes;
    }

    private final Timers timers;
    private final int statedKbit;
    private final Witnesses witnesses;
    private double kbit;
    private int period;
    private long periodBegan;
    private long arrivedBytes;
    private long bareBytes;
    private int votes;
    private int losses;
    private long narrowedAt = Long.MIN_VALUE;

    LineGauge(Timers timers, int statedKbit, Witnesses witnesses) {
        if (statedKbit <= 0) throw new IllegalArgumentException("the uplink needs a rate");
        this.witnesses = witnesses;
        this.timers = timers;
        this.statedKbit = statedKbit;
        this.kbit = statedKbit;
        this.periodBegan = timers.now();
    }

    double kbit() {
        return kbit;
    }

    boolean isNarrowed() {
        return kbit < statedKbit;
    }

    boolean isChoked() {
        return timers.now() < narrowedAt + CHOKED_FOR_MILLIS;
    }

    /** Nothing says whether a bare acknowledgement arrives, but it is small, so it is taken to. */
    void onSent(int bytes) {
        if (bytes <= MOST_BARE_BYTES) bareBytes += bytes;
    }

    /** A frame was acknowledged. Only that shows a loss for certain: silence may be a dead or slow neighbour. */
    void onArrived(Outbox outbox, Frame frame, boolean firstTryLost) {
        long lasted = timers.now() - periodBegan;
        if (lasted >= (votes >= QUORUM ? LEAST_PERIOD_MILLIS : LONGEST_PERIOD_MILLIS)) endPeriod(lasted);
        arrivedBytes += frame.cost();
        onFate(outbox, frame, false);
        if (frame.length < LEAST_VOTING_BYTES || frame.firstSentAt < narrowedAt) return;
        Voter link = outbox.voter;
        if (link.period != period) link.votes = 0;
        link.period = period;
        if (link.votes == VOTES_PER_LINK) return;
        link.votes++;
        votes++;
        if (firstTryLost) losses++;
    }

    /** One try at a frame has arrived, or a later one has overtaken it. That is known sooner, but less surely. */
    void onFate(Outbox outbox, Frame frame, boolean lost) {
        if (frame.length >= LEAST_VOTING_BYTES) witnesses.onFate(outbox, lost);
    }

    private void endPeriod(long lasted) {
        boolean lossy = votes >= QUORUM && losses >= (isNarrowed() ? FULL_LOSS : CHOKING_LOSS) * votes;
        if (witnesses.haveConfirmed()) {
            kbit = Math.min(kbit, Math.max(LEAST_KBIT, 8 * (OVER_ARRIVED * arrivedBytes + bareBytes) / lasted));
            narrowedAt = timers.now();
        } else {
            if (lossy) witnesses.ask();
            double doublesIn = losses <= CLEAN_LOSS * votes ? CLEAN_DOUBLES_IN_MILLIS : DOUBLES_IN_MILLIS;
            kbit = Math.min(statedKbit, kbit * StrictMath.pow(2, lasted / doublesIn));
        }
        period++;
        periodBegan = timers.now();
        arrivedBytes = 0;
        bareBytes = 0;
        votes = 0;
        losses = 0;
    }
}
