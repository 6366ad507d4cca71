package org.hollowmere.core.stream;

/** A sum that fades, so that at a steady rate it holds what was added in the last ten seconds. */
final class Recent {
    static final double SPAN_MILLIS = 10_000;

    private double sum;
    private long asOf;

    void add(long amount, long now) {
        sum = at(now) + amount;
        asOf = now;
    }

    double at(long now) {
        return sum == 0 || now == asOf ? sum : sum * StrictMath.exp((asOf - now) / SPAN_MILLIS);
    }
}
