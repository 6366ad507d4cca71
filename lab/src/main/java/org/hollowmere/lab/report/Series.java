package org.hollowmere.lab.report;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntPredicate;
import org.hollowmere.lab.history.Recorder;
import org.hollowmere.lab.history.Table;

/**
 * A sum for each interval of the traffic. What falls before or after the traffic is left out. Threads may share one.
 */
final class Series {
    static final int INTERVAL_MS = Recorder.INTERVAL_MS;
    static final int PER_MINUTE = 60_000 / INTERVAL_MS;

    private final AtomicLongArray sums;

    Series(long durationMillis) {
        sums = new AtomicLongArray(intervalsIn(durationMillis));
    }

    static int intervalsIn(long durationMillis) {
        return (int) Math.max(1, Math.ceilDiv(durationMillis, INTERVAL_MS));
    }

    static Series counting(Table events, long durationMillis, IntPredicate which) {
        var series = new Series(durationMillis);
        for (int row = 0; row < events.size(); row++) if (which.test(row)) series.add(events.time(row), 1);
        return series;
    }

    static Series summing(Table events, long durationMillis, String field) {
        var series = new Series(durationMillis);
        int column = events.kind().column(field);
        for (int row = 0; row < events.size(); row++) series.add(events.time(row), events.get(row, column));
        return series;
    }

    boolean covers(long t) {
        return t >= 0 && t / INTERVAL_MS < sums.length();
    }

    void add(long t, long amount) {
        if (covers(t)) sums.addAndGet((int) (t / INTERVAL_MS), amount);
    }

    int minutes() {
        return Math.ceilDiv(sums.length(), PER_MINUTE);
    }

    long inMinute(int minute) {
        return sum(minute * PER_MINUTE, Math.min(sums.length(), (minute + 1) * PER_MINUTE));
    }

    long total() {
        return sum(0, sums.length());
    }

    void writePerSecond(ObjectNode report, String name) {
        ArrayNode values = report.withObject("/series").putArray(name);
        for (int i = 0; i < sums.length(); i++) values.add(sums.get(i) * 1000.0 / INTERVAL_MS);
    }

    private long sum(int from, int to) {
        long sum = 0;
        for (int i = from; i < to; i++) sum += sums.get(i);
        return sum;
    }
}
