package org.hollowmere.daemon.console;

import com.samskivert.mustache.Mustache;
import com.samskivert.mustache.Template;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;
import org.hollowmere.core.router.RouterStatus;
import org.hollowmere.daemon.config.Settings;
import org.hollowmere.daemon.config.Version;
import org.hollowmere.daemon.console.Chart.Line;
import org.hollowmere.daemon.console.Finding.Level;
import org.hollowmere.daemon.traffic.DataSize;
import org.hollowmere.daemon.traffic.MonthlyCap;
import org.hollowmere.daemon.traffic.Traffic;
import org.hollowmere.newsroom.web.Templates;

/** The console's one page. It has no script and no form, and holds no text that came from outside the program. */
record Page(boolean testnet, long startedAt) {
    private static final Template TEMPLATE =
            Mustache.compiler().compile(Templates.resource("/org/hollowmere/daemon/console/console.mustache"));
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
        var values = new HashMap<String, Object>();
        values.put("refreshSeconds", SampleHistory.INTERVAL_MILLIS / 1000);
        values.put("version", Version.TEXT);
        values.put(
                "role",
                testnet ? "a test network, which gives no anonymity" : status.floodfill() ? "floodfill" : "router");
        values.put("uptime", duration(now - startedAt));
        values.put("level", style(worst == Level.NOTE && status.ready() ? Level.GOOD : worst));
        values.put("verdict", verdict);
        values.put("findings", findings.stream().map(Page::finding).toList());
        values.put("figures", figures(history));
        values.put("charts", CHARTS.stream().map(chart -> chart.draw(history)).toList());
        values.put(
                "destinations",
                status.destinations().stream().map(Page::destination).toList());
        return TEMPLATE.execute(values);
    }

    static String duration(long millis) {
        long seconds = millis / 1000;
        if (seconds < 120) return seconds + " s";
        if (seconds < 7200) return seconds / 60 + " min";
        return seconds < 172_800 ? seconds / 3600 + " hours" : seconds / 86_400 + " days";
    }

    /** Its advice has commands between backticks. */
    private static Map<String, Object> finding(Finding finding) {
        String[] spans = finding.advice().split("`", -1);
        List<Map<String, Object>> advice = IntStream.range(0, spans.length)
                .mapToObj(i -> Map.<String, Object>of("text", spans[i], "isCode", i % 2 == 1))
                .toList();
        return Map.of("level", style(finding.level()), "title", finding.title(), "advice", advice);
    }

    private List<Map<String, String>> figures(SampleHistory history) {
        RouterStatus status = history.latest().status();
        int last = history.samples().size() - 1;
        double sending = last == 0 ? 0 : history.rate(last, List.of("bytes_sent")) * KBIT_PER_BYTE;
        return List.of(
                figure("tunnels relayed", grouped(status.relayedTunnels())),
                figure("of relay capacity reserved", Math.round(100 * status.reservedShare()) + "%"),
                figure(
                        "kbit/s sent, of at least " + grouped(status.uplinkKbit()) + " available",
                        grouped(Math.round(sending))),
                totals(history.latest().traffic(), status.listed()));
    }

    private static Map<String, String> totals(Traffic traffic, boolean listed) {
        String all = DataSize.text(traffic.totals().all());
        if (!listed) return figure("sent and received since it started", all);
        MonthlyCap cap = traffic.cap();
        return figure(
                "%ssent and received since %s, and %s in all"
                        .formatted(
                                cap == null ? "" : "of " + DataSize.text(cap.bytes()) + " ", traffic.monthBegan(), all),
                DataSize.text(traffic.totals().month()));
    }

    private static Map<String, String> figure(String meaning, String value) {
        return Map.of("meaning", meaning, "value", value);
    }

    private static Map<String, Object> destination(RouterStatus.OfDestination it) {
        boolean hasTunnels = it.inboundTunnels() > 0 && it.outboundTunnels() > 0;
        return Map.of(
                "level", style(it.ready() ? Level.GOOD : Level.WARNING),
                "state", it.ready() ? "Ready" : hasTunnels ? "Publishing its address" : "Building tunnels",
                "inbound", it.inboundTunnels(),
                "outbound", it.outboundTunnels());
    }

    private static String grouped(long number) {
        return String.format(Locale.ROOT, "%,d", number);
    }

    private static String style(Level level) {
        return level.name().toLowerCase(Locale.ROOT);
    }
}
