package org.hollowmere.store.rpc;

import java.time.Duration;

/**
 * How long to wait for hosts.
 *
 * @param retry between two tries at one host. It also bounds how fast a hostile host can make us open streams.
 * @param straggler for the other hosts, once one has answered; and for a host to copy from another
 * @param response for the response to one request
 * @param outage for an upload that has begun and then stopped moving
 */
public record Timeouts(Duration retry, Duration straggler, Duration response, Duration outage) {
    public static final Timeouts DEFAULT =
            new Timeouts(Duration.ofSeconds(1), Duration.ofSeconds(10), Duration.ofSeconds(60), Duration.ofMinutes(30));
}
