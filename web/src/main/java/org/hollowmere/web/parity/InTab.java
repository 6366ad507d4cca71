package org.hollowmere.web.parity;

import java.util.Map;
import java.util.concurrent.Callable;
import org.hollowmere.web.browser.Fields;
import org.hollowmere.web.browser.Inbox;

/** Answers the window's one request with the reports that its settings name, as JSON. */
public final class InTab {
    private InTab() {}

    public static void main(String[] arguments) {
        Inbox.serve(request -> {
            Map<String, Object> reports = Map.of(
                    "monitors",
                    reportOf("monitors", MonitorParity::run),
                    "collections",
                    reportOf("collections", CollectionsParity::run),
                    "streams",
                    reportOf("streams", StreamsParity::run),
                    "network",
                    reportOf("network", () -> new NetworkParity().run()),
                    "text",
                    reportOf("text", TextParity::run),
                    "tip",
                    reportOf("tip", () -> replay("tip")),
                    "replies",
                    reportOf("replies", () -> replay("replies")));
            Inbox.post(Fields.of(Map.of("id", request.number("id"), "status", 200, "json", reports)));
        });
    }

    private static String replay(String visit) throws Exception {
        return VisitParity.run(visit, Transcript.parse(Inbox.settings().text(visit)));
    }

    private static String reportOf(String part, Callable<String> run) {
        if (!Inbox.settings().flag(part)) return "";
        try {
            return run.call();
        } catch (Exception | Error e) {
            return "It threw " + e;
        }
    }
}
