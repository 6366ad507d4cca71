package org.hollowmere.core.netdb.floodfill;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.hollowmere.core.env.Environment;
import org.hollowmere.core.link.Link;
import org.hollowmere.core.link.Links;
import org.hollowmere.core.netdb.membership.FloodfillTable;
import org.hollowmere.core.netdb.record.BlindedKey;
import org.hollowmere.core.netdb.record.NetDbFrame;
import org.hollowmere.core.netdb.record.Replication;
import org.hollowmere.core.netdb.record.RouterInfo;
import org.hollowmere.core.time.ExpiringMap;

/**
 * A cache node's negative cache for popular keys that are no longer renewed. It <i>watches</i> such a key at all of its
 * replicas, which will push the next record, so lookups need not be forwarded meanwhile. One honest replica that has the
 * record ends the watch, whatever the others say.
 */
final class NegativeCache {
    private static final long ANSWER_WITHIN_MILLIS = 2_000;
    static final long WATCH_MILLIS = 30_000;
    /** A lookup after this time renews the watch before it expires. */
    private static final long EXTEND_AFTER_MILLIS = 20_000;

    private static final int MAX_KEYS = 256;

    /** Each costs a frame to every replica, and one replica can prompt it. */
    private static final int MAX_BEGUN_AT_ONCE = 32;

    /** It holds once the replicas that are {@code awaited} are a minority. Those are {@code notSure} too. */
    private record Request(Set<Link> awaited, Set<Link> notSure, int replicas) {}

    private record Watch(long since, boolean sure) {}

    private final Environment env;
    private final Links links;
    private final FloodfillTable table;
    private final ExpiringMap<BlindedKey, Request> requests;
    private final ExpiringMap<BlindedKey, Watch> watches;

    NegativeCache(Environment env, Links links, FloodfillTable table) {
        this.env = env;
        this.links = links;
        this.table = table;
        requests = new ExpiringMap<>(env.timers(), ANSWER_WITHIN_MILLIS, MAX_BEGUN_AT_ONCE);
        watches = new ExpiringMap<>(env.timers(), WATCH_MILLIS, MAX_KEYS);
    }

    /** For a lookup. It also renews the watch if that is due. */
    boolean isWatched(BlindedKey key) {
        Watch watch = watches.get(key);
        if (watch != null && env.now() >= watch.since + EXTEND_AFTER_MILLIS && !requests.has(key)) watch(key);
        return watch != null;
    }

    boolean areReplicasSure(BlindedKey key) {
        Watch watch = watches.get(key);
        return watch != null && watch.sure;
    }

    /** It answers our request to watch the key, or else prompts one. */
    void onQuiet(Link from, BlindedKey key, boolean sure) {
        Request request = requests.get(key);
        if (request == null) {
            if (!watches.has(key) && isReplica(from, key)) watch(key);
        } else if (request.awaited.remove(from)) {
            if (sure) request.notSure.remove(from);
            if (2 * request.awaited.size() >= request.replicas) return;
            int doubts = request.notSure.size();
            watches.put(key, new Watch(env.now(), Replication.areSure(request.replicas - doubts, doubts)));
        }
    }

    /** Answers to a request that is still open no longer count. */
    void onRenewed(BlindedKey key) {
        watches.remove(key);
        Request request = requests.get(key);
        if (request != null) request.awaited.clear();
    }

    private boolean isReplica(Link link, BlindedKey key) {
        return replicas(key).stream()
                .anyMatch(replica -> replica.contact().endpoint().equals(link.endpoint()));
    }

    private void watch(BlindedKey key) {
        if (requests.isFull()) return;
        var asked = new HashSet<Link>();
        for (RouterInfo replica : replicas(key)) {
            if (replica.id().equals(links.id())) continue;
            Link link = links.dialPrompted(replica.contact());
            if (link == null) continue;
            link.send(NetDbFrame.of(NetDbFrame.WATCH, key.reveal()));
            asked.add(link);
        }
        requests.put(key, new Request(asked, new HashSet<>(asked), asked.size()));
    }

    private List<RouterInfo> replicas(BlindedKey key) {
        return table.replicas(key.revealPrefix(), Replication.REPLICAS);
    }
}
