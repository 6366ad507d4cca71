package org.hollowmere.lab.transfer;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** The waits of single messages, by case and size. One that failed took for ever. */
final class SizesTable {
    private static final String ROW = "%-6s %8s %5s %7s %7s %8s %6s  %s%n";

    /** What a stream has done before the message that is timed. */
    enum Case {
        /** Nothing, so the address has yet to be looked up. */
        FIRST,
        /** Three short messages. */
        WARM,
        /** Those, and one such message a few seconds ago. */
        AGAIN;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private static final class Row {
        final List<Double> waits = new ArrayList<>();
        final List<Double> bounds = new ArrayList<>();
        final List<Double> chatAlone = new ArrayList<>();
        final List<Double> chatBeside = new ArrayList<>();
    }

    private final Map<Case, Map<Integer, Row>> rows = new EnumMap<>(Case.class);
    private final List<String> failures = new ArrayList<>();

    /** The bound is not a number if no round trip was measured. */
    void add(Case kind, int bytes, double seconds, double bound) {
        row(kind, bytes).waits.add(seconds);
        if (!Double.isNaN(bound)) row(kind, bytes).bounds.add(bound);
    }

    void addChat(Case kind, int bytes, List<Double> alone, List<Double> beside) {
        row(kind, bytes).chatAlone.addAll(alone);
        row(kind, bytes).chatBeside.addAll(beside);
    }

    void addFailure(Case kind, int bytes, String reason) {
        row(kind, bytes).waits.add(Double.POSITIVE_INFINITY);
        failures.add("failed: %s, %d bytes: %s".formatted(kind, bytes, reason));
    }

    boolean anyFailed() {
        return !failures.isEmpty();
    }

    void print(PrintWriter out) {
        out.printf(ROW, "case", "bytes", "count", "median", "p90", "slowest", "bound", "");
        rows.forEach((kind, bySize) -> bySize.forEach((bytes, row) -> out.printf(
                ROW,
                kind,
                bytes,
                row.waits.size(),
                at(row.waits, 50),
                at(row.waits, 90),
                at(row.waits, 100),
                at(row.bounds, 50),
                row.chatBeside.isEmpty()
                        ? ""
                        : "a chat's median, p90 and p99: %s alone, %s beside it"
                                .formatted(spread(row.chatAlone), spread(row.chatBeside)))));
        failures.forEach(out::println);
        out.flush();
    }

    private Row row(Case kind, int bytes) {
        return rows.computeIfAbsent(kind, _ -> new TreeMap<>()).computeIfAbsent(bytes, _ -> new Row());
    }

    private static String spread(List<Double> seconds) {
        return String.join(" ", at(seconds, 50), at(seconds, 90), at(seconds, 99));
    }

    private static String at(List<Double> seconds, int percent) {
        return seconds.isEmpty() ? "-" : Table.text(Table.percentile(seconds, percent));
    }
}
