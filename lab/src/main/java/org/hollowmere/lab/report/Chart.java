package org.hollowmere.lab.report;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** A line chart as a self-contained SVG. Both axes start at 0, and an infinite value is a cross at the top. */
final class Chart {
    private static final int WIDTH = 560;
    private static final int LEFT = 58;
    private static final int RIGHT = WIDTH - 18;
    private static final int TOP = 52;
    private static final int BOTTOM = 236;
    private static final int LEGEND = BOTTOM + 52;
    private static final int ROW = 18;
    private static final int FEW_POINTS = 25;
    private static final String INK = "#1f2a2e";
    private static final String FAINT = "#66757a";

    /** Okabe and Ito's colours, which people with any kind of colour vision can tell apart. */
    private static final List<String> COLOURS =
            List.of("#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9", "#333333");

    private record Line(String name, double[] xs, double[] ys) {}

    private record Guide(String name, double at, double length) {}

    private final String title;
    private final String xLabel;
    private final List<Line> lines = new ArrayList<>();
    private final List<Guide> levels = new ArrayList<>();
    private final List<Guide> marks = new ArrayList<>();
    private final StringBuilder svg = new StringBuilder();
    private double xMax;
    private double yMax;

    Chart(String title, String xLabel) {
        this.title = title;
        this.xLabel = xLabel;
    }

    /** A chart over the seconds of a report's traffic, with its scenario's events marked. */
    static Chart overTime(String title, Report report) {
        var chart = new Chart(title, "seconds of traffic");
        chart.xMax = report.at("duration_s").asDouble();
        for (JsonNode event : report.at("events")) {
            double at = event.path("at_s").asDouble();
            double length =
                    event.path("for_s").asDouble() + event.path("over_s").asDouble();
            String name = event.path(event.has("how") ? "how" : "kind").asText();
            if (at < chart.xMax) chart.marks.add(new Guide(name, at, Math.min(length, chart.xMax - at)));
        }
        return chart;
    }

    Chart line(String name, double[] xs, double[] ys) {
        lines.add(new Line(name, xs, ys));
        return this;
    }

    Chart series(String name, Report report, String series) {
        double[] ys = report.at("series." + series)
                .valueStream()
                .mapToDouble(Chart::value)
                .toArray();
        double step = series.endsWith("_by_minute")
                ? 60
                : report.at("series.interval_s").asDouble();
        double end = report.at("duration_s").asDouble();
        return line(
                name,
                IntStream.range(0, ys.length)
                        .mapToDouble(i -> Math.min(end, (i + 0.5) * step))
                        .toArray(),
                ys);
    }

    Chart level(String name, double y) {
        levels.add(new Guide(name, y, 0));
        return this;
    }

    static double value(JsonNode figure) {
        return figure.isNull() ? Double.POSITIVE_INFINITY : figure.asDouble();
    }

    String toSvg() {
        for (Line line : lines) {
            for (double x : line.xs) if (Double.isFinite(x)) xMax = Math.max(xMax, x);
            for (double y : line.ys) if (Double.isFinite(y)) yMax = Math.max(yMax, y);
        }
        for (Guide level : levels) yMax = Math.max(yMax, level.at);
        if (xMax == 0) xMax = 1;
        yMax = yMax == 0 ? 1 : step(yMax) * Math.ceil(yMax * 1.02 / step(yMax));

        svg.setLength(0);
        text(8, 18, "start", INK, "<tspan font-size='14' font-weight='600'>" + escape(title) + "</tspan>");
        drawMarks();
        drawAxes();
        for (Guide level : levels) {
            rule(LEFT, y(level.at), RIGHT, y(level.at), FAINT, "5 4");
            text(LEFT + 4, y(level.at) - 3, "start", FAINT, escape(level.name));
        }
        for (int i = 0; i < lines.size(); i++) draw(lines.get(i), COLOURS.get(i % COLOURS.size()));
        int height = drawLegend();
        return ("<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 %d %d' role='img' font-size='11'"
                        + " font-family='system-ui, sans-serif'><rect width='100%%' height='100%%' fill='#fff'/>\n%s</svg>\n")
                .formatted(WIDTH, height, svg);
    }

    static String escape(String text) {
        return text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
    }

    private void drawMarks() {
        for (int i = 0; i < marks.size(); i++) {
            Guide mark = marks.get(i);
            double left = x(mark.at);
            svg.append("<rect x='%s' y='%d' width='%s' height='%d' fill='#e69f00' opacity='.1'/>\n"
                    .formatted(px(left), TOP, px(x(mark.at + mark.length) - left), BOTTOM - TOP));
            int labelAt = TOP - 5 - 11 * (i % 2);
            rule(left, labelAt + 2, left, BOTTOM, "#b98a2f", "2 3");
            text(left, labelAt, "middle", "#8a6414", escape(mark.name));
        }
    }

    private void drawAxes() {
        for (int i = 0; i * step(yMax) <= yMax * 1.001; i++) {
            double value = i * step(yMax);
            rule(LEFT, y(value), RIGHT, y(value), i == 0 ? FAINT : "#e4e9ea", "none");
            text(
                    LEFT - 6,
                    y(value) + 4,
                    "end",
                    FAINT,
                    value >= 1e6 ? Report.number(value / 1e6) + "M" : Report.number(value));
        }
        for (int i = 0; i * step(xMax) <= xMax * 1.001; i++) {
            text(x(i * step(xMax)), BOTTOM + 15, "middle", FAINT, Report.number(i * step(xMax)));
        }
        text((LEFT + RIGHT) / 2.0, BOTTOM + 31, "middle", FAINT, escape(xLabel));
    }

    private void draw(Line line, String colour) {
        var path = new StringBuilder();
        boolean joined = false;
        for (int i = 0; i < line.xs.length; i++) {
            double x = x(Math.min(xMax, line.xs[i]));
            boolean finite = Double.isFinite(line.ys[i]);
            if (finite) {
                path.append(joined ? "L" : "M").append(px(x)).append(' ').append(px(y(line.ys[i])));
            } else {
                text(x, TOP + 4, "middle", colour, "×");
            }
            if (finite && line.xs.length <= FEW_POINTS) {
                svg.append("<circle cx='%s' cy='%s' r='2.5' fill='%s'/>".formatted(px(x), px(y(line.ys[i])), colour));
            }
            joined = finite;
        }
        svg.append("<path d='%s' fill='none' stroke='%s' stroke-width='1.7' stroke-linejoin='round'/>\n"
                .formatted(path, colour));
    }

    /** Returns the height of the whole picture. */
    private int drawLegend() {
        double x = LEFT;
        int y = LEGEND;
        for (int i = 0; i < lines.size(); i++) {
            double width = 30 + 6.2 * lines.get(i).name.length();
            if (x > LEFT && x + width > WIDTH) {
                x = LEFT;
                y += ROW;
            }
            svg.append("<rect x='%s' y='%d' width='12' height='4' rx='2' fill='%s'/>"
                    .formatted(px(x), y - 6, COLOURS.get(i % COLOURS.size())));
            text(x + 17, y, "start", INK, escape(lines.get(i).name));
            x += width;
        }
        return y + 10;
    }

    private void rule(double x1, double y1, double x2, double y2, String colour, String dashes) {
        svg.append("<path d='M%s %sL%s %s' stroke='%s' stroke-dasharray='%s'/>\n"
                .formatted(px(x1), px(y1), px(x2), px(y2), colour, dashes));
    }

    private void text(double x, double y, String anchor, String colour, String markup) {
        svg.append("<text x='%s' y='%s' text-anchor='%s' fill='%s'>%s</text>\n"
                .formatted(px(x), px(y), anchor, colour, markup));
    }

    private double x(double value) {
        return LEFT + (RIGHT - LEFT) * value / xMax;
    }

    private double y(double value) {
        return BOTTOM - (BOTTOM - TOP) * value / yMax;
    }

    /** The round distance between ticks that gives an axis at most six intervals. */
    private static double step(double max) {
        double unit = Math.pow(10, Math.floor(Math.log10(max / 6)));
        for (int factor : new int[] {1, 2, 5}) if (max / (factor * unit) <= 6) return factor * unit;
        return 10 * unit;
    }

    private static String px(double coordinate) {
        return String.format(Locale.ROOT, "%.1f", coordinate);
    }
}
