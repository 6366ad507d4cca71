package org.hollowmere.core.netdb;

import java.util.function.Supplier;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.time.Expiring;
import org.hollowmere.core.tunnel.Essentials;
import org.hollowmere.core.wire.Endpoint;
import org.jspecify.annotations.Nullable;

/**
 * A home floodfill's way of shedding a popular key: the floodfills that keep passing it lookups are sent the record,
 * and each renewal for a while, and then answer by themselves.
 */
final class HotKeys {
    private static final long COUNT_OVER_MILLIS = 8_000;
    private static final int HOT_FROM = 10;
    private static final long SUBSCRIPTION_MILLIS = 180_000;
    private static final int MOST_KEYS = 16;
    private static final int MOST_SUBSCRIBERS = 512;
    private static final int MOST_QUEUED = 16;

    private static final class Count {
        int fetches;
    }

    private final Essentials essentials;
    private final Expiring<BlindedKey, Count> counts;
    private final Expiring<BlindedKey, Expiring<Endpoint, Link>> subscribers;

    HotKeys(Essentials essentials) {
        this.essentials = essentials;
        counts = new Expiring<>(essentials.timers(), COUNT_OVER_MILLIS, 1024);
        subscribers = new Expiring<>(essentials.timers(), SUBSCRIPTION_MILLIS, MOST_KEYS);
    }

    /** Counts a fetch, and says whether the key is hot. */
    boolean onFetch(BlindedKey key) {
        Count count = counts.get(key);
        if (count == null) {
            count = new Count();
            counts.put(key, count);
        }
        return ++count.fetches >= HOT_FROM;
    }

    void subscribe(Link front, BlindedKey key, @Nullable LeaseRecord record) {
        Expiring<Endpoint, Link> fronts = subscribers.get(key);
        if (fronts == null) fronts = new Expiring<>(essentials.timers(), SUBSCRIPTION_MILLIS, MOST_SUBSCRIBERS);
        subscribers.put(key, fronts);
        fronts.put(front.endpoint(), front);
        if (record != null) push(front, new Request.Store(record, null).toBytes());
    }

    void sayQuiet(Link front, BlindedKey key) {
        send(front, NetDbFrame.of(NetDbFrame.QUIET, key.reveal()));
    }

    void send(Link floodfill, byte[] frame) {
        if (floodfill.queued() <= MOST_QUEUED) floodfill.send(frame);
    }

    void sendToSubscribers(BlindedKey key, byte[] frame) {
        Expiring<Endpoint, Link> fronts = subscribers.get(key);
        if (fronts != null) fronts.values().forEach(front -> send(front, frame));
    }

    /** {@code change} is the store or renewal that was just accepted. */
    void onChanged(BlindedKey key, Supplier<Request> change) {
        Expiring<Endpoint, Link> fronts = subscribers.get(key);
        if (fronts == null) return;
        byte[] bytes = change.get().toBytes();
        for (Link front : fronts.values()) push(front, bytes);
    }

    private void push(Link front, byte[] request) {
        if (front.queued() > MOST_QUEUED) return;
        for (byte[] part : Parts.split(essentials.random().nextLong(), request)) {
            front.send(NetDbFrame.of(NetDbFrame.PUSH, part));
        }
    }
}
