package org.hollowmere.daemon.cli;

import java.io.IOException;
import org.hollowmere.client.Client;
import org.hollowmere.client.Fields;
import org.hollowmere.daemon.traffic.DataSize;
import org.hollowmere.node.store.DataDirectory;
import org.hollowmere.text.Problem;
import picocli.CommandLine.Command;

@Command(
        name = "status",
        description = {
            "Show how the router is doing.",
            "It exits with 1 if no router answers, and with 3 if a host on it cannot take mail."
        })
final class StatusCommand extends ClientCommand {
    private static final int HOST_IN_TROUBLE = 3;

    private boolean inTrouble;

    @Override
    int exitStatus() {
        return inTrouble ? HOST_IN_TROUBLE : 0;
    }

    @Override
    public Integer call() throws Problem {
        DataDirectory directory = data.directory();
        return directory.isOnlyABridges() ? BridgeCommand.showStatus(directory.root(), output) : super.call();
    }

    @Override
    void talkTo(Client router) throws IOException, Problem {
        Fields status = router.status();
        Fields tunnels = status.object("tunnels");
        Fields counters = status.object("counters");
        var text = new StringBuilder("""
                Router        %s%s, %s
                Network       %d relays and %d floodfills known, %d links open
                Relaying      %d tunnels (%d builds accepted, %d refused)
                Destinations  %d, with %d inbound and %d outbound tunnels""".formatted(
                        status.flag("ready") ? "ready" : "not ready",
                        status.flag("floodfill") ? ", floodfill" : "",
                        status.flag("listed")
                                ? reachability(status.text("reachability"))
                                : "not listed (it sends and hosts, but does not relay)",
                        status.number("known_relays"),
                        status.number("known_floodfills"),
                        status.number("links"),
                        tunnels.number("relayed"),
                        counters.number("builds_accepted"),
                        counters.number("builds_refused"),
                        status.objects("destinations").size(),
                        tunnels.number("inbound"),
                        tunnels.number("outbound")));
        text.append("\nTraffic       ").append(traffic(status.object("traffic"), status.flag("listed")));
        text.append("\nVersion       ").append(status.text("version"));
        if (status.all().containsKey("network_file")) {
            Fields file = status.object("network_file");
            text.append(
                    "\nNetwork file  edition %s, good until %s".formatted(file.text("edition"), file.text("expires")));
        }
        inTrouble = Boolean.TRUE.equals(status.all().get("host_in_trouble"));
        if (status.all().containsKey("mail_host"))
            text.append("\nMail host     ").append(host(status.text("mail_host")));
        if (status.all().containsKey("newsroom_host"))
            text.append("\nHost of tips  ").append(host(status.text("newsroom_host")));
        if (status.all().containsKey("sleep")) {
            text.append("\nSleep         ")
                    .append(
                            status.text("sleep").equals("asleep")
                                    ? "asleep until its next call, or `hollowmere wake`"
                                    : "awake for a call");
        }
        status.texts("mailboxes")
                .forEach(name -> text.append("\nMailbox       ").append(name));
        status.texts("warnings").forEach(warning -> text.append("\n\n").append(warning));
        output.show(status.all(), text.toString());
    }

    private static String host(String state) {
        return state.equals("ousted") ? "without a seat" : state.replace('_', ' ');
    }

    private static String traffic(Fields traffic, boolean listed) {
        String all = DataSize.text(traffic.number("sent") + traffic.number("received"));
        if (!listed) return all + " sent and received since it started";
        String cap =
                traffic.all().containsKey("monthly_cap") ? " of " + DataSize.text(traffic.number("monthly_cap")) : "";
        long month = traffic.number("month_sent") + traffic.number("month_received");
        return "%s%s sent and received since %s, and %s in all"
                .formatted(DataSize.text(month), cap, traffic.text("month_began"), all);
    }

    private static String reachability(String code) {
        return switch (code) {
            case "reachable" -> "reachable by others";
            case "behind_nat" -> "behind NAT (so it does not relay)";
            default -> "testing whether others can reach it";
        };
    }
}
