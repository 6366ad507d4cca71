package org.hollowmere.daemon.console;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.InfoSnapshot;
import io.prometheus.metrics.model.snapshots.InfoSnapshot.InfoDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import org.hollowmere.core.netdb.membership.Reachability;
import org.hollowmere.core.router.RouterStatus;
import org.hollowmere.daemon.config.Version;
import org.hollowmere.daemon.health.HostHealth;
import org.hollowmere.daemon.traffic.MonthlyCap;
import org.hollowmere.daemon.traffic.Totals;
import org.hollowmere.daemon.traffic.Traffic;
import org.hollowmere.newsroom.host.NewsroomStatus;
import org.hollowmere.node.bridge.BridgeStatus;

/** A sample in Prometheus's text format. Only the version has a label, so no series can follow one peer or destination. */
final class Metrics {
    static final String CONTENT_TYPE = PrometheusTextFormatWriter.CONTENT_TYPE;
    private static final String PREFIX = "hollowmere_";

    private Metrics() {}

    static byte[] render(Sample sample, Optional<NewsroomStatus> newsroom, long now) throws IOException {
        RouterStatus status = sample.status();
        long unready = status.destinations().stream().filter(it -> !it.ready()).count();
        var metrics = new ArrayList<>(List.of(
                flag(
                        "ready",
                        "Whether the clock is synchronised and enough relays are known to build tunnels.",
                        status.ready()),
                flag(
                        "reachable",
                        "Whether other routers can open links to this one.",
                        status.reachability() == Reachability.REACHABLE),
                flag("floodfill", "Whether this router is a floodfill.", status.floodfill()),
                flag("clock_synchronised", "Whether enough peers agree on the time.", status.clockSynchronised()),
                gauge(
                        "clock_error_seconds",
                        "How far this machine's clock is ahead of the network time.",
                        status.wallClockErrorMillis() / 1e3),
                gauge("known_relays", "Known relays that tunnels can be built through.", status.knownRelays()),
                gauge("known_floodfills", "Known floodfills.", status.knownFloodfills()),
                gauge("links", "Open links to other routers.", status.links()),
                gauge(
                        "uplink_kbit",
                        "Uplink capacity seen so far, capped by --up-kbit and --monthly-cap.",
                        status.uplinkKbit()),
                gauge("relayed_tunnels", "Tunnels relayed for other routers.", status.relayedTunnels()),
                gauge("reserved_ratio", "Fraction of relay capacity that is reserved.", status.reservedShare()),
                gauge("stored_records", "Lease records stored as a floodfill.", status.storedRecords()),
                gauge(
                        "destinations",
                        "Destinations open on this router.",
                        status.destinations().size()),
                gauge("destinations_not_ready", "Destinations that lack tunnels or cannot be found.", (double) unready),
                gauge(
                        "mailboxes_offline",
                        "Mailboxes that are damaged or lack tunnels.",
                        sample.hosted().mailboxesOffline()),
                gauge(
                        "mailbox_warnings",
                        "Number of warnings about mailboxes in `hollowmere status`.",
                        sample.hosted().mailboxWarnings()),
                gauge(
                        "sample_age_seconds",
                        "Age of these metrics. It is under 6 unless the event loop has stalled.",
                        (now - sample.at()) / 1e3)));
        metrics.add(version());
        metrics.addAll(ofTraffic(sample.traffic()));
        sample.hosted().hosts().forEach(each -> metrics.addAll(ofHost(each)));
        newsroom.map(Metrics::ofNewsroom).ifPresent(metrics::addAll);
        sample.counters()
                .forEach((name, value) -> metrics.add(
                        counter(name, "Total since the router started: " + name.replace('_', ' ') + ".", value)));
        return write(metrics);
    }

    static byte[] render(BridgeStatus bridge) throws IOException {
        var metrics = new ArrayList<>(List.of(
                version(),
                flag("bridge_in_trouble", "Whether this bridge fails or endangers its users.", bridge.inTrouble()),
                gauge(
                        "bridge_warnings",
                        "Number of warnings in `hollowmere bridge status`.",
                        bridge.warnings().size()),
                gauge("bridge_sessions", "Users who are connected.", bridge.sessions()),
                gauge("bridge_max_sessions", "Users who may be connected at once.", bridge.maxSessions())));
        bridge.counters().forEach((counter, value) -> {
            String name = counter.name().toLowerCase(Locale.ROOT);
            metrics.add(counter(
                    "bridge_" + name, "Total since the bridge started: " + name.replace('_', ' ') + ".", value));
        });
        return write(metrics);
    }

    private static byte[] write(List<MetricSnapshot> metrics) throws IOException {
        var text = new ByteArrayOutputStream();
        PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(metrics));
        return text.toByteArray();
    }

    private static MetricSnapshot version() {
        return InfoSnapshot.builder()
                .name(PREFIX + "build")
                .help("The program's version.")
                .dataPoint(new InfoDataPointSnapshot(Labels.of("version", Version.TEXT)))
                .build();
    }

    private static List<MetricSnapshot> ofTraffic(Traffic traffic) {
        Totals totals = traffic.totals();
        var metrics = new ArrayList<>(List.of(
                counter("traffic_sent_bytes", "Bytes sent. A relay keeps the count across restarts.", totals.sent()),
                counter(
                        "traffic_received_bytes",
                        "Bytes received. A relay keeps the count across restarts.",
                        totals.received()),
                gauge("month_sent_bytes", "Bytes sent this month.", (double) totals.monthSent()),
                gauge("month_received_bytes", "Bytes received this month.", (double) totals.monthReceived())));
        MonthlyCap cap = traffic.cap();
        if (cap != null) {
            metrics.add(gauge(
                    "monthly_cap_bytes", "The cap on this month's bytes, in both directions.", (double) cap.bytes()));
            metrics.add(gauge("allowed_kbit", "The sending rate that the cap allows now.", traffic.allowedKbit()));
        }
        return metrics;
    }

    private static List<MetricSnapshot> ofHost(HostHealth host) {
        String kind = host.kind().word();
        return List.of(
                flag(kind + "_host_in_trouble", "Whether this host should confirm mail, and cannot.", host.inTrouble()),
                gauge(kind + "_full_ratio", "Fraction of the host's disk quota in use.", host.percentFull() / 100.0),
                gauge(
                        kind + "_warnings",
                        "Number of the host's warnings in `hollowmere status`.",
                        host.warnings().size()));
    }

    /** None of these counts stored items, since a monitoring system would then record when each tip came. */
    private static List<MetricSnapshot> ofNewsroom(NewsroomStatus host) {
        return List.of(
                flag(
                        "newsroom_caught_up",
                        "Whether this host has copied every item from the other hosts.",
                        host.caughtUp()),
                gauge(
                        "newsroom_roster_days_left",
                        "Days until the roster expires and sources can no longer write.",
                        host.rosterDaysLeft()),
                flag(
                        "newsroom_unseen_mail_expiring",
                        "Whether mail that no desk has fetched in full is within a week of its date, or past it.",
                        host.isUnseenMailExpiring()));
    }

    private static MetricSnapshot flag(String name, String help, boolean value) {
        return gauge(name, help, value ? 1 : 0);
    }

    private static MetricSnapshot gauge(String name, String help, double value) {
        var point = GaugeDataPointSnapshot.builder().value(value).build();
        return GaugeSnapshot.builder()
                .name(PREFIX + name)
                .help(help)
                .dataPoint(point)
                .build();
    }

    private static MetricSnapshot counter(String name, String help, long value) {
        var point = CounterDataPointSnapshot.builder().value((double) value).build();
        return CounterSnapshot.builder()
                .name(PREFIX + name)
                .help(help)
                .dataPoint(point)
                .build();
    }
}
