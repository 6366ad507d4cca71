package org.hollowmere.lab.bench;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import org.hollowmere.lab.history.HistoryWriter;
import org.hollowmere.lab.history.Kind.HostFault;
import org.hollowmere.text.Problem;

/** Faults of whole machines. They are recorded like the scenario's own, and excuse messages by the same rule. */
final class OutsideFaults {
    private static final String FORM = "A line is \"power_loss HOST AT\", \"pause HOST FROM UNTIL\" or"
            + " \"isolate HOST FROM UNTIL\", with a host's index, name or region, and Unix seconds.";

    private OutsideFaults() {}

    static void record(List<String> lines, Hosts hosts, int routers, long trafficAt, HistoryWriter history)
            throws Problem {
        for (String[] words : Hosts.words(lines)) {
            var unclear = new Problem("Cannot understand the fault \"" + String.join(" ", words) + "\".", FORM);
            if (!String.join(" ", words)
                    .matches("(power_loss \\S+|(pause|isolate) \\S+ \\d+(\\.\\d+)?) \\d+(\\.\\d+)?")) {
                throw unclear;
            }
            int[] struck = IntStream.range(0, routers)
                    .filter(router -> hosts.isCalled(hosts.hostOf(router), words[1]))
                    .toArray();
            if (struck.length == 0) throw unclear;
            long from = millis(words[2]) - trafficAt;
            long until = millis(words[words.length - 1]) - trafficAt;
            var kind = HostFault.valueOf(words[0].toUpperCase(Locale.ROOT));
            Arrays.stream(struck)
                    .map(hosts::hostOf)
                    .distinct()
                    .forEach(host -> history.hostFault(from, host, kind, until));
            for (int router : struck) {
                switch (kind) {
                    case POWER_LOSS -> history.killed(from, router);
                    case PAUSE -> history.machinePaused(from, router, until);
                    case ISOLATE -> history.isolated(from, router, until);
                }
            }
        }
    }

    private static long millis(String seconds) {
        return Math.round(1000 * Double.parseDouble(seconds));
    }
}
