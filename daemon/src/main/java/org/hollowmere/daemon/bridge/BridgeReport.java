package org.hollowmere.daemon.bridge;

import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import org.hollowmere.client.Fields;
import org.hollowmere.client.Json;
import org.hollowmere.daemon.config.Version;
import org.hollowmere.node.bridge.BridgeStatus;

/** A bridge's status as {@code bridge status} shows it. docs/guides/run-a-bridge.md lists the fields. */
public record BridgeReport(Fields fields) {
    public static BridgeReport of(BridgeStatus status) {
        Map<String, Object> counters = new LinkedHashMap<>();
        status.counters()
                .forEach((counter, count) -> counters.put(counter.name().toLowerCase(Locale.ROOT), count));
        Map<String, Object> all = Json.object("ok", true, "in_trouble", status.inTrouble(), "version", Version.TEXT);
        all.putAll(Json.object("sessions", (long) status.sessions(), "max_sessions", (long) status.maxSessions()));
        all.put("counters", counters);
        all.put(
                "warnings",
                status.warnings().stream().map(BridgeStatus.Warning::text).toList());
        return new BridgeReport(new Fields(all));
    }

    public boolean inTrouble() {
        return fields.flag("in_trouble");
    }

    /** For people. */
    public String text() {
        Fields counters = fields.object("counters");
        var text = new StringBuilder("""
                Bridge        %s
                Users         %d now, of at most %d; %d since it started
                Refused       %d when full, %d over one address's limit, %d in a flood, %d for lack of a port, %d without the card
                Packets       %d to relays, %d to users
                Dropped       %d over one user's limit, %d over --limit-kbit
                Version       %s""".formatted(
                        state(counters),
                        fields.number("sessions"),
                        fields.number("max_sessions"),
                        counters.number("sessions_opened"),
                        counters.number("refused_full"),
                        counters.number("refused_address_limit"),
                        counters.number("refused_hello_rate"),
                        counters.number("refused_no_port"),
                        counters.number("refused_strangers"),
                        counters.number("packets_to_relays"),
                        counters.number("packets_to_users"),
                        counters.number("dropped_user_limit"),
                        counters.number("dropped_bridge_limit"),
                        fields.text("version")));
        fields.texts("warnings").forEach(warning -> text.append("\n\n").append(warning));
        return text.toString();
    }

    /** A bridge cannot try its site or the network by itself, so only a user's packets show that it works. */
    private String state(Fields counters) {
        if (inTrouble()) return "in trouble";
        return counters.number("packets_to_users") > 0
                ? "working"
                : "listening, but no user has reached a relay through it yet";
    }
}
