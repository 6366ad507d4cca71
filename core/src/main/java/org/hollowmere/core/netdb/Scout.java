package org.hollowmere.core.netdb;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Predicate;
import org.hollowmere.core.link.Contact;
import org.hollowmere.core.time.Timer;
import org.hollowmere.core.tunnel.Essentials;
import org.hollowmere.core.tunnel.Exposure;
import org.hollowmere.core.tunnel.Label;
import org.hollowmere.core.tunnel.RelayList;

/**
 * One destination's own sample of relays, fetched through its own tunnels. A floodfill knows which routers it has told
 * of which relays, so hops that were drawn from the router's sample would lead from a lease set back to the router.
 */
public final class Scout implements RelayList {
    private static final int MOST_LISTS = 5;
    private static final int LEAST_RELAYS = 10;
    private static final long FIRST_INTERVAL_MILLIS = 1_500;
    private static final long INTERVAL_MILLIS = 120_000;
    private static final long LEAST_HURRIED_INTERVAL_MILLIS = 2_000;

    private final Essentials essentials;
    private final FloodfillTable table;
    private final Errands errands;
    private final Predicate<Contact> usable;
    private final Timer next;
    /** Kept as they came: they are read a few times in ten minutes, and a router may have many destinations. */
    private final LinkedHashMap<Contact, Reply.Relays> lists = new LinkedHashMap<>();

    private long interval = FIRST_INTERVAL_MILLIS;
    private int turn;

    Scout(Essentials essentials, FloodfillTable table, Errands errands, Predicate<Contact> usable) {
        this.essentials = essentials;
        this.table = table;
        this.errands = errands;
        this.usable = usable;
        this.next = essentials.timers().after(essentials.jitter(interval), this::ask);
    }

    @Override
    public List<Entry> candidates() {
        var byPlace = new LinkedHashMap<Long, Entry>();
        lists.forEach((floodfill, list) -> {
            for (Entry relay : list.entries()) {
                long place = table.place(relay.contact().endpoint());
                if (usable.test(relay.contact()) && RelaySample.mayList(table, floodfill, place)) {
                    byPlace.put(place, relay);
                }
            }
        });
        return byPlace.size() < LEAST_RELAYS ? List.of() : new ArrayList<>(byPlace.values());
    }

    @Override
    public void onUnreachable() {
        interval = Math.min(interval, Math.max(LEAST_HURRIED_INTERVAL_MILLIS, interval / 2));
        next.noLaterThan(essentials.now() + essentials.jitter(interval));
    }

    public void close() {
        next.cancel();
    }

    private void ask() {
        RouterCard floodfill = table.anyNear(0, 0, essentials.random());
        Errands.Way way = floodfill == null ? null : errands.way(new Exposure(), turn++, floodfill);
        if (floodfill == null || way == null) {
            next.after(essentials.jitter(FIRST_INTERVAL_MILLIS));
            return;
        }
        ReturnAddress replyTo = errands.awaitReply(way, reply -> onReply(floodfill.contact(), reply));
        errands.send(way, floodfill, new Request.FindRelays(replyTo), Label.of(Label.Purpose.DIRECTORY));
        interval = Math.min(interval * 3 / 2, INTERVAL_MILLIS);
        next.after(essentials.jitter(interval));
    }

    private void onReply(Contact floodfill, Reply reply) {
        if (!(reply instanceof Reply.Relays list) || list.entries().isEmpty()) return;
        lists.remove(floodfill);
        if (lists.size() == MOST_LISTS) lists.pollFirstEntry();
        lists.put(floodfill, list);
    }
}
