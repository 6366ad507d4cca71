package org.hollowmere.core.flow;

/** An exponentially weighted moving average of a rate. */
public final class RateMeter {
    private final double spanMillis;
    private double perSecond;
    private long asOf;

    /** What was added {@code spanMillis} ago counts 1/e as much as what is added now. */
    public RateMeter(long spanMillis) {
        this.spanMillis = (double) spanMillis;
    }

    public void add(double amount, long now) {
        perSecond = perSecond(now) + 1000 * amount / spanMillis;
        asOf = now;
    }

    /** For tracking peaks: raises the rate to at least {@code rate}, from which it decays. */
    public void raiseTo(double rate, long now) {
        perSecond = Math.max(perSecond(now), rate);
        asOf = now;
    }

    /** At a steady rate, what was added in the last span. */
    public double recentTotal(long now) {
        return perSecond(now) * spanMillis / 1000;
    }

    /** An average starts at zero. This corrects for that, in one that has been kept for so long. */
    public double perSecond(long now, long keptMillis) {
        return perSecond(now) / -StrictMath.expm1(-keptMillis / spanMillis);
    }

    public double perSecond(long now) {
        return perSecond == 0 || now == asOf ? perSecond : perSecond * StrictMath.exp((asOf - now) / spanMillis);
    }
}
