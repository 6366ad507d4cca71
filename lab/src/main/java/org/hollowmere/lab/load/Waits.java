package org.hollowmere.lab.load;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The waits of some messages. A failed message's wait is infinite. Threads may share it. */
final class Waits {
    private final List<Long> confirmed = new ArrayList<>();
    private final Map<String, Integer> failures = new TreeMap<>();
    private int sent;
    private long slowestFailure;

    synchronized void onSent() {
        sent++;
    }

    synchronized void onConfirmed(long millis) {
        confirmed.add(millis);
    }

    synchronized void onFailed(String reason, long millis) {
        slowestFailure = Math.max(slowestFailure, millis);
        failures.merge(reason, 1, Integer::sum);
    }

    synchronized int confirmed() {
        return confirmed.size();
    }

    synchronized String summary() {
        confirmed.sort(null);
        return "%d sent, %d not confirmed%s, p50 %s, p90 %s, p99 %s"
                .formatted(
                        sent,
                        sent - confirmed.size(),
                        failures.isEmpty() ? "" : " " + failures + " within " + slowestFailure + " ms",
                        percentile(50),
                        percentile(90),
                        percentile(99));
    }

    private String percentile(int percent) {
        int rank = Math.max(1, Math.ceilDiv(sent * percent, 100));
        return rank > confirmed.size() ? "for ever" : confirmed.get(rank - 1) + " ms";
    }
}
