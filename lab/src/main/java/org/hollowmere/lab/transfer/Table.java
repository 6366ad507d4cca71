package org.hollowmere.lab.transfer;

import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.hollowmere.lab.scenario.PlannedRouter;

/** Prints each size's times beside its bound: one round trip, and the bytes at the whole speed of the sender's line. */
final class Table {
    /** A full cell takes 1,230 bytes of a line, and carries 916 of a message. */
    private static final double CELLS_OVERHEAD = 1230 / 916.0;

    private static final String ROW = "%-9s %11s %7s %8s %8s %8s %6s  %s%n";

    private final PrintWriter out;
    private boolean anyFailed;

    Table(PrintWriter out) {
        this.out = out;
        out.printf(ROW, "via", "bytes", "Mbit/s", "median", "bound", "in cells", "ratio", "each run, in seconds");
    }

    static double percentile(List<Double> values, int percent) {
        return values.stream().sorted().toList().get(Math.ceilDiv(values.size() * percent, 100) - 1);
    }

    static double secondsOnTheLine(long bytes, PlannedRouter sender) {
        return bytes / (sender.line().upKbit() * 125.0);
    }

    /** A transfer that failed took for ever. */
    void add(String via, long bytes, PlannedRouter sender, double roundTrip, List<Double> seconds) {
        double onTheLine = secondsOnTheLine(bytes, sender);
        double median = percentile(seconds, 50);
        anyFailed |= seconds.contains(Double.POSITIVE_INFINITY);
        out.printf(
                ROW,
                via,
                bytes,
                sender.line().upKbit() / 1000.0,
                text(median),
                text(roundTrip + onTheLine),
                text(roundTrip + CELLS_OVERHEAD * onTheLine),
                text(median / (roundTrip + onTheLine)),
                seconds.stream().map(Table::text).collect(Collectors.joining(" ")));
    }

    void remark(String text) {
        out.println("  " + text);
    }

    boolean anyFailed() {
        return anyFailed;
    }

    static String text(double value) {
        return Double.isFinite(value) ? String.format(Locale.ROOT, "%.2f", value) : "failed";
    }
}
