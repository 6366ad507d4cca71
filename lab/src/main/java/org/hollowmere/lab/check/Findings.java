package org.hollowmere.lab.check;

import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLongArray;
import org.hollowmere.lab.history.Kind;

/**
 * How many cases were examined, how many were excused, how many broke a promise, and descriptions of the earliest.
 * Threads may share one.
 */
public final class Findings {
    private static final int STORIES_PER_CAUSE = 10;

    private static final Comparator<Violation> ORDER =
            Comparator.comparingLong(Violation::t).thenComparing(Violation::story);

    public record Violation(Promise promise, long t, String story) {}

    private final AtomicLongArray examined = new AtomicLongArray(Promise.values().length);
    private final AtomicLongArray broken = new AtomicLongArray(Promise.values().length);

    /** By promise and then by cause, so that a common cause cannot hide a rare one. */
    private final Map<Promise, Map<String, TreeSet<Violation>>> earliest = new EnumMap<>(Promise.class);

    private final Map<String, Long> excused = new TreeMap<>();

    /** The cases that a check let pass or left out, by its name and the excuse. */
    public synchronized Map<String, Long> excused() {
        return new TreeMap<>(excused);
    }

    public long examined(Promise promise) {
        return examined.get(promise.ordinal());
    }

    public long violations(Promise promise) {
        return broken.get(promise.ordinal());
    }

    public synchronized List<Violation> stories() {
        return earliest.values().stream()
                .flatMap(byCause ->
                        byCause.values().stream().flatMap(TreeSet::stream).sorted(ORDER))
                .toList();
    }

    void examine(Promise promise, long cases) {
        examined.addAndGet(promise.ordinal(), cases);
    }

    synchronized void excuse(Promise promise, Enum<?> excuse) {
        excused.merge(Kind.code(promise) + "_" + Kind.code(excuse), 1L, Long::sum);
    }

    void violate(Promise promise, long t, String story) {
        violate(promise, "", t, story);
    }

    synchronized void violate(Promise promise, String cause, long t, String story) {
        broken.incrementAndGet(promise.ordinal());
        TreeSet<Violation> kept = earliest.computeIfAbsent(promise, _ -> new TreeMap<>())
                .computeIfAbsent(cause, _ -> new TreeSet<>(ORDER));
        kept.add(new Violation(promise, t, story));
        if (kept.size() > STORIES_PER_CAUSE) kept.pollLast();
    }

    static String at(long t) {
        return String.format(Locale.ROOT, "%.3f s", t / 1000.0);
    }
}
