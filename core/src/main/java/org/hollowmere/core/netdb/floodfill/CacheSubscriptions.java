package org.hollowmere.core.netdb.floodfill;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Supplier;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.netdb.record.BlindedKey;
import org.hollowmere.core.netdb.record.LeaseRecord;
import org.hollowmere.core.netdb.record.NetDbFrame;
import org.hollowmere.core.netdb.record.NetDbRequest;
import org.hollowmere.core.netdb.record.Parts;
import org.hollowmere.core.time.ExpiringMap;
import org.hollowmere.core.wire.Endpoint;
import org.hollowmere.core.wire.WireWriter;

/**
 * Spreads the load of a popular key from a replica to cache nodes. A floodfill that forwards a lookup for such a key is
 * subscribed: it is pushed the record and each renewal for three minutes, and answers lookups itself.
 */
final class CacheSubscriptions {
    private static final long COUNT_OVER_MILLIS = 8_000;
    private static final int HOT_FROM = 10;
    private static final long SUBSCRIPTION_MILLIS = 180_000;
    private static final int MAX_KEYS = 16;
    private static final int MAX_SUBSCRIBERS = 512;

    /** Every cache node of a key watches it at every replica. */
    private static final int MAX_WATCHERS = 1_024;

    private static final int MAX_QUEUED = 16;

    /** A cache node's watch begins when our word reaches it. */
    private static final long PROMISE_MILLIS = NegativeCache.WATCH_MILLIS + 5_000;

    private static final class Count {
        int fetches;
    }

    private final Environment env;
    private final ExpiringMap<BlindedKey, Count> counts;
    private final ExpiringMap<BlindedKey, ExpiringMap<Endpoint, Link>> subscribers;

    /** Those who rely on a push, and meanwhile forward no lookup of the key. So no later request may push them out. */
    private final ExpiringMap<BlindedKey, ExpiringMap<Endpoint, Link>> promised;

    CacheSubscriptions(Environment env) {
        this.env = env;
        counts = new ExpiringMap<>(env.timers(), COUNT_OVER_MILLIS, 1024);
        subscribers = new ExpiringMap<>(env.timers(), SUBSCRIPTION_MILLIS, MAX_KEYS);
        promised = new ExpiringMap<>(env.timers(), PROMISE_MILLIS, 2 * MAX_KEYS);
    }

    /** Counts a fetch, and returns whether the key is popular. */
    boolean onFetch(BlindedKey key) {
        Count count = counts.get(key);
        if (count == null) {
            count = new Count();
            counts.put(key, count);
        }
        return ++count.fetches >= HOT_FROM;
    }

    void subscribe(Link cacheNode, BlindedKey key, List<LeaseRecord> records) {
        ExpiringMap<Endpoint, Link> cacheNodes = subscribers.get(key);
        if (cacheNodes == null) cacheNodes = new ExpiringMap<>(env.timers(), SUBSCRIPTION_MILLIS, MAX_SUBSCRIBERS);
        subscribers.put(key, cacheNodes);
        cacheNodes.put(cacheNode.endpoint(), cacheNode);
        push(cacheNode, records);
    }

    /** All or none, since a cache node that has one slot's record asks for no other. */
    void push(Link cacheNode, List<LeaseRecord> records) {
        if (!cacheNode.hasRoomBelow(MAX_QUEUED)) return;
        for (LeaseRecord record : records) push(cacheNode, new NetDbRequest.Store(record, null).toBytes());
    }

    /** QUIET promises the key's next record. A cache node that is not told goes on forwarding its lookups. */
    void sayQuiet(Link cacheNode, BlindedKey key, boolean sure) {
        ExpiringMap<Endpoint, Link> cacheNodes = promised.get(key);
        if (cacheNodes == null) {
            if (promised.isFull()) return;
            cacheNodes = new ExpiringMap<>(env.timers(), PROMISE_MILLIS, MAX_WATCHERS);
        }
        if (cacheNodes.isFull() && !cacheNodes.has(cacheNode.endpoint())) return;
        promised.put(key, cacheNodes);
        cacheNodes.put(cacheNode.endpoint(), cacheNode);
        if (cacheNode.hasRoomBelow(MAX_QUEUED))
            cacheNode.send(NetDbFrame.of(
                    NetDbFrame.QUIET,
                    new WireWriter().bytes(key.reveal()).flag(sure).toBytes()));
    }

    /** {@code change} is the store or renewal that was just accepted. */
    void onChanged(BlindedKey key, Supplier<NetDbRequest> change) {
        var cacheNodes = new LinkedHashSet<Link>();
        for (var table : List.of(subscribers, promised)) {
            ExpiringMap<Endpoint, Link> ofKey = table.get(key);
            if (ofKey != null) cacheNodes.addAll(ofKey.values());
        }
        if (cacheNodes.isEmpty()) return;
        byte[] bytes = change.get().toBytes();
        for (Link cacheNode : cacheNodes) if (cacheNode.hasRoomBelow(MAX_QUEUED)) push(cacheNode, bytes);
    }

    private void push(Link cacheNode, byte[] request) {
        for (byte[] part : Parts.split(env.random().nextLong(), request)) {
            cacheNode.send(NetDbFrame.of(NetDbFrame.PUSH, part));
        }
    }
}
