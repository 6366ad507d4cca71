package org.hollowmere.daemon.console;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * Counters' rates over time, drawn in SVG so that the page needs no script. {@code scale} turns a rate into the unit.
 */
record Chart(String title, String unit, double scale, List<Line> lines) {
    private static final int LEFT = 46;
    private static final int RIGHT = 440;
    private static final int TOP = 10;
    private static final int BOTTOM = 120;
    private static final long SHORTEST_MINUTES = 1;

    /** {@code colour} is a class of console.css. */
    record Line(String label, String colour, List<String> counters) {
        Line(String label, String colour, String... counters) {
            this(label, colour, List.of(counters));
        }
    }

    /** The values for its part of the template. */
    Map<String, Object> draw(SampleHistory history) {
        long minutes =
                Math.max(SHORTEST_MINUTES, Math.ceilDiv(history.spanMillis() - SampleHistory.INTERVAL_MILLIS, 60_000));
        double top = roundUp(highest(history));
        var grid = new ArrayList<String>();
        var labels = new ArrayList<Map<String, Object>>();
        for (int step = 0; step <= 2; step++) {
            int y = BOTTOM - step * (BOTTOM - TOP) / 2;
            grid.add("M" + LEFT + " " + y + "H" + RIGHT);
            labels.add(label(LEFT - 6, y + 4, "end", plain(top * step / 2)));
        }
        labels.add(label(LEFT, BOTTOM + 16, "start", minutes + " min ago"));
        labels.add(label(RIGHT, BOTTOM + 16, "end", "now"));
        List<Map<String, String>> drawn = lines.stream()
                .map(line -> Map.of(
                        "colour", line.colour, "label", line.label, "points", points(history, line, minutes, top)))
                .toList();
        return Map.of("title", title, "unit", unit, "grid", grid, "labels", labels, "lines", drawn);
    }

    private String points(SampleHistory history, Line line, long minutes, double top) {
        var points = new StringBuilder();
        for (int i = 1; i < history.samples().size(); i++) {
            double age = (history.latest().at() - history.samples().get(i).at()) / (minutes * 60_000.0);
            double height = history.rate(i, line.counters) * scale / top;
            double x = RIGHT - Math.min(1, age) * (RIGHT - LEFT);
            points.append(String.format(Locale.ROOT, "%.1f,%.1f ", x, BOTTOM - height * (BOTTOM - TOP)));
        }
        return points.toString();
    }

    private double highest(SampleHistory history) {
        double highest = 0;
        for (int i = 1; i < history.samples().size(); i++) {
            for (Line line : lines) highest = Math.max(highest, history.rate(i, line.counters) * scale);
        }
        return highest;
    }

    /** Rounds up to one even digit followed by zeros, so that half of the value is round too. */
    private static double roundUp(double value) {
        double step = 2 * Math.pow(10, Math.floor(Math.log10(Math.max(value, 9))));
        return Math.max(10, Math.ceil(value / step) * step);
    }

    private static String plain(double value) {
        String digits = BigDecimal.valueOf(value < 10_000 ? value : value / 1000)
                .stripTrailingZeros()
                .toPlainString();
        return value < 10_000 ? digits : digits + "k";
    }

    private static Map<String, Object> label(int x, int y, String anchor, String text) {
        return Map.of("x", x, "y", y, "anchor", anchor, "text", text);
    }
}
