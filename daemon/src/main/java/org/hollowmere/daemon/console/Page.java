package org.hollowmere.daemon.console;

import static java.util.stream.Collectors.joining;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.hollowmere.core.router.RouterStatus;
import org.hollowmere.daemon.config.Settings;
import org.hollowmere.daemon.config.Version;
import org.hollowmere.daemon.console.Chart.Line;
import org.hollowmere.daemon.console.Finding.Level;
import org.hollowmere.daemon.traffic.DataSize;
import org.hollowmere.daemon.traffic.MonthlyCap;
import org.hollowmere.daemon.traffic.Traffic;

/** The console's one page. It has no script and no form, and holds no text that came from outside the program. */
record Page(boolean testnet, long startedAt) {
    private static final double KBIT_PER_BYTE = 8 / 1000.0;
    private static final int PER_MINUTE = 60;
    private static final List<Chart> CHARTS = List.of(
            new Chart(
                    "Traffic",
                    "kbit/s",
                    KBIT_PER_BYTE,
                    List.of(new Line("received", "blue", "bytes_received"), new Line("sent", "green", "bytes_sent"))),
            new Chart(
                    "Its own tunnel builds",
                    "a minute",
                    PER_MINUTE,
                    List.of(
                            new Line("no answer", "red", "own_builds_timed_out", "own_builds_unreachable"),
                            new Line("refused", "amber", "own_builds_refused"),
                            new Line("built", "green", "own_builds_built"))),
            new Chart(
                    "Builds requested by other routers",
                    "a minute",
                    PER_MINUTE,
                    List.of(
                            new Line("refused", "amber", "builds_refused"),
                            new Line("accepted", "green", "builds_accepted"))),
            new Chart(
                    "Reasons for refusals",
                    "a minute",
                    PER_MINUTE,
                    List.of(
                            new Line("CPU or memory", "red", "builds_refused_cpu", "builds_refused_memory"),
                            new Line("bandwidth", "amber", "builds_refused_bandwidth"),
                            new Line(
                                    "requester's quota",
                                    "blue",
                                    "builds_refused_quota",
                                    "builds_refused_unread",
                                    "builds_refused_stale"))));

    Page(Settings settings, long startedAt) {
        this(settings.testnet(), startedAt);
    }

    String render(SampleHistory history, long now) {
        List<Finding> findings = Finding.all(history, now);
        Level worst = findings.stream()
                .map(Finding::level)
                .max(Comparator.naturalOrder())
                .orElseThrow();
        RouterStatus status = history.latest().status();
        String verdict = switch (worst) {
            case GOOD, NOTE -> status.ready() ? "Your router is healthy" : "Your router is starting";
            case WARNING -> "Your router works, but needs attention";
            case TROUBLE -> "Your router has a problem";
        };
        return """
                <!doctype html>
                <html lang="en"><head><meta charset="utf-8"><meta http-equiv="refresh" content="%d">
                <meta name="viewport" content="width=device-width, initial-scale=1">
                <title>Hollowmere</title><link rel="stylesheet" href="/console.css"><link rel="icon" href="data:,"></head>
                <body><header><p>Hollowmere %s &middot; %s &middot; up for %s</p><h1 class="%s">%s</h1></header>
                <main><ul class="findings">%s</ul>
                <dl>%s</dl>
                <section class="charts">%s</section>
                <h2>Destinations</h2>%s</main>
                <footer>This page shows no addresses, names or paths, and loads nothing from elsewhere.
                The same figures are at <a href="/metrics">/metrics</a>.</footer></body></html>
                """.formatted(
                SampleHistory.INTERVAL_MILLIS / 1000,
                html(Version.TEXT),
                testnet ? "a test network, which gives no anonymity" : status.floodfill() ? "floodfill" : "router",
                duration(now - startedAt),
                style(worst == Level.NOTE && status.ready() ? Level.GOOD : worst),
                verdict,
                findings.stream().map(Page::finding).collect(joining("\n")),
                figures(history),
                CHARTS.stream().map(chart -> chart.draw(history)).collect(joining()),
                destinations(status.destinations()));
    }

    static String duration(long millis) {
        long seconds = millis / 1000;
        if (seconds < 120) return seconds + " s";
        if (seconds < 7200) return seconds / 60 + " min";
        return seconds < 172_800 ? seconds / 3600 + " hours" : seconds / 86_400 + " days";
    }

    private static String finding(Finding finding) {
        return "<li class='%s'><strong>%s</strong><p>%s</p></li>"
                .formatted(style(finding.level()), html(finding.title()), html(finding.advice()));
    }

    private String figures(SampleHistory history) {
        RouterStatus status = history.latest().status();
        int last = history.samples().size() - 1;
        double sending = last == 0 ? 0 : history.rate(last, List.of("bytes_sent")) * KBIT_PER_BYTE;
        return figure("tunnels relayed", grouped(status.relayedTunnels()))
                + figure("of relay capacity reserved", Math.round(100 * status.reservedShare()) + "%")
                + figure(
                        "kbit/s sent, of at least " + grouped(status.uplinkKbit()) + " available",
                        grouped(Math.round(sending)))
                + totals(history.latest().traffic(), status.listed());
    }

    private static String totals(Traffic traffic, boolean listed) {
        String all = DataSize.text(traffic.totals().all());
        if (!listed) return figure("sent and received since it started", all);
        MonthlyCap cap = traffic.cap();
        return figure(
                "%ssent and received since %s, and %s in all"
                        .formatted(
                                cap == null ? "" : "of " + DataSize.text(cap.bytes()) + " ", traffic.monthBegan(), all),
                DataSize.text(traffic.totals().month()));
    }

    private static String figure(String meaning, String value) {
        return "<div><dt>%s</dt><dd>%s</dd></div>".formatted(meaning, value);
    }

    private static String destinations(List<RouterStatus.OfDestination> destinations) {
        if (destinations.isEmpty()) return "<p class='aside'>None. A router that only relays needs none.</p>";
        var rows = new StringBuilder();
        for (int i = 0; i < destinations.size(); i++) {
            RouterStatus.OfDestination it = destinations.get(i);
            boolean hasTunnels = it.inboundTunnels() > 0 && it.outboundTunnels() > 0;
            rows.append("<tr><td>%d</td><td class='%s'>%s</td><td>%d</td><td>%d</td></tr>"
                    .formatted(
                            i + 1,
                            style(it.ready() ? Level.GOOD : Level.WARNING),
                            it.ready() ? "Ready" : hasTunnels ? "Publishing its address" : "Building tunnels",
                            it.inboundTunnels(),
                            it.outboundTunnels()));
        }
        return """
                <table><tr><th>Oldest first</th><th>State</th><th>Tunnels in</th><th>Tunnels out</th></tr>%s</table>
                """.formatted(rows);
    }

    private static String grouped(long number) {
        return String.format(Locale.ROOT, "%,d", number);
    }

    private static String style(Level level) {
        return level.name().toLowerCase(Locale.ROOT);
    }

    private static String html(String text) {
        return text.replace("&", "&amp;").replace("<", "&lt;").replaceAll("`([^`]*)`", "<code>$1</code>");
    }
}
