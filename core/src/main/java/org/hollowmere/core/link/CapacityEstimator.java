package org.hollowmere.core.link;

import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Internet;

/**
 * Finds out what the uplink carries, from the delay in its queue, in the manner of Google's congestion control for
 * WebRTC. While the queue grows, the line is sending flat out, so the rate at which it drains is its capacity. While
 * there is no queue and the estimate is in use, it is raised. A delay that merely stands may be a new route, so it
 * counts only if it falls when we send less.
 */
final class CapacityEstimator implements Reflectors.Listener {
    /** A queue that the household does not notice. The pacer's own bursts make half of it. */
    static final int TARGET_MILLIS = 40;

    /** Assumed of a line that the operator has said nothing about. */
    private static final int INITIAL_KBIT = 8_000;

    private static final double MIN_KBIT = 200;
    private static final double PACING_GAIN = 0.95;
    private static final double TRIAL_GAIN = 0.7;
    private static final long TRIAL_MILLIS = 500;
    private static final long RETRIAL_MILLIS = 10_000;
    private static final long INTERVAL_MILLIS = 200;

    /** The pace is lowered so as to drain a queue in this time, but by no more than half. */
    private static final double DRAIN_MILLIS = 1_000;

    /** Growth starts slowly near a rate that made a queue, and speeds up with each measurement that finds none. */
    private static final double MIN_GROWTH = 0.005;

    /** An estimate that was made while most packets were lost is rough, and more often low than high. */
    private static final double GROWTH_AFTER_COLLAPSE = 0.05;

    private static final double ACCELERATION = 1.2;
    private static final double MAX_GROWTH = 0.5;

    /** The estimate may rise to this many times the rate that was sent without a queue. */
    private static final int HEADROOM = 2;

    /**
     * The same, until the line has once been full. A guess that is too high is corrected by the load that it draws,
     * but one that is too low draws none: a relay promises only half of its line, and an eighth to one neighbour.
     */
    private static final int UNTESTED_HEADROOM = 8;

    /** A full queue cannot grow. It shows by losing more than a bad line does at random. */
    private static final double OVERFLOW_LOSS = 0.25;

    /** An estimate that nothing tests drifts back up: quickly to what the operator said, and slowly to a guess. */
    private static final double STATED_DOUBLES_IN_MILLIS = 10_000;

    private static final double GUESS_DOUBLES_IN_MILLIS = 300_000;

    /** The uplink's state when a measurement began. */
    private record Point(long at, long sentBytes, long frameBytes, long ackedBytes) {}

    private final Timers timers;
    private final Reflectors reflectors;
    private final int limitKbit;
    private double kbit;
    private int headroom = UNTESTED_HEADROOM;
    private double drainGain = 1;
    private double growth = MAX_GROWTH;

    private long sentBytes;
    private long frameBytes;
    private long ackedBytes;
    private long intervalStartedAt;
    private long sentBeforeInterval;
    /** Acks in this interval that showed a queue, less those that did not. */
    private int delayedMajority;

    private double intervalKbit;

    private Point current;

    /** While there is a queue: the measurement that the next is compared with, and what it found. Otherwise that is 0. */
    private Point anchor;

    private int anchorDelayMillis;
    private double kbitBeforeEpisode;

    /** A trial paces below what the line carried, to see whether a standing delay is our doing. */
    private long trialStartedAt = Timers.NEVER;

    private double carriedKbit;
    private boolean overflowed;

    /** Delay that did not fall when we sent less. */
    private int foreignMillis;

    private long foreignUntil;

    CapacityEstimator(Timers timers, Internet internet, int limitKbit) {
        if (limitKbit <= 0) throw new IllegalArgumentException("the uplink needs a rate");
        this.timers = timers;
        this.limitKbit = limitKbit;
        reflectors = new Reflectors(timers, internet, this);
        kbit = initialKbit(limitKbit);
        intervalStartedAt = timers.now();
        anchor = current = new Point(timers.now(), 0, 0, 0);
    }

    static int initialKbit(int limitKbit) {
        return limitKbit == Links.NO_LIMIT ? INITIAL_KBIT : limitKbit;
    }

    int kbit() {
        return (int) kbit;
    }

    double pacingKbit() {
        double pace = PACING_GAIN * drainGain * kbit;
        return trialStartedAt == Timers.NEVER ? pace : Math.min(pace, TRIAL_GAIN * carriedKbit);
    }

    /** A link that first met a queue would take it for part of its path. */
    void offerReflector(LinkEnd link) {
        if (anchorDelayMillis == 0) reflectors.offer(link);
    }

    void onSent(int bytes) {
        sentBytes += bytes;
    }

    void onAcked(int bytes) {
        ackedBytes += bytes;
    }

    void onFrameSent(int bytes) {
        frameBytes += bytes;
    }

    /** What any neighbour says of our packets' delay only decides whether the reflectors are asked. */
    void onSample(LinkEnd link, long packet, OneWayDelay delay) {
        reflectors.onSample(link, packet, delay);
        delayedMajority += delay.excessMillis() > TARGET_MILLIS + delay.jitterMillis() ? 1 : -1;
        long lasted = timers.now() - intervalStartedAt;
        if (lasted < INTERVAL_MILLIS || reflectors.isMeasuring()) return;
        intervalKbit = 8.0 * (sentBytes - sentBeforeInterval) / lasted;
        if (anchorDelayMillis > 0 || delayedMajority > 1 || (isInUse() && kbit < limitKbit)) {
            current = new Point(timers.now(), sentBytes, frameBytes, ackedBytes);
            reflectors.measure();
        } else if (kbit < initialKbit(limitKbit)) {
            double doublesIn = limitKbit == Links.NO_LIMIT ? GUESS_DOUBLES_IN_MILLIS : STATED_DOUBLES_IN_MILLIS;
            kbit = Math.min(initialKbit(limitKbit), kbit * StrictMath.pow(2, lasted / doublesIn));
        }
        intervalStartedAt = timers.now();
        sentBeforeInterval = sentBytes;
        delayedMajority = 0;
    }

    @Override
    public void onMeasured(int delayMillis, int jitterMillis) {
        foreignMillis = timers.now() < foreignUntil ? Math.min(foreignMillis, delayMillis) : 0;
        int queueMillis = delayMillis - foreignMillis - jitterMillis;
        if (queueMillis > TARGET_MILLIS) {
            drainGain = Math.clamp(1 - queueMillis / DRAIN_MILLIS, 0.5, 1);
            onQueue(delayMillis, jitterMillis);
        } else if (anchorDelayMillis > 0) {
            // The trial has ended the delay. Without loss as well, that may be chance, so it counts for a halving at
            // most.
            if (trialStartedAt != Timers.NEVER) lower(overflowed ? carriedKbit : Math.max(carriedKbit, kbit / 2));
            endEpisode();
        } else if (queueMillis <= TARGET_MILLIS / 2 && isInUse()) {
            kbit = Math.min(Math.min(limitKbit, headroom * intervalKbit), kbit * (1 + growth));
            growth = Math.min(MAX_GROWTH, ACCELERATION * growth);
        }
    }

    @Override
    public void onNotMeasured() {
        if (anchorDelayMillis > 0) endEpisode();
    }

    /** A line that is not used says nothing about what it could carry. */
    private boolean isInUse() {
        return headroom * intervalKbit > kbit;
    }

    /** If two pings both met our queue, the line was busy from when it sent one until it sent the other. */
    private void onQueue(int delayMillis, int jitterMillis) {
        int grewMillis = delayMillis - anchorDelayMillis;
        long apart = current.at - anchor.at;
        if (anchorDelayMillis == 0) {
            kbitBeforeEpisode = kbit;
        } else if (apart + grewMillis >= INTERVAL_MILLIS / 2) { // Or else a stall has just ended.
            double sentKbit = 8.0 * (current.sentBytes - anchor.sentBytes) / apart;
            double drainKbit = sentKbit * apart / (apart + grewMillis);
            double ackedKbit = sentKbit
                    * (current.ackedBytes - anchor.ackedBytes)
                    / Math.max(1, current.frameBytes - anchor.frameBytes);
            boolean overflowing = ackedKbit < (1 - OVERFLOW_LOSS) * drainKbit;
            if (Math.abs(grewMillis) <= TARGET_MILLIS / 4 + jitterMillis) {
                onSteadyDelay(delayMillis, overflowing ? ackedKbit : drainKbit, overflowing);
                return;
            }
            lower(overflowing ? ackedKbit : drainKbit);
        }
        anchorAt(delayMillis);
    }

    private void onSteadyDelay(int delayMillis, double rateKbit, boolean overflowing) {
        if (trialStartedAt == Timers.NEVER) {
            trialStartedAt = timers.now();
            carriedKbit = Math.max(MIN_KBIT, rateKbit);
            overflowed = overflowing;
            anchorAt(delayMillis);
        } else if (current.at - trialStartedAt >= TRIAL_MILLIS) {
            foreignMillis = delayMillis;
            foreignUntil = timers.now() + RETRIAL_MILLIS;
            endEpisode();
        }
    }

    private void anchorAt(int delayMillis) {
        anchor = current;
        anchorDelayMillis = delayMillis;
    }

    private void lower(double rateKbit) {
        kbit = Math.min(kbit, Math.max(MIN_KBIT, rateKbit));
        headroom = HEADROOM;
        trialStartedAt = Timers.NEVER;
    }

    private void endEpisode() {
        growth = kbit < kbitBeforeEpisode / 2 ? GROWTH_AFTER_COLLAPSE : MIN_GROWTH;
        drainGain = 1;
        trialStartedAt = Timers.NEVER;
        anchorDelayMillis = 0;
    }
}
