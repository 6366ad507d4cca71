package org.hollowmere.core.link;

import java.util.Map;

/** What a router's links have done since it started. */
final class LinkCounters {
    long packetsSent;
    long bytesSent;
    long packetsReceived;
    long bytesReceived;
    long packetsRejected;
    long framesMalformed;
    long dials;
    long answers;
    long handshakesRefused;
    long cookiesSent;
    long resends;
    long probes;
    long keepalives;
    long suspicions;
    long migrations;
    long failures;
    long evictions;
    long secondsLoaded;
    /** The sum of each second's rest between turns. */
    long restMillis;

    void addTo(Map<String, Long> into) {
        into.merge("packets_sent", packetsSent, Long::sum);
        into.merge("bytes_sent", bytesSent, Long::sum);
        into.merge("packets_received", packetsReceived, Long::sum);
        into.merge("bytes_received", bytesReceived, Long::sum);
        into.merge("packets_rejected", packetsRejected, Long::sum);
        into.merge("frames_malformed", framesMalformed, Long::sum);
        into.merge("link_dials", dials, Long::sum);
        into.merge("handshakes", answers, Long::sum);
        into.merge("handshakes_refused", handshakesRefused, Long::sum);
        into.merge("cookies_sent", cookiesSent, Long::sum);
        into.merge("link_resends", resends, Long::sum);
        into.merge("link_probes", probes, Long::sum);
        into.merge("link_keepalives", keepalives, Long::sum);
        into.merge("link_suspicions", suspicions, Long::sum);
        into.merge("link_migrations", migrations, Long::sum);
        into.merge("link_failures", failures, Long::sum);
        into.merge("link_evictions", evictions, Long::sum);
        into.merge("seconds_loaded", secondsLoaded, Long::sum);
        into.merge("turn_rest_ms", restMillis, Long::sum);
    }
}
