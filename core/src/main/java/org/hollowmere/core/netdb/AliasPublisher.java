package org.hollowmere.core.netdb;

import java.util.List;
import org.hollowmere.core.crypto.Address;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.tunnel.Essentials;
import org.hollowmere.core.tunnel.Exposure;
import org.hollowmere.core.tunnel.Label;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one alias stored. An alias never changes, so it need not be fresh: renewals slow down to about one a minute
 * while they are acknowledged, and spread outward by as many floodfills as did not take the last one.
 */
final class AliasPublisher {
    static final int MOST_HOMES = 2 * Publication.REPLICAS;
    private static final int ACKS_NEEDED = 2;
    private static final long NOT_READY_RETRY_MILLIS = 200;
    private static final long SHORTEST_PERIOD_MILLIS = 4_000;
    private static final long LONGEST_PERIOD_MILLIS = 60_000;

    /** Tomorrow's slot is filled in time for a renewal to be lost. */
    private static final long AHEAD_MILLIS = 4 * LONGEST_PERIOD_MILLIS;

    private final Essentials essentials;
    private final FloodfillTable table;
    private final Errands errands;
    private final Alias alias;
    private final Address address;
    private final Timer renewal;
    private @Nullable Runnable whenFindable;
    private long period = SHORTEST_PERIOD_MILLIS;
    private int round;
    private int wanted;
    private int acknowledged;

    AliasPublisher(
            Essentials essentials,
            FloodfillTable table,
            Errands errands,
            Alias alias,
            Address address,
            Runnable whenFindable) {
        this.essentials = essentials;
        this.table = table;
        this.errands = errands;
        this.alias = alias;
        this.address = address;
        this.whenFindable = whenFindable;
        renewal = essentials.timers().timer(this::renew);
        renewal.after(0);
    }

    void close() {
        renewal.cancel();
        whenFindable = null;
    }

    private void renew() {
        if (!essentials.time().isSure() || table.size() == 0 || !errands.hasTunnels()) {
            renewal.after(essentials.jitter(NOT_READY_RETRY_MILLIS));
            return;
        }
        period = acknowledged < ACKS_NEEDED ? SHORTEST_PERIOD_MILLIS : Math.min(2 * period, LONGEST_PERIOD_MILLIS);
        wanted = Math.clamp((long) Publication.REPLICAS + wanted - acknowledged, Publication.REPLICAS, MOST_HOMES);
        acknowledged = 0;
        round++;
        long today = DailyKeys.day(essentials.time().now());
        store(today, this::onStored);
        if (DailyKeys.day(essentials.time().now() + AHEAD_MILLIS) > today) store(today + 1, () -> {});
        renewal.after(essentials.jitter(period));
    }

    private void store(long day, Runnable onStored) {
        var slot = AliasSlot.of(essentials.crypto(), alias, day);
        var entry = AliasSlot.Entry.of(essentials.crypto(), alias, day, address);
        List<RouterCard> homes = errands.nearest(table, slot.revealPrefix(), wanted);
        var exposure = new Exposure();
        for (int i = 0; i < homes.size(); i++) {
            Errands.Way way = errands.way(exposure, round + i, homes.get(i));
            if (way == null) continue;
            ReturnAddress replyTo = errands.awaitReply(way, reply -> {
                if (reply == Reply.Word.STORED) onStored.run();
            });
            errands.send(
                    way, homes.get(i), new Request.StoreAlias(slot, entry, replyTo), Label.of(Label.Purpose.ALIAS));
        }
    }

    private void onStored() {
        if (++acknowledged < Math.min(ACKS_NEEDED, table.size()) || whenFindable == null) return;
        Runnable first = whenFindable;
        whenFindable = null;
        first.run();
    }
}
