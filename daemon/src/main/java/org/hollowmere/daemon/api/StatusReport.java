package org.hollowmere.daemon.api;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.hollowmere.client.Json;
import org.hollowmere.core.netdb.membership.Awaited;
import org.hollowmere.core.networkfile.NetworkFile;
import org.hollowmere.core.router.RouterStatus;
import org.hollowmere.core.router.Sleep;
import org.hollowmere.core.stream.Bottleneck;
import org.hollowmere.daemon.config.Version;
import org.hollowmere.daemon.health.HostHealth;
import org.hollowmere.daemon.traffic.MonthlyCap;
import org.hollowmere.daemon.traffic.Totals;
import org.hollowmere.daemon.traffic.Traffic;
import org.hollowmere.mail.Mailboxes;
import org.hollowmere.node.RouterLoop;
import org.hollowmere.node.network.KnownNetwork;

/** The reply to {@code status}. It names no address and no path. */
final class StatusReport {
    private StatusReport() {}

    static Map<String, Object> of(Services services) {
        RouterLoop loop = services.loop();
        Mailboxes mailboxes = services.mailboxes();
        RouterStatus status = loop.router().status();
        List<RouterStatus.OfDestination> destinations = status.destinations();
        var counters = new TreeMap<>(status.counters());
        counters.putAll(loop.counters());
        var warnings = new ArrayList<>(ErrorHints.on(status, loop));
        warnings.addAll(mailboxes.warnings());
        List<HostHealth> hosts = services.hosts().get();
        hosts.forEach(host -> warnings.addAll(host.warnings()));

        Traffic traffic = services.traffic().read();
        traffic.warning().ifPresent(warnings::add);
        Map<String, Object> report = Json.object("ready", status.ready(), "version", Version.TEXT);
        NetworkFile file = loop.router().networkFile().file();
        if (file != null) {
            report.put("network_file", describe(file));
            warnings.addAll(KnownNetwork.notices(
                    file,
                    Version.TEXT,
                    status.clockSynchronised() ? loop.router().networkTime() : 0));
        }
        Awaited awaited = status.awaited();
        if (awaited != null) report.put("waiting_for", awaited.name().toLowerCase(Locale.ROOT));
        Sleep sleep = loop.router().sleep();
        if (sleep.isEnabled()) report.put("sleep", sleep.isAsleep() ? "asleep" : "awake");
        report.put("testnet", services.testnet());
        report.put("listed", status.listed());
        report.put("reachability", status.reachability().name().toLowerCase(Locale.ROOT));
        report.put("floodfill", status.floodfill());
        report.put(
                "clock",
                Json.object(
                        "synchronised",
                        status.clockSynchronised(),
                        "wall_clock_wrong",
                        ErrorHints.isWallClockWrong(status),
                        "wall_clock_error_ms",
                        status.wallClockErrorMillis()));
        report.put("known_relays", status.knownRelays());
        report.put("known_floodfills", status.knownFloodfills());
        report.put("links", status.links());
        report.put("tunnels", tunnels(status));
        report.put("uplink_kbit", status.uplinkKbit());
        report.put("reserved_share", status.reservedShare());
        report.put("traffic", traffic(traffic));
        report.put("stored_records", status.storedRecords());
        report.put(
                "destinations",
                destinations.stream().map(StatusReport::destination).toList());
        report.put("mailboxes", mailboxes.names());
        hosts.forEach(host ->
                report.put(host.kind().word() + "_host", host.state().name().toLowerCase(Locale.ROOT)));
        report.put("host_in_trouble", hosts.stream().anyMatch(HostHealth::inTrouble));
        report.put("warnings", warnings);
        report.put("counters", counters);
        return report;
    }

    static Map<String, Object> describe(NetworkFile file) {
        return Json.object(
                "network", file.fingerprint(),
                "edition", file.edition().toString(),
                "expires", file.expiryDate().toString(),
                "newest_version", file.listing().newestVersion());
    }

    private static Map<String, Object> traffic(Traffic traffic) {
        Totals totals = traffic.totals();
        Map<String, Object> report = Json.object("sent", totals.sent(), "received", totals.received());
        report.put("month_began", traffic.monthBegan().toString());
        report.put("month_sent", totals.monthSent());
        report.put("month_received", totals.monthReceived());
        MonthlyCap cap = traffic.cap();
        if (cap != null) report.putAll(Json.object("monthly_cap", cap.bytes(), "allowed_kbit", traffic.allowedKbit()));
        return report;
    }

    private static Map<String, Object> tunnels(RouterStatus status) {
        int inbound = 0;
        int outbound = 0;
        for (RouterStatus.OfDestination destination : status.destinations()) {
            inbound += destination.inboundTunnels();
            outbound += destination.outboundTunnels();
        }
        return Json.object("inbound", inbound, "outbound", outbound, "relayed", status.relayedTunnels());
    }

    private static Map<String, Object> destination(RouterStatus.OfDestination it) {
        Map<String, Object> report = Json.object(
                "ready",
                it.ready(),
                "inbound",
                it.inboundTunnels(),
                "outbound",
                it.outboundTunnels(),
                "streams",
                it.streams(),
                "duplicated",
                it.duplicated(),
                "waiting",
                it.waiting());
        if (!it.foreignSlots().isEmpty())
            report.put("foreign_slots", it.foreignSlots().numbers());
        Bottleneck bottleneck = it.heldBackBy();
        if (bottleneck != null) report.put("held_back_by", bottleneck.code());
        return report;
    }
}
