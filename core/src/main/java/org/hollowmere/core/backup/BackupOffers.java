package org.hollowmere.core.backup;

import java.util.HashMap;
import java.util.Map;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.time.RestartTimers;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.time.Timers;
import org.hollowmere.core.wire.Endpoint;

/**
 * Sends offers to addresses where a router may come back wiped, since such a router knows nobody to ask. Each address
 * gets one series at a time. The callers bound the number of addresses.
 */
final class BackupOffers {
    static final long OFFER_FOR_MILLIS = 300_000;
    private static final int IP_AND_UDP_HEADERS = 28;

    /**
     * The bytes of deposits that pay for all of a holder's offers. As in QUIC, it sends an address that may have changed
     * hands at most three times what it got from it.
     */
    static final int FULL_PRICE = (int) (OFFER_FOR_MILLIS / RestartTimers.BACKUP_OFFER_INTERVAL)
            * (BackupFormat.SMALL_SIZE + IP_AND_UDP_HEADERS)
            / 3;

    private final Timers timers;
    private final Links links;
    private final Map<Endpoint, Timer> next = new HashMap<>();

    BackupOffers(Timers timers, Links links) {
        this.timers = timers;
        this.links = links;
    }

    void start(Endpoint to, AddressCookies cookies, long forMillis) {
        stop(to);
        offer(to, cookies, timers.now() + forMillis);
    }

    void stop(Endpoint to) {
        Timer timer = next.remove(to);
        if (timer != null) timer.cancel();
    }

    private void offer(Endpoint to, AddressCookies cookies, long until) {
        next.remove(to);
        if (timers.now() >= until) return;
        links.sendUnlinked(to, BackupFormat.withToken(BackupFormat.OFFER, cookies.issue(to)));
        next.put(to, timers.after(RestartTimers.BACKUP_OFFER_INTERVAL, () -> offer(to, cookies, until)));
    }
}
