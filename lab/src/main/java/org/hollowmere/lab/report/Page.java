package org.hollowmere.lab.report;

import static org.hollowmere.lab.report.Chart.escape;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** {@code report.html}: one page that needs no other file and no script. */
final class Page {
    private final Report report;
    private final StringBuilder html = new StringBuilder();

    private Page(Report report) {
        this.report = report;
    }

    static String of(Report report) throws IOException {
        var page = new Page(report);
        page.heading();
        page.promises();
        page.charts();
        page.tables();
        return page.html.append("</main></html>\n").toString();
    }

    private void heading() throws IOException {
        html.append("<!doctype html><html lang=en><meta charset=utf-8>")
                .append("<meta name=viewport content='width=device-width, initial-scale=1'>");
        tag("title", report.title());
        try (InputStream style = Objects.requireNonNull(Page.class.getResourceAsStream("report.css"))) {
            html.append("<style>").append(new String(style.readAllBytes(), StandardCharsets.UTF_8));
        }
        html.append("</style><main>");
        tag("h1", report.fill("Hollowmere: {scenario}"));
        String how = report.at("mode").asText().equals("bench") ? "Real processes" : "Simulated";
        String crypto = report.at("stand_in_crypto").asBoolean() ? "stand-in" : "real";
        tag("p", report.fill("{why}"));
        tag(
                "p class=quiet",
                report.fill(how + ": {routers} routers, {destinations} destinations, {duration_s} s of traffic, seed"
                        + " {seed}, " + crypto + " cryptography."));
        html.append("<div class=tiles>");
        tile("", "p99 wait", "{wait_ms.all.p99} ms", "{over_floor.all.p99} × the floor");
        tile(
                "",
                "first contacts' p99",
                "{wait_ms.first_contact.p99} ms",
                "{over_floor.first_contact.p99} × their floor");
        tile("", "worst minute's p99", "{wait_ms.worst_minute_p99} ms", "{over_floor.worst_minute_p99} × the floor");
        tile("", "failed", "{messages.failed}", "of {messages.sent}; {messages.excused_share%} excused");
        tile(
                "",
                "packets per router",
                "{cost.packets_per_router_s} / s",
                "{cost.wire_bytes_per_confirmed_byte} wire bytes per byte");
        html.append("</div>");
    }

    private void promises() {
        tag("h2", report.violations() == 0 ? "No promise was broken" : "Promises were broken");
        html.append("<div class=tiles>");
        for (var promise : report.at("violations").properties()) {
            String name = promise.getKey();
            String examined = "{checked." + name + "} cases examined";
            if (promise.getValue().asLong() > 0) tile("broken", name, "{violations." + name + "} broken", examined);
            else if (report.at("checked." + name).asLong() > 0) tile("kept", name, "kept", examined);
            else tile("", name, "not exercised", examined);
        }
        html.append("</div>");
        tag("p", "Excused cases: " + report.excused());
        for (JsonNode story : report.at("stories")) tag("p class=story", new Report(story).fill("{promise}: {story}"));
    }

    private void charts() {
        var charts = new ArrayList<Chart>();
        charts.add(chart("Waits, ms (× is for ever)", "p99", "wait_p99_ms", "p50", "wait_p50_ms")
                .level("floor p99", report.at("floor_ms.all.p99").asDouble())
                .level("floor p50", report.at("floor_ms.all.p50").asDouble()));
        charts.add(chart("Messages a second", "confirmed", "confirmed_per_s", "excused", "excused_per_s"));
        charts.add(chart(
                "Tunnel builds a second",
                "tried",
                "build_attempts_per_s",
                "tunnels lost",
                "tunnels_lost_per_s",
                "built",
                "builds_built_per_s"));
        charts.add(chart(
                "Failed builds a second",
                "refused",
                "builds_refused_per_s",
                "timed out",
                "builds_timed_out_per_s",
                "next hop unreachable",
                "builds_unreachable_per_s"));
        charts.add(chart(
                "Lookups a second",
                "answered",
                "lookups_per_s",
                "naming only dead tunnels",
                "lookups_all_tunnels_dead_per_s",
                "requests at floodfills",
                "lookup_requests_per_s"));
        charts.add(chart("Failures a second, not excused", "failed", "failed_per_s"));
        charts.add(chart("Routers up", "running and not paused", "routers_up"));
        charts.add(chart("Packets a second, whole network", "sent", "packets_per_s"));
        if (report.has("series.pss_mb_median_by_minute")) {
            charts.add(chart("CPU per router, ms a second", "mean", "cpu_ms_per_router_s_by_minute"));
            charts.add(chart("Memory per router, MB of PSS", "median", "pss_mb_median_by_minute"));
        }
        tag("h2", "Over time");
        html.append("<div class=panels>");
        for (Chart chart : charts) html.append("<figure>").append(chart.toSvg()).append("</figure>");
        html.append("</div>");
    }

    private Chart chart(String title, String... namesAndSeries) {
        Chart chart = Chart.overTime(title, report);
        for (int i = 0; i < namesAndSeries.length; i += 2) {
            chart.series(namesAndSeries[i], report, namesAndSeries[i + 1]);
        }
        return chart;
    }

    private void tables() {
        tag("h2", "The slowest 1% of waits");
        html.append("<div class=panels>");
        comparison("share with this property", "slowest_percent.traits", "%");
        comparison("mean time, ms", "slowest_percent.mean_ms", "");
        html.append("</div>");
        tag("h2", "What it costs");
        html.append("<table>");
        List<List<String>> costs = Summary.costByPurpose(report);
        for (int i = 0; i < costs.size(); i++) row(i == 0 ? "th" : "td", costs.get(i));
        html.append("</table>");
        tag("h2", "All figures");
        html.append("<table class=prose>");
        for (Summary.Line line : Summary.lines(report)) row("td", List.of(line.label(), line.text()));
        row("td", List.of("replay", report.fill("{replay}")));
        html.append("</table>");
    }

    private void comparison(String heading, String path, String unit) {
        html.append("<table>");
        row("th", List.of(heading, "slowest", "all"));
        for (var entry : report.at(path).properties()) {
            var figures = new Report(entry.getValue());
            String slowest = figures.fill("{among_slowest" + unit + "}");
            row("td", List.of(entry.getKey().replace('_', ' '), slowest, figures.fill("{among_all" + unit + "}")));
        }
        html.append("</table>");
    }

    private void tile(String mood, String label, String figure, String note) {
        html.append("<div class='tile ").append(mood).append("'>");
        tag("span", label);
        tag("b", report.fill(figure));
        tag("span", report.fill(note));
        html.append("</div>");
    }

    private void row(String cell, List<String> texts) {
        html.append("<tr>");
        for (String text : texts) tag(cell, text);
        html.append("</tr>");
    }

    private void tag(String opening, String text) {
        html.append("<%s>%s</%s>\n".formatted(opening, escape(text), opening.replaceFirst(" .*", "")));
    }
}
